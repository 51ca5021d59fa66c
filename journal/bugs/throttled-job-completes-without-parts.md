# throttled_job_completes_without_parts

- **Symptom:** The store answered the manifest's PUT with 503, and the parts were deleted during that stall. The job completed without an output.
- **Cause:** A 503 counted as a possible publication, so the parts seemed to have been moved. The retries of the PUT did not check the parts.
- **Fix:** A 503 with an S3 error code, a 4xx and a refused connection count as refusals. The parts are checked before the attempt that follows one.
- **Cost:** As for [denied publications](denied-job-completes-after-leader-change.md).
- **Test:** `StoreFaultTest.writesNoManifestIfThePartsAreDeletedDuringThrottling`, `InterruptedPublicationIT.failsJobWhosePartsWereDeletedWhileThePutWasRefused`

Found by an independent tester (a model) of the latest fixes. Fixed.
