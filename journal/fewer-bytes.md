# The cascade where the network is the limit

## Problem

The nightly pipeline on 144 GB and 100 one-core machines (`--network overlay`, S = 57) loses a worker every 2.4 s under `crash`, and
half of the fleet once (`peak`) or twice (`crash`). Traffic costs 20 CPU-seconds per GB, and a worker copies 20 MB/s. The targets are
250 s and 330 s. The trace ends at 505 s, so a longer time means that the job finished only after the faults had stopped.

All figures are simulated or computed. There are two profiles:

| Profile | Source | Written | Shuffled | Without faults |
| --- | --- | --- | --- | --- |
| *Raw* | The measured run of 0.1.0 | 281 GB | 257 GB | 161 s |
| *Compressed* | The same report with the ratios and CPU times of [block encoding](block-encoding.md): 0.53 for most stages, 0.70 for k-mers. It is derived, not measured. | 168 GB | 149 GB | 146 s |

## The least time

A fluid model has no barriers, requests or rebuild latency. Its work is the tasks' CPU time (5,927 s raw, 7,083 s compressed) plus one
fetch of each shuffled byte, divided by 100. A loss takes its slot for 7.4 s (replacement, start and compilation), and for 15 s in a burst.
Bursts come at their nominal times. Only the first row is a bound; the others are the ideals of two strategies.

| Seconds | Raw, `peak` | Raw, `crash` | Compressed, `peak` | Compressed, `crash` |
| --- | --- | --- | --- | --- |
| **Floor**: no data is ever lost or copied | 120 | 122 | 110 | 112 |
| Ideal lineage: each loss repeats its share of the work so far | 200 | 263 | 188 | 242 |
| Ideal 2 copies: one copy of every byte, repairs of one stage, and a quarter of the work so far per burst | 210 | 243 | 173 | 202 |

The simulated `lineage` takes 540 s and 560 s on the compressed profile. So the cascade is latency, not work: a rebuild through four
levels takes 10 s, and the next loss comes after 2.4 s.

## Result

Wall seconds, mean and worst of seeds 101 to 108, which were not used for tuning. *Before* is commit d622b21.

| | Before | After | ÷ floor | ÷ better ideal | Copied, before and after |
| --- | --- | --- | --- | --- | --- |
| Compressed, `peak` | 312, 345 | 257, 275 | 2.3 | 1.5 | 252, 172 GB |
| Compressed, `crash` | 423, 473 | 315, 342 | 2.8 | 1.6 | 372, 272 GB |
| Raw, `peak` | 524, 589 | 361, 399 | 3.0 | 1.8 | 445, 299 GB |
| Raw, `crash` | 638, 671 | 526, 584 | 4.3 | 2.2 | 501, 473 GB |

The compressed profile misses `peak` narrowly, and meets `crash` on average but not on every night. The raw one misses both.

HashChain on 100 machines under `crash` is unchanged: a mean overhead of 1.151 before and 1.149 after, over 64 seeds. Single seeds move by
up to 0.07 in either direction. The nightly pipeline at `large` on 24 workers (S = 425) went from 1.68, 2.05 and 2.91 to 1.47, 1.97 and 2.69
under `steady`, `peak` and `crash`. The full-size night was not compared; a reduced one (40 workers, 1 Gbit/s, no division, worst of 3 seeds)
went from 1.094 to 1.092 under `peak`, and from 1.141 to 1.094 under `crash`.

## Changes

Mean overhead under `peak` / `crash` with one change switched, 8 seeds. Differences below about 0.04 / 0.08 are noise.

| Change | Profile | Without | With |
| --- | --- | --- | --- |
| **Spare capacity.** Second copies and their repairs are reserved twice the job's write rate. Further copies get only the rest. | compressed | 2.06 / 2.56 | 1.81 / 2.23 |
| Of that: without spare capacity, older stages are not repaired | raw | 2.67 / 3.58 | 2.39 / 3.41 |
| **Scattered copies**, for up to 3 copies of a stage whose copy takes over a tenth of its work | compressed | 1.89 / 2.48 | 1.81 / 2.23 |
| **The loss rate** excludes only a burst's excess, and counts recent losses at once | compressed | 1.80 / 2.37, worst 3.17 | 1.81 / 2.23, worst 2.36 |
| A source sends a few copies at a time, by rank; destinations continue with other sources | raw | 2.50 / 3.47 | 2.39 / 3.41 |
| 4 blocked rebuilds per slot instead of 1 | raw | 2.39 / 3.41 | 2.31 / 3.34 |
| A task that is divided by ordinal gets at most √(remaining time ÷ time to send its input) attempts | compressed | 1.81 / 2.23 | 1.77 / 2.16 |

- A reserve of 0, 1 and 2 times the write rate gave 1.95 / 2.50, 1.86 / 2.48 and 1.74 / 2.25. The threshold of a tenth was not swept.
- After a burst the estimated loss rate fell from the true 17 per worker-hour to 0.8, so the policy chose one copy. The forecast had grown,
  and with it the burst window, until steady losses filled 15% of it and counted as bursts.
- In groups, the survivors of a burst received all repairs: the fullest disk had 5.9 GB against a mean of 2.2 GB, copies fell from 1.7 to
  about 1 GB/s, and every fetch waited for that holder. With `copies-2`, single losses then kept reopening the unrepaired stages. The stall of
  566 s that was once seen with pacing did not recur.
- Without the cap, 96 attempts fetched whole inputs from a few holders, one of which had 6 s of backlog.

## Candidates that were not built

The first two were emulated with assumptions in their favor, on the compressed profile with 6 seeds and an earlier state of the policy.

| Option | `peak` / `crash` | Copied |
| --- | --- | --- |
| 2 copies of each large stage | 1.83 / 2.23 | 310 / 363 GB |
| Keep what was fetched | 1.88 / 2.73 | 187 / 252 GB |
| 2 copies, and an erasure code for stage 5 | 1.80 / 2.36 | 342 / 405 GB |

**Keep what was fetched** was the favorite. It was emulated as one holder until a shuffle consumer completes, and then a free second
copy. It saves a third of the traffic, but the stage that is being read has one holder, so every loss stops the fleet for one level, 2 to 3 s
in every 2.4 s. It adds nothing against a burst, because a partition with one lost block is recomputed whole. It should win where a level is much
shorter than the time between losses and copies are expensive, such as across zones. It needs the leader to track which reader holds which
bucket range, a copy of each worker's blocks to itself, and repairs that gather a partition from all readers.

**Erasure codes** were emulated as 8 copies at the traffic of 3 more, with free decoding and repair. 10 of 30 shards survive a loss of
50 of 100 workers with probability 99.2% per group. But the 51 GB for one 17 GB stage are 26 s of the fleet's copy capacity, which is longer than
the next stage and delays its second copies. Decoding would fetch 10 shards for each lost partition on top.

**Two-level shuffles** (computed) replace 100 requests per task by about 20, and send each byte twice. With 0.1.0's 1.1 million requests that
saves 1,800 CPU-seconds and costs 3,000 (compressed) or 5,100. They pay only for slices under 100 KB, the bytes that cost as much as a request.

**Encoding** is the candidate that won: it alone takes `peak` from 361 s to 257 s, and `crash` from 526 s to 315 s.

## Wrong guesses

| Option | Without | With |
| --- | --- | --- |
| Lease first runs while their input has lost partitions, 3 per slot (raw) | 2.31 / 3.34 | 2.30 / 3.32 |
| The same without a limit, before the other changes. Their fetches delay the lowest level of the rebuild. | 2.12 / 3.24 | 2.19 / 3.51 |
| Repair the oldest stage first | 1.77 / 2.17 | 1.81 / 2.23 |
| Price losses by the busy period e^(rate · delay) − 1, because rebuilds are hit by losses too | 1.74 / 2.25 | 1.75 / 2.21 |
| Double the exposure to single losses | 1.89 / 2.38 | 1.94 / 2.41 |
| Scatter every stage with up to 3 copies (HashChain, `crash`, worst of 8) | 1.167 | 1.261 |

The policy's choice of one copy was a symptom of the estimator. With the right loss rate, every correction toward more copies was neutral or worse.

## What remains

In one timeline a burst cost 72 s, while the whole job recomputed only 27 s of the fleet's time: the rebuild passes four levels while single losses reopen the lowest one. Without a
reference job, the forecast assumes that all 62 stages are as long as the first, which is 4 times too long here and inflates every exposure.
Division still cost about 0.1 / 0.2 on this network before the cap on ordinal attempts, which recovered a third to a half of that.
