# Corrected readers would mix old and new records in an unfinished job

- Found by: the developer (a model) of those corrections, before their release.
- Symptom: None seen. A saved stage of 0.3.0 would have met the corrected records of a new one, and a rebuild would have failed on its digest.
- Cause: The formats belong to the engine, not to the job's jar.
- Fix: Format version 2. An earlier job keeps its records (`FileSplit.usesLegacyRules`, `OutputFormat.withLegacyRules`). It does get the new refusals, repeated `@CO` lines and the corrected indexes.
- Cost: None.
- Test: `FormatVersionTest.keepsRecordsOfRelease030`, `ExactRecordsTest.keepsAlignmentsOfLegacyJob`
