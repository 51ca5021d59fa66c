# A small fleet with equally slow links quarantines a worker (open)

Found by an independent tester (a model) of cc621da2, which caused it. That fix stays, because two slow workers among six stalled a job without it.

- **Symptom:** With four workers at 1.5 Mbit/s, each of five runs had a quarantine. The output was correct, and the longest run took 126 s instead of 124 s.
- **Cause:** Probably, only some links have a report at any time, so half of the fleet covers them.
- **Test:** None. `WorkerHealthTest.keepsAFleetWhoseLinksAreAllSlow` reports all links at once, and passes.
