# A part copy that takes over 20 s is sent twice

- Found by: an independent tester (a model) of outputs. 0.3.0 did not have it.
- Symptom: On a store limited to 4 MB/s, the export of a 165 MB file sent 6 part copies instead of 3. Copying took 83 s instead of 41 s. The result was correct.
- Cause: Since the [fix for lost replies](lost-put-reply-blocks-cluster.md), a first attempt ends after 20 s of silence until the store is known to be slow. A copy reports no progress, and the store finishes the abandoned one.
- Fix: None. Extending every first attempt restores the wait of 10 minutes after a lost reply. A timeout from the part's length (not built) needs a minimum bandwidth, which up to 16 concurrent copies share.
- Test: `StalledUploadTest.sendsASlowPartCopyOnce` is expected to fail.
