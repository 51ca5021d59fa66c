# A submission with thousands of sources takes 18 minutes, and loses its jar

- Found by: an independent tester (a model) of the clients. 0.3.0 accepted it in 111 s.
- Symptom: With 2,800 sources on a store with 25 ms of latency, `submit` was refused after 1,112 s with "jar has expired".
- Cause: Each glob looked for a manifest and an unfinished export in every ancestor directory: 13 requests per file instead of 1.
  Meanwhile the cluster counted as idle, and ended two generations of jars.
- Fix: The globs of a submission share the directories that have neither. A running submission counts as a use of the jars.
- Cost: An output that appears in such a directory during the submission is not recognized by its later globs.
- Test: `SubmissionTest.examinesAnAncestorOfTheInputsOncePerSubmission`, `GarbageCollectionTest.keepsTheJarOfASubmissionThatIsListingItsInputs`
