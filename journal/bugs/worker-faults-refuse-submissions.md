# A burst of revocations, one misconfigured worker or a short outage refused a valid submission

Found by two independent testers (models), of the known issues and of the manual's nightly script.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The five oldest workers are revoked while a submission is planned | `PlanningWorkers` counted a lost worker like a crashed planner, up to five. | A lost worker is not counted. Crashes end an order only once one worker has had two, since a shutdown kills the planner too. |
| The oldest worker has an outdated key, lacks a volume, or blocks | It planned every order, and its error was final. | A refusal needs the same error from two workers, any from three, or no other worker. A worker whose order another has planned is tried last. |
| The store is unreachable while `define` loads a file on the client | Every failure of `define` gave the exit code 3. | A failure that an outage has caused gives 5, which the manual's script repeats. |

- **Rejected:** Confirming only denials and absent files: the leader cannot tell those from other errors without a list of messages. Repeating `define` in the client's JVM:
  the first call may have changed system properties, which the second call's identities would then omit.
- **Cost:** An invalid submission is planned twice, the first time on a second worker's cold planner. A definition that hangs is refused after two or three planning timeouts instead of one.
- **Tests:** `PlanningWorkersTest` and `JobSubmissionTest`.
