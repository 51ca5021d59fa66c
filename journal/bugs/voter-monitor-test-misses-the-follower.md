# `VoterMonitorTest` could miss the step-down

Found by the full test suite, once, at a load average of 80.

- **Symptom:** `endsAForcedElectionInAMinority` timed out while it waited for the follower role. The log showed the step-down, and no later term.
- **Cause:** The test was wrong. A follower without a leader becomes a candidate again after 1 to 2 s, now with pre-votes, and the test polled for that transient role.
- **Fix:** It waits until the role's start time has changed, which lasts.
- **Test:** The same one, which still fails if `VoterMonitor` does not step down.
