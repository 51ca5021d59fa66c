# A store outage failed a job whose pending checkpoint filled the disks

Found by an independent tester (a model) of the core. The store answered 503 to the workers, but not to the leader.

- **Symptom:** a valid job failed on full disks, instead of stalling.
- **Cause:** a pending checkpoint keeps its stage from eviction. The next stages filled the disks, and the rule for failing a job took that as evidence of the job's size.
- **Fix:** a full disk is no fault while a stage is kept only for its upload. This also covers a slow store. If no worker reaches the store, that is the stall reason.
  Evicting the stage instead would keep a job with small disks from ever saving a checkpoint.
- **Cost:** the job waits for the upload.
- **Test:** `FailureRuleTest.stallsWhileAPendingCheckpointKeepsAnUnreadStageOnTheDisks`.
