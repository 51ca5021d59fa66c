# upgraded_job_with_running_sink_publishes_under_bare_mount

- **Symptom:** A job of 0.3.0 with a partly written sink completed under a bare mount point after the upgrade.
- **Cause:** Only a completed sink counted as evidence that the attempts directory must exist.
- **Fix:** The accounted time of successful attempts also counts, if it can only belong to a sink.
- **Second fix:** The directory is also required if the leader's `/etc/fstab` has a volume above the output that is not mounted.
- **Cost:** Such a job also stalls below a `noauto` entry that was never mounted, until its marker is created. Ignoring those entries would miss the volumes that a reboot leaves unmounted.
- **Test:** `MarkerCreatorTest.requiresTheVolumeOfAnUpgradedJobWithAPartlyWrittenSink`, `requiresTheConfiguredVolumeOfAJobWithoutParts`
- **Open:** For a volume outside `/etc/fstab`, no fix is possible: its bare mount point equals the empty directory of a valid job, and 0.3.0 recorded neither the volume nor single tasks. The accounting proves nothing if it is older than the first part, if the waits of earlier stages exceed the time of the sink, if another kind of stage is running, or if the job resumes another. Requiring the directory without evidence would stall valid jobs. `requiresTheVolumeOfAnUpgradedJobWhoseAccountingShowsNoPart` is expected to fail.
- **Proof:** Take a 0.3.0 job without a finished task, whose output is below the empty directory `/v`. On one machine `/v` is an ordinary directory. On another, a volume was mounted there by hand until a reboot. The records, the disks, `/etc/fstab` and the mount table are equal. The first job must complete (`marksUpgradedJobThatHasWrittenNoPart`), so the second does too. Its output is complete, because absent parts are rebuilt.

Found by an independent tester (a model) of the commit. Partly fixed.
