# unwritable_parent_is_not_a_denial

- **Symptom:** A job could not be cancelled if its output's parent directory became unwritable after the commit decision.
- **Cause:** The check of the rename target throws a plain `StorageException`, and only `StoreAccessDeniedException` recorded a denial.
- **Fix:** For a directory output, every storage error but unavailability records a denial, unless the output may have been visible.
- **Cost:** One more record before a directory publication fails.
- **Test:** `RefusedPublicationTest.cancelsJobWhoseParentDirectoryBecomesUnwritable`

Found by an independent tester (a model) of publication. Fixed. A deleted attempts directory counts as an unmounted volume, so that job stalls, and cannot be cancelled, until its marker is created again.
