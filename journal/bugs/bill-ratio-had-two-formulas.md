# The bill ratio was 0.27 to 5.3 times the measured one

Found by an independent tester (a model) of reports. The tests are in `BillRatioFormulaTest`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A store outage, a shortage of workers or a time without a leader left the ratio at 1. | A run without revocations was its own baseline, and stalls counted as barriers. | One formula for all runs. The breakdown has the cause `STALLED`, which the baseline omits (`BreakdownTest`). |
| One harmless revocation multiplied the ratio beside another job, or with verification. | The other formula omitted both, and compared a job's whole slot time with its share of the bill. | All terms cover the whole fleet, and verification is part of the baseline. |
| The ratio was too low after unreplaced losses. | A divisible stage that ran whole on one slot got the tail of an undivided one. | It gets a tail only if it has fewer records than slots. |
| It halved if replacements came before the revocations. | The momentary peak counted as the fleet. | A larger fleet counts once it has lasted a quarter of the job. |
| The warning ended when all workers were lost. | An empty fleet had the price 0. | It keeps the last mean price. |

The [measured errors](../../docs/deadline-and-bill.md#the-forecast) are from one run of each case. `BillRatioTest` still holds the simulated ones within 5%.

**Cost:** each forecast updates the job's breakdown. `report` has one more column.
