# Full-size nights

All figures are simulated, with one run per seed and no history, unless stated. `benchmarks/full-size/simulate_nights.sh` has the
scenarios: 800 workers of 8 cores, the `datacenter` network and the `split` store.

## Problem

Runs and the grid shuffle had been simulated only at the time-scaled size. At full size, 9a20082 took 1.41 times HashChain's ideal time
under `crash`, with a bill of 0.346 and 732 TB of copies. The nightly pipeline had not been simulated at 30 TB.

## The simulator is too slow for this size

**The target of one CPU minute per night is missed by far.** A stage has about 50,000 runs (computed from the 32 s interval), each with 32 to
84 shards. CPU times are from a machine with two to four threads per core, so they are high and noisy.

| Step | HashChain, before the first burst |
| --- | --- |
| Start | 70 s without the compiler, for the first 380 simulated seconds |
| A loss reviews only the tasks with pending extracts; rarer scans for splits; a list of cells per simulated relay | 127 s for about 1,300 |

The profile is then flat: no method has over 4%. The first 5,930 s of a night took 11 CPU minutes. After a burst, 3,000 simulated fetches
poll sets of 50,000 files every 0.2 s, and the clock almost stops. **No HashChain night with faults was completed at true size.**

Most figures therefore come from a *proxy*: 800 workers of one core, with 1/64 of the data, links, disks and store, and 8 times the CPU time
per byte. It keeps the tasks per slot and each stage's duration, and takes 3 to 4 CPU minutes. It needs a build in which the constants per
slot and `MIN_SHARD_SECONDS_PER_BYTE` are multiplied by 8, so the script does not repeat it. Its bytes are multiplied by 64 below.

| HashChain, `crash`, seed 1: the end of stage | 10 | 14, after the first burst | 20 | 27 |
| --- | --- | --- | --- | --- |
| True size | 1,996 s | 3,124 s | 4,321 s | 5,729 s |
| Proxy | 1,996 s | 3,131 s | 4,323 s | 5,713 s |

The true size also showed a defect of the leader. After each decoding it examined all files that waited for a decoder, the oldest stage
first. They now wait in a queue per row, and stages in use go first. That gain was not isolated.

## HashChain (proxy)

The policy gave a wide code to 43 of 44 stages, because it counted only the 2.5 CPU-seconds per GB of a transfer. Fetches and stripes wait
behind that parity too: outside bursts, a stage took about 205 s instead of 197 s.

| Price of further parity, s per GB | Seed 1 | Seed 2 | Wide stages, seed 1 |
| --- | --- | --- | --- |
| 2.5, as measured | 9,737 s; 533 TB | 9,640 s; 546 TB | 43 |
| 10 | 9,692 s; 435 TB | | 30 |
| 17.5 | | 9,750 s; 390 TB | |
| **25** | 9,842 s; 345 TB | 10,016 s; 372 TB | 16 |

**This is a trade-off:** a third fewer bytes for 1% to 4% more time. The price is a minimum, tuned on these two seeds, and so hardly affects
the `overlay` network with its 20 s per GB. Even with 40 s there, time-scaled HashChain under `crash` took 615 to 682 s instead of 652 to
669 s on 100 workers (four seeds), and 741 s instead of 739 s on 800.

| `crash`, seeds 1 to 10 | Best | Worst | Target |
| --- | --- | --- | --- |
| Wall time ÷ 8,000 s | 1.20 | 1.27 | 1.30 |
| Bill, against a baseline of 8,506 s | 0.292 | 0.308 | under 1/3 |
| Stripes, parity and repairs | 341 TB | **378 TB** | 350 TB |

## The nightly pipeline at 30 TB

The profile is a measured run at `large` on 3 workers: 279 slot-seconds and 26 GB of partitions, multiplied by 2,609. Each stage's longest task
is limited to what its largest partition explains, because the first tasks include compilation. The input is 6.9 TB of gzip. Lookup tables
grow linearly and stay broadcast, unlike in a real job, and memory is not modeled.

**As it is** (true size; baseline 1,066 s). The store takes 330 s for the input and 500 s for the output. The job ends before any burst.

| Layout | `peak`, seed 1 | `crash`, seed 1 | `crash`, seed 2 |
| --- | --- | --- | --- |
| `adaptive-direct` | 1,188 s; 0.282; 69 TB | 1,311 s; 0.309; 87 TB | 1,276 s; 0.300; 86 TB |
| `adaptive-grid` | 1,218 s; 0.289; 79 TB | 1,240 s; 0.292; 89 TB | 1,238 s; 0.291; 89 TB |
| Default | 1,154 s; 0.274; 64 TB | 1,465 s; 0.345; 135 TB | 1,237 s; 0.291; 75 TB |
| **Default, with the next change** | 1,140 s; 0.271; 55 TB | 1,241 s; 0.292; 65 TB | 1,261 s; 0.297; 63 TB |

Seed 3 under `crash` takes 1,329 s, with a bill of 0.312. The source's wait for the store counted as work,
so the network seemed to have spare capacity, and a stage of 7 TB got nine copies.

**With an ideal time of 8,000 s** (proxy, before that change; baseline 9,511 s, or 9,081 s at true size). The proxy gives the source 26% of the
work instead of 16%, because the simulator subtracts its dearer fetches from the other stages. One seed only.

| Layout | Trace | Wall time | Bill | Copied |
| --- | --- | --- | --- | --- |
| Default | `peak` | 11,146 s | 0.290 | 386 TB |
| Default | `crash` | 11,898 s | 0.323 | 438 TB |
| `adaptive-direct` | `crash` | 11,665 s | 0.317 | 735 TB |
| `adaptive-grid` | `crash` | 11,500 s | 0.313 | 447 TB |

The gzip source is indivisible, with tasks of 450 s, and met the first burst. Two changes together moved its end from 4,437 s to 3,503 s: parity
for bursts no longer waits for the end of a stage that has run for 60 s, and idle slots duplicate the last tasks of a source that the store
does not limit. Tails still take 1,100 to 1,500 s of the night.

## The forecast without a reference job

Every unstarted stage was expected to take the mean of the stages so far. The nightly pipeline's first stages are its largest. Stages now
have three classes, from the plan's edges and combiners and the sizes so far. The classes' prior weights were chosen with this pipeline in view.

| Forecast ÷ actual time, at this share of the job | 10% | 20% | 50% | 75% |
| --- | --- | --- | --- | --- |
| Nightly pipeline, 24 workers, no faults, bound by CPU | 2.01 | 1.18 | 1.03 | 1.39 |
| At 30 TB as it is, `crash` | 0.38 | **0.38** | 0.69 | 0.79 |
| At 8,000 s, `crash` (proxy) | 2.16 | **2.28** | 1.21 | 1.01 |
| HashChain, `crash`, seeds 2 and 3 (proxy) | 0.79, 0.85 | 0.83, 0.88 | 0.93, 0.98 | 1.05, 0.96 |

The target of 50% at a fifth of the job is met only where a stage after the source has been measured by then. A source's CPU time predicts
neither the shuffles' network time nor the output's upload.

## Not solved: 144 GB on 100 workers

On `overlay` under `peak` at S = 57, from the report of 0.1.0, two seeds take 426 s and 423 s. With the earlier forecast they take 410 s and 428 s,
and on 9a20082 387 s and 425 s. So the forecast was not the cause of the single copies. A stage's first results predict 2 s of work where
it has 11 s, and the loss rate seems low at first. Two large stages in a row get one copy, and rebuilds then take 170 s.
`copies-2` is worse, with 503 s or more. Neither a wide code for
an early stage nor a higher copy rate was tried. With the new profile and `--ideal-time 110s`, three seeds did not finish within 505 s.
