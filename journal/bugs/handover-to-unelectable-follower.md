# handover_to_unelectable_follower

- **Symptom:** With five coordinators, the leader handed over to a follower that reached only itself and the leader. Every later leader was deposed: 22 epochs in 65 s.
- **Cause:** The handover did not ask whether the follower could win. Ratis skips the pre-vote in all rounds of a forced election, so the candidate raised its term forever.
- **Fix:** Followers already probed the other voters. They now report the result, and the leader skips those in a minority. For a partition that begins later, a candidate that raises its term without reaching a majority steps down.
- **Cost:** `ConnectionCounts.is_in_minority` is new.
- **Test:** `VoterMonitorTest`, `SuccessorSelectorTest`. The tester's script showed one handover, and the first job ended after 10 s.

Found by an independent tester (a model) of the core.
