# A task whose two attempts were blocked got no third

- **Found by:** a run on 200 machines, and an independent tester (a model) of the full-size night. An independent tester (a model) of the known bugs found the variant with one attempt.
- **Symptom:** An attempt and its duplicate were on two slow disks, and all other workers waited 38 s. With blocked disks, the job stayed `running` until its idle timeout.
  A stage's only task, on a worker whose input volume blocked, got its duplicate after 120 s.
- **Cause:** `Speculator` skipped every attempt that had a duplicate. It also chose the idlest and oldest worker, and one whose attempts stall is often idle.
- **Fix:** A range gets up to four attempts while all earlier ones are late and inactive: for 1 s without a slot or 12 s in one, and four times as long before the fourth.
  Workers with a recent straggler, failed probe or quarantine are chosen last. A stage's only task gets a duplicate after 15 s if it has been inactive since it opened a local input.
- **Wrong guess:** that such a task has reported no activity. Its start counts as activity, so the first version of that rule passed its test and failed the script.
- **Rejected:** That 15 s for any inactive first task. Each branch with a silent command would get three duplicates.
- **Cost:** A function that hangs everywhere takes four idle slots instead of two. `JvmAllocator` does not count the further ones as demand.
- **Tests:** `DegradedWorkerTest.startsAThirdAttemptIfNeitherOfTwoMakesProgress`, `limitsTheAttemptsOfATaskThatStallsEverywhere` and `duplicatesTheFirstTaskOfAStageIfItsFirstLocalReadBlocks`. The job with two blocked disks now takes 25 s.
