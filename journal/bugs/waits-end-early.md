# Waits ended early, and commands selected the wrong job

Found by an independent tester (a model) of the request history.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `report --wait` exited with 5 during a store outage. | Only a wait without `--timeout`, and only after its first request, outlasted an outage. | Every request of a wait does, until `--timeout`. | `ApiClientTest.awaitsJobWithATimeoutFromTheMiddleOfAStoreOutage` |
| A follower answered `not_leader` after 5 s. | Its timeout for forwarding ignored `wait_seconds`. | It adds them. | `WaitRequestTest` |
| `wait_seconds` ended at once while a leader restored an outdated state (found by a tester of the core). | That state lacked the job. | The wait starts after the restore. | `WaitRequestTest` |
| Without a job id, `report --wait` exited with 0 for an earlier job. | It took the largest submission time, and leaders' clocks differ. | It takes the list's last job. | `ApiClientTest.selectsTheLatestJobByOrderInsteadOfTime` |
