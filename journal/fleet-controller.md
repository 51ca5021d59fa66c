# The fleet controller

## Problem

`--deadline` only warned, price entered no decision, and nothing started a machine. Under `crash`, a fixed fleet pays 9.3% of its bill as the surcharge
of two spikes from 0.25 to 0.45. When 70% of the capacity goes for three hours, it misses the deadline.

All figures are simulated unless stated. *Full size* is HashChain with an ideal time of 8,000 s on 800 workers, with `--sample 8` and a deadline of 4 h.
Bills in the tuning tables are millions of price-weighted worker-seconds. Seeds 1 to 3 were used for tuning, one run each.

## Where the state lives

| Option | Result |
| --- | --- |
| An EC2 Fleet of the type `maintain`, with a target per pool | Rejected on paper. EC2 would replace a released machine, or choose the ones to stop. |
| One elected driver that counts its machines | Rejected on paper. A paused driver outlives its lease, and a listing can omit a new machine. |
| Orders in the replicated metadata, and drivers without state | Chosen. The order's id gives the client token, so any driver may repeat it. The limit counts open orders and unlisted machines. |

On-demand machines have their own limit. Under one shared limit, a full fleet has no room to find out that spot capacity has returned.

A random schedule found a starvation: a deficit of one always went to the smallest pool that was due a retry, so the pool with the vacancy was never tried
(3 of 400 schedules). Pools that have failed now take turns.

## On demand: late, or on a straight line

Uniform Progress ("Can't Be Late", NSDI 2024) is for one machine. Here it holds all spot machines, fills the fleet on demand while progress is behind the
line to the deadline, stops two startup times ahead of it, and has the same last resort as the controller. It was written without the paper or its code at hand.

A fleet can mix both kinds, so buying late wastes no spot time, and the only loss is the margin. Buying early wastes the spot time that returns.
The price is the dependence on the forecast.

| The remaining work (full size, seed 1) | `shortage`: bill, released workers | `unequal`: bill, released workers |
| --- | --- | --- |
| The forecast × the mean fleet fraction, and the highest need of the last 2 to 4 minutes | 3.50, 3,417 | 1.51, 1,725 |
| Also averaged over 12 minutes, and ignored for 5% of the deadline | 3.31, 518 | 1.43, 428 |

- HashChain's first stage is small, so its first forecasts were 1,400 s, and the controller released workers on them.
- On 123 workers, one stage's first results raised the forecast from 9,300 s to 14,200 s, and the fleet regrew within the spike. The average now advances with
  the work done, not with the clock.
- A chain on 32 workers missed its deadline by 243 s. The forecast averages over the source too, but takes that at full speed, so the correction for the small fleet
  was 14% too strong. The source now counts in the correction.

## Shrinking in a spike

The spikes of `crash` start with a burst. The wrong guess was that a drain is as safe as for whole copies: a relay's shards stop counting when its drain starts.
After a burst the older stages are half gone, so one further lost file rebuilds a long chain.

| Retirement (full size, `crash`) | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Fixed fleet | 2.053 | 2.054 | 2.002 |
| None; lost workers are not replaced during the spike | 1.968 | 2.007 | 2.029 |
| All at once, 72 s into the spike, unless files await decoding | 2.135 | | |
| Waves of 50% | 1.988 | 2.362 | |
| Waves of 65%, and only the stages in use are checked | 2.691 | 2.365 | |
| Waves of 50%, and each row keeps a spare shard | 1.983 | 2.361 | |
| Also disks for all protected stages, and eviction of the unprotected ones | 1.993 | 2.020 | 1.997 |
| The same, and also during rebuilds | 2.018 | 2.015 | 1.951 |
| **The same in waves of 15%, not during rebuilds** | 1.951 | 1.950 | 1.988 |

- In seed 2 the remaining disks filled up. Draining workers could not leave, all slots idled for four minutes, and a rebuild started from the source.
- A burst's rebuild costs 0 to 4% by its position between wide codes, which any change moves. So three seeds do not rank the last three rows firmly.
- Unprotected files at first kept every worker from retiring. Those in use now get one holder elsewhere, and the others are dropped.

## Fresh seeds

Seeds from 1001, at `c88a534`, in the sweep's bill. **The goal was 30 seeds at full size, and CPU time allowed 5 to 17.** The *proxy* is the same job on 32 workers, with
a 25th of the data and store. It has whole copies instead of stripes, so it checks the controller's decisions and not the grid. Hindsight buys each run's own worker-seconds.

| Proxy, 30 seeds each | Deadline met | Longest | p95 bill | Compared with | Its p95 bill | Change | Bill ÷ hindsight |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crash` | 30 | 2.86 h | 0.291 | Fixed | 0.295 | −1.4% | 1.05 to 1.07 |
| `peak` | 30 | 2.52 h | 0.261 | Fixed | 0.265 | −1.5% | 1.00 |
| `unequal` | 30 | 3.79 h | 0.211 | Fixed | 0.260 | −19% | 1.05 |
| `shortage` | 30 | 3.91 h | 0.518 | Uniform Progress | 0.606 | −15% | 1.02 to 1.14; Uniform Progress up to 1.33 |

| Full size | Seeds | Deadline met | Mean and worst bill | Compared with | Its mean and worst | Bill ÷ hindsight |
| --- | --- | --- | --- | --- | --- | --- |
| `crash`, down to an eighth | 15 | 15 | 0.304, 0.390 | Fixed | 0.306, 0.325 | 1.03 to 1.07 |
| `crash`, down to half (`f36087d`'s controller) | 17 | **16** | 0.297, 0.337 without that night | Fixed | 0.305, 0.325 | 1.07 to 1.08 |
| `peak` | 5 | 5 | 0.266, 0.273 | Fixed | 0.269, 0.277 | 1.00 |
| `unequal`, either floor | 5 | 5 | 0.209, 0.209 | Fixed | 0.258, 0.258 | 1.05 to 1.06 |
| `shortage` | 11 | 11 | 0.505, 0.586 | | | 1.03 to 1.10 |
| `shortage`, the first seeds | 6 | 6 | 0.499 | Uniform Progress | 0.540; 2% to 15% more on each seed | |

**`crash` misses its target of 5% at p95.** The median night saves 3% to 4%, and the worst costs more than a fixed fleet's. A spike of 1.8 times for 15 minutes is
little to gain, and billing the boot of the regrown workers would take up to a point more.

### Not solved: recoveries that stall

With the floor at an eighth, seed 1009 idled for 30 minutes at the end of the stage in which the fleet regrew, and seed 1001 spent 50 minutes in one recovery. The guess was the
depth of the shrink, so the floor is now half while a stage is striped. That was wrong, or not all: with it, **seed 1008 missed the deadline.** Its stage 30 met the second burst at
6,910 s, and had not ended at 15,350 s, when the run was stopped. From 8,100 s on, nearly all slots were idle.

No worker was released in that night; the controller only delayed the replacements until the spike's end. By 8,800 s, 20,107 partitions had been rebuilt, and the stage's one running
attempt had waited for a lost input since 6,941 s. So it is a chain of rebuilds that does not end. Why is not known, nor whether a fixed fleet can meet it:
that took at most 3.0 h on these seeds. Replacing workers at once during a rebuild was not tried.

```sh
spotline simulate --job-report benchmarks/full-size/hash-chain-profile.json --data-scale 2200 --ideal-time 8000s --sample 8 \
    --trace crash --seed 1008 --autoscale --deadline 4h --timeline 60s   # c88a534, with FleetController and MachineLedger of f36087d
```

It has not recurred. On 0.5.0 the command completed 14 of 14 seeds, and at cfceca99 60 of 60 seeds from 2001, in 10,004 to 10,301 s (simulated). The plan was 200, and CPU time ran out.
At one night in 17, 60 nights without a stall have a probability of 3%. The [cascades on full relays and with one copy](full-size-nights.md) that were fixed in between had a similar symptom, but c88a534 was not run again, so the cause is unproven.

Real processes (measured, `FleetControllerIT`): five workers fell to three in a spike and returned, and two on-demand workers covered a shortage of four and then left.
Both jobs gave the expected output.

## Zones

Copies filter their candidates by zone. A grid per zone would change every part of the shuffle, and its reads would still cross zones. So the price of the traffic
enters the choice between stripes and whole copies instead, as slot time. At $0.02 per GB and $0.05 per slot-hour, a GB costs 24 minutes of a slot, so
stripes across zones hardly ever pay. The simulator has no zones; unit tests and one test with three real workers cover them.

## EC2

Nothing ran on AWS. moto 5.1.22 has no client tokens, capacity errors or late listings, so a proxy in the tests adds them, as the documentation describes them.

| Assumption | Checked against |
| --- | --- |
| `CreateFleet` is idempotent by `ClientToken`; an `instant` fleet returns its instances and errors, tags instances at launch, and takes one subnet | The API reference, and the SDK's service model |
| A token has at most 64 characters, and other parameters give `IdempotentParameterMismatch` | "Ensuring idempotency", which describes `RunInstances` |
| Listings are eventually consistent, and keep terminated instances for under an hour | The service model |
| The price history includes the last change before `StartTime` | The service model |
| A rebalance recommendation comes no later than the notice | The user guide |

The `cfn-lint` command of conda-forge's 1.47.1 and 1.46.0 does not start (no module `cfnlint.__main__`), so the template was not linted. moto created its 24 resources,
after an `ImageId` was added to the three instances, because moto ignores their launch template.

A rebalance recommendation drains at once instead of waiting for a replacement, and counts as a loss of its pool. What that gains was not measured.

## Results of the controller

Simulated HashChain with an ideal time of 8,000 s and a deadline of 4 h, on fresh seeds ([method](fleet-controller.md#fresh-seeds)). Under `shortage`,
on-demand workers are allowed, and the comparison is the Uniform Progress policy. Otherwise it is a fixed fleet.

| Trace | 32 workers, 30 seeds: deadline met, p95 bill | 800 workers, sampled: deadline met, mean bill |
| --- | --- | --- |
| `unequal` | 30, −19% | 5 of 5, −19% |
| `shortage` | 30, −15%; at most 14% above hindsight | 11 of 11, −8% on 6 seeds; at most 10% above hindsight |
| `peak` | 30, −1.5% | 5 of 5, −1% |
| `crash` | 30, −1.4% | **16 of 17**, −2.5% without that night |

- To wait for prices, the remaining time counts 1.4 times at a job's start and 1.1 times at its end, plus 12 minutes. To buy on demand, it counts 1.13 to 1.03
  times, plus 6 minutes. An extrapolated forecast is ignored for the first 5% of the deadline.

Simulated at commit f865769, on the full-size night with the shared store, whose input takes 3,750 s. The deadline is 14,400 s.

```sh
spotline simulate --store-profile shared --trace peak --seed 1 [--autoscale]
```

| Night | Wall time, fixed | Autoscaled | Billed worker-seconds, fixed | Autoscaled | Saving |
| --- | --- | --- | --- | --- | --- |
| `steady`, seed 1 | 10,167 s | 9,962 s | 8.05 M | 6.30 M | 21.8% |
| `peak`, seed 1 | 10,380 s | 10,221 s | 7.99 M | 6.27 M | 21.5% |
| `crash`, seed 1 | 10,921 s | 10,791 s | 8.16 M | 6.53 M | 20.0% |
| `crash`, seed 2 | 11,099 s | 10,833 s | 8.29 M | 6.50 M | 21.6% |
| `crash`, seed 3 | 11,046 s | 11,148 s | 8.24 M | 6.74 M | 18.2% |

The fleet falls from 800 to 192 workers after about 930 s, when the first tasks end. Billing the new workers' startup too would lower
each saving by about 1.3 points.

## Accuracy of the forecast

Only a first run is extrapolated. Each other stage takes the mean of the measured stages of its class, without their waits for the store: large sources, large stages that read a shuffle, large ones that read local files, and small ones. A class without measurements takes 2, 1, 1/4 or 1/32 of a common unit, and a shuffle at least the time in which one core per worker fetches and copies it. A combiner is expected to leave little data, unless earlier ones of the job did not.

| Extrapolated forecast ÷ actual wall time, at this share of the job | 10% | 20% | 50% | 70% | 90% |
| --- | --- | --- | --- | --- | --- |
| HashChain with an ideal time of 8,000 s, `crash` | 0.76 to 0.81 | 0.80 to 0.86 | 0.90 to 0.98 | 0.93 to 1.08 | 1.01 to 1.02 |
| The nightly pipeline at 30 TB, `crash` | up to 0.65 | 0.61 to 0.67 | 0.58 to 0.61 | 0.72 to 0.73 | 0.92 to 0.93 |
| The same with an ideal time of 8,000 s | 0.91 to 1.00 | 0.67 to 0.98 | 1.25 to 1.33 | 1.20 to 1.56 | 0.93 to 1.01 |
| The nightly pipeline on 100 workers, `crash` | 0.43 to 0.61 | 0.56 to 0.87 | 0.93 to 1.49 | 1.15 to 1.41 | 1.06 to 1.13 |
| The nightly pipeline on 24 workers, without faults | 1.00 | 0.81 | 0.97 | 1.32 | 1.10 |

These are simulated, with 10 to 32 seeds in each range. The upload of the output is not forecast before it starts. So a pipeline's first run can
warn wrongly, or late.
