# On-demand workers are released below the minimum

- Found by: an independent tester (a model) of the operator's tools.
- Symptom: In a spot shortage, a job stalled below `--min-workers` as soon as its forecast showed slack, while the remaining on-demand worker was billed.
- Cause: The on-demand tier of `PoolAllocator` ignored the floor of registered workers.
- Fix: While a job runs, the floor applies to that tier too, up to `--max-on-demand`. It causes no purchase.
- Cost: On-demand workers within the floor are billed until spot workers register or the last job ends.
- Test: `FleetOrdersTest.keepsOnDemandWorkersForTheMinimumWhileAJobRuns`
