# A client reports a failure or a cancellation, and the job commits

Found by an independent tester (a model) of the clients, in 0.5.0. The shared suite of faults then showed the first and the last case in the command line too.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After Ctrl-C during a slow listing, the job ran without a warning. | The client repeated the request to learn the job's id. The repetition was still being planned, while the first request committed. | A submission has an id, which the client withdraws. |
| A listing of over 90 s raised `ClusterUnavailableError`, and the job committed. | A read timeout counted as an outage. | It does not if the coordinator answers `/health`. The repetition waits in the leader for the first request. |
| `Job.wait` gave up during a store outage with a failover. | `store_unreachable` counted as an outage. | It restarts the retry timeout, as in the command line. |
| `wait(timeout_seconds)` overran by a minute while the leader was paused. | Its requests had no deadline. | They end 5 s after the timeout. |
| `Session.close` missed another thread's submission, and SIGTERM left all jobs running. | Only jobs with a known id were tracked, and nothing handled the signal. | Submissions are tracked too. A handler exists while the process has jobs. |
| A submission failed after its record was replicated, and named no job. | The outcome was never examined. | Python waits for the job that the withdrawal names. The command line names it in its error. |

The leader marks the id, waits for a commit that has started, confirms its leadership, and then looks for a job with that id. A job stores the id, so a new leader finds it.
The marks are in memory, since a request that an earlier leader has received cannot commit. One that stays in the network beyond both the withdrawal and a failover could still create its job.

| Rejected | Why |
| --- | --- |
| Withdraw the idempotency key | A user repeats a key after Ctrl-C, and a conflicting key belongs to another job. |
| Let the client choose the job's id | Two concurrent repetitions would share a result directory and a cache lookup. |
| A field of the request | A leader of 0.5.0 refuses an unknown field, but ignores a query parameter. |
| No read timeout, with probes, as in Java | It needs a thread for each request, and never leaves a connection that a firewall has dropped. |
| Raise `SystemExit` on SIGTERM | An `except:` or another thread would keep the process alive. |

**Cost:** One more request after a failed submission, which takes up to 15 s in Python and 5 s in the command line if no leader replies. While a process has jobs, SIGTERM waits for a running call of compiled code, and up to 20 s for the cancellations.

**Tests:** `python/tests/test_client_faults.py`, `IdempotencyTest`, `test_close_ends_the_submission_of_another_thread` and `test_wait_ends_at_its_timeout_while_the_leader_is_paused`.
