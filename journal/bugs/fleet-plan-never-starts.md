# fleet_plan_never_starts

- **Severity:** hanging job
- **Promise:** T17
- **Trigger:** A priced pool in the first `POST /v1/fleet` that a leader receives is absent from later reports. Variant `--changing-price`: one pool's price differs in every report.
- **Result:** No machine is ordered in 6 startup times. fleet_plan is empty, and the job stays stalled with 0 workers.
- **Cause (from reading):** FleetController.java:196 waits for an empty proposedPricesByPool. Only a later offer of the same pool and price removes an entry (151); lines 119-121 do not prune it.
- **Runs at 059e595:** 2 of 2 fail, and 1 of 1 of the variant; the control passes.

Found by an independent tester (a model) of the operator tools. Open: no fix has been tried.
