# result_and_webhook_url_reach_other_users

Found by an independent tester (a model) of the clients. Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `submit` token exported the result of another owner's SELECT. | Only the routes under `result` checked the owner. | An export of a result checks it too. Other outputs stay exportable by any such token, as documented. | `PlanningTest.exportsAResultOnlyForItsOwner` |
| On a local cluster, job code had `SPOTLINE_WEBHOOK_URL` in its environment. | Workers inherited it from the command that started the cluster. | The worker's launcher unsets it, which also covers a deployment with one environment for all processes. | `JvmStateIT.ignoresTheLocaleTimeZoneCharsetAndWebhookOfTheWorker` |

Job code that runs as a coordinator's user can still read the variable from `/proc`, as it can read that coordinator's credentials.
