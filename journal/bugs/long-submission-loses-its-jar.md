# A submission with thousands of sources takes 18 minutes, and loses its jar

- Found by: an independent tester (a model) of the clients. 0.3.0 accepted it in 111 s.
- Symptom: With 2,800 sources on a store with 25 ms of latency, `submit` was refused after 1,112 s with "jar has expired".
- Cause: Each glob looked for a manifest and an unfinished export in every ancestor directory: 13 requests per file instead of 1.
  Meanwhile the cluster counted as idle, and ended two generations of jars.
- Fix: The globs of a submission share the directories that have neither, and so do those that `define` loads. Each reused directory is checked again after the last glob. A running submission counts as a use of the jars.
- Wrong guess: The first fix had no second check. A tester (a model) of it started an upload between two globs, and the job completed with 23 of 400 rows.
- Cost: One literal file in each of 1,500 directories still takes 4,502 requests, against 1,500 in 0.3.0.
- Test: `examinesAnAncestorOnlyForTheFirstGlobAndAfterTheLast` of `SubmissionTest` and `PinnedInputsTest`, `SubmissionTest.refusesAnUploadThatStartsBetweenTwoGlobs`, `GarbageCollectionTest.keepsTheJarOfASubmissionThatIsListingItsInputs`
