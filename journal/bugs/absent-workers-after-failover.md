# A new leader misjudged absent workers

Found by an independent tester (a model) of reports.

| Symptom | Cause | Fix | Test in `AbsentWorkerTest` |
| --- | --- | --- | --- |
| After a failover with losses, the policy decided with 750,000 revocations per worker-hour instead of 140, and booked them to a pool without a name. | The recent worker time was not replicated, so the losses were divided by 0.01 worker-seconds. The fleet record had no pools. | The statistics record carries the estimator's short-term state, and the fleet record the pools. The time without a leader counts as worker time. | `dividesLossesDuringAFailoverByTheWorkerTimeBeforeIt` |
| A pause of 30 s cost $8.4 instead of $32.5. | The absence was billed at the price and the job count of its end. | `BillingHistory` divides it into periods with one price and one job count. | `billsAnAbsenceAtThePricesOfItsTime`, `sharesAnAbsenceAmongTheJobsOfItsTime` |
| After a failover, the pause was not billed, and stayed a revocation. | The times of losses were not replicated. | The fleet record lists the losses and the replaced prices. It is proposed together with the accounting, so no absence is billed twice. | The first of those, and `retractsTheRevocationOfAWorkerThatMissesTheGracePeriod` |

A cumulative meter per pool would need a reading per job and pool in every accounting record, and would not cover a worker's launch.

**Cost:** the fleet record grows by the pool names, and by up to 200 losses and 200 prices (about 15 KB). A new leader bills a worker whose loss is
older than those only from the change of leader.
