# upgraded_job_publishes_under_bare_mount

- **Symptom:** An unfinished job of 0.3.0 completed under a bare mount point after the upgrade.
- **Cause:** It had no marker, and the leader created one at the commit wherever the path led.
- **Fix:** The first leader after the upgrade creates the marker. If a sink has completed, it requires the attempts directory. Every write and commit of a directory output requires the marker.
- **Cost:** A volume that is already unmounted at the upgrade is noticed only if a sink had completed.
- **Wrong guess:** A timeout of `FrozenReleaseIT` was attributed to this change. Its jobs have S3 outputs, which have no marker.
- **Test:** `MarkerCreatorTest.marksUpgradedJobOnlyWhereItsPartsAre`, `FailoverTest.requiresTheOutputMarkerOfAnUpgradedJobOnWorkers`

Found by an independent tester (a model) of the commit verification. Fixed.
