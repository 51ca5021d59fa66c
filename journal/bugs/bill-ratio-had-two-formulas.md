# The bill ratio was 0.27 to 5.3 times the measured one

Found by an independent tester (a model) of reports. The tests are in `BillRatioFormulaTest`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A store outage, a shortage of workers or a time without a leader left the ratio at 1. | A run without revocations was its own baseline, and stalls counted as barriers. | One formula for all runs. The breakdown has the cause `STALLED`, which the baseline omits (`BreakdownTest`). |
| One harmless revocation multiplied the ratio beside another job, or with verification. | The other formula omitted both, and compared a job's whole slot time with its share of the bill. | All terms cover the whole fleet, and verification is part of the baseline. |
| The ratio was too low after unreplaced losses. | A divisible stage that ran whole on one slot got the tail of an undivided one. | It gets a tail only if it has fewer records than slots. |
| It halved if replacements came before the revocations. | The momentary peak counted as the fleet. | A larger fleet counts once it has lasted a quarter of the job. |
| The warning ended when all workers were lost. | An empty fleet had the price 0. | It keeps the last mean price. |

An independent tester (a model) of the operator's tools then found four more:

| Symptom | Cause | Fix |
| --- | --- | --- |
| Two jobs under revocations had 1.6 instead of 3.2. | The baseline included the other job's rebuilds and lost attempts. | Each job counts those in `other_recomputed_seconds`. |
| A pause of all workers for 30 s left 1.0 instead of 2.5. | The paused attempts' slot time was accepted work. | A worker measures its pauses, and states them when it registers again. |
| A frequent key and unreplaced losses gave 1.31 instead of 0.47. | The tail assumed that single records can be divided. | The largest bucket stays in one slot. Each file now reports its own: a first attempt used the heavy buckets, which small files and runs lack. |
| Concurrent jobs of 0.3.0 had a fraction of their ratio after an upgrade. | Their share stood in for the fleet's slot time. | The breakdown gives that time. |

The [measured errors](../../docs/operations/deadline-and-bill.md#the-forecast) are from one run of each case. `BillRatioTest` still holds the simulated ones within 5%.

**Cost:** each forecast updates the job's breakdown. `report` has one more column.
