# Task logs outlived short tenures

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** The logs of 1,013 unlisted jobs remained beyond the promised 10 minutes.
- **Cause:** Each leader waited 10 minutes for its first garbage collection.
- **Fix:** The first runs after 10 s, and later ones every 5 minutes.
- **Cost:** A few more store requests per tenure.
- **Test:** `GarbageCollectionTest`
