# A new leader runs the deferred stages at once

- Found by: the measurement of release 0.5.0 on 400 machines under `crash`.
- Symptom: The fleet had 1% of tasks during the last upload of 19 s, against 56% without faults. Stage 59 had run at 308 s, and three small stages of the main path had taken 6 to 21 s each behind it.
- Cause: [Deferred stages](../store-scheduling.md#deferring-stages) are released once the fleet has been idle for 4% of the job's time. A new leader's last busy time was 0.
  It took over during a narrow stage, so it counted the whole job as idle. The narrow stages then kept the load low, and the release lasted.
- Fix: The idle time starts at a leader's first pass. Replicating it would need a record for a value that affects only the order of leases.
- Gain: About 14 s of that night's 451 s, which is what deferral is worth in the simulator. It needs a change of leader during a narrow stage, so none of 11 simulated nights gained.
- Cost: After a change of leader, a fleet that was idle already waits for up to 4% of the job's time again.
- Test: `StageDeferralTest.measuresTheIdleTimeFromTheStartOfANewLeader`
