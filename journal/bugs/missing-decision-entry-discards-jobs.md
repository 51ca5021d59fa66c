# missing_decision_entry_discards_jobs

- **Severity:** lost data; outside the assumption that the store keeps its objects, so a missing guard
- **Promise:** C5, B8
- **Trigger:** The oldest 12 of about 35 `decisions/` objects are absent, as after an expiry rule or a copy that omits emptied entries. The coordinator has lost its disk, and the operator runs `coordinator recover`.
- **Result:** The command exits with 0, and the cluster starts with 0 of 8 jobs. Expected: a refusal, or recovery from a later full entry.
- **Cause (from reading):** DecisionLog.java:47-59 treats an absent entry 1 as an empty log, and never lists `decisions/`. fenceGroup then claims number 1.
- **Runs at 059e595:** 2 of 2 fail; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
