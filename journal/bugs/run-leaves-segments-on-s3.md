# run_leaves_segments_on_s3

- **Symptom:** A successful `spotline run` left all segments of its named files in its S3 output.
- **Cause:** It killed the leader before the cleanup, and deleted only the parts of failed and cancelled jobs itself. `cluster down --delete` had the same gap.
- **Fix:** The leader and both commands use `AttemptCleaner`. The commands give it the state in the decision log.
- **Cost:** `run` lists the attempts of an S3 output before it exits.
- **Test:** `RunCleanupIT.deletesTheSegmentsThatItsLeaderHasNotDeleted`

Found by an independent tester (a model) of the operator tools. Fixed.
