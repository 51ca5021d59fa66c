# Why the time-scaled bill stays above a third

## Problem

Under `crash` at S = 26, 100 one-core machines had a bill of 0.351 and 400 had 0.360 ([measured](many-machines.md), one run each). A third needs 18 and 30 billed seconds less per worker.
The simulator had predicted 400 s for the night that took 436 s, so its gains could not be trusted either.

Other figures are simulated, at 1856df2f or with the first later changes to tails: the weighted pipeline, `overlay` with `--copy-cpu 30 --fetch-cpu 27 --burst-jitter-s 1000`, seeds from 101,
and the mean wall time ± its standard error. Real workers reported 17 to 21 s per GB where simulated ones report 29, because the meter misses steal, compilation and handshakes.
So these runs multiplied the reported cost by 0.57 to 0.7, in a patch that is not committed. Compare only figures in one row or one table.

## What the simulator lacked

| 400 workers, 8 nights | Wall time | Bill |
| --- | --- | --- |
| The earlier options, with `--cold-start 2s` | 403 s | 0.336 |
| Two machines with broken links | 404 ± 2 s | 0.336 |
| `--cold-start 4s` | 412 ± 4 s | 0.343 |
| `--connection-cpu 30ms` instead of 10 ms | 435 ± 5 s | 0.349 |
| All three, `--request-cpu 3ms` and `--election-delay 1s` | 464 ± 4 s | 0.365 |
| **`--cold-start 3s --connection-cpu 20ms --election-delay 1s`**, 12 nights | 427 ± 4 s, worst 453 s | 0.349 |
| Measured | 436 s | 0.360 |

**Only the price of a connection is large enough for the gap.** A `crash` night opens 279,000 of them, against 68,000 without faults, and 175,000 carry shards. A cold JVM needs [9 to 20 ms](scale.md#the-cost-of-a-connection-and-of-a-request)
for one, without a tunnel. With the higher price, most stages have tails of 1 to 2 s, as on the machines. The two failovers cost 3.9 s on the machines and with the new delay, and 0.9 s before.

The bold options are the *fitted* ones below. They give 317 s without faults, against 314 s measured. They are a fit to one pair of runs, and no measurement of each cost:
the simulator ignores that workers connect to their neighbors in advance, and its bills are still 0.01 to 0.02 too low on both fleets.

## What was tried

None of these is committed.

| Change | Workers, options, nights | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| Steal in the price of traffic, as a third more | 100, earlier, 24 | 380.0 ± 1.1 s, 84 GB | 377.6 ± 1.0 s, 78 GB | A busy host would make all traffic look expensive, and remove its protection. |
| The same | 400, earlier, 12 | 403 ± 2 s, 311 GB | 402 ± 2 s, 297 GB | |
| Weight of bursts 0.8 instead of 1.3 | 100, fitted, 32 | 391.7 ± 1.5 s | 386.8 ± 1.4 s | See below |
| The same with `--burst-jitter-s 3500` | 100, fitted, 48 | 390 ± 3 s, two worst 428 and 470 s | 388 ± 4 s, 463 and 491 s | |
| The same, data-bound pipeline under `peak` | 100, fitted, 16 | 332 ± 7 s | 331 ± 6 s | |
| A rebuild from coded inputs is charged for their decoding | 400, fitted, 12 | 426.6 ± 4 s | 426.1 s | No gain |
| No three copies that a burst almost surely breaks, if a code is possible | 400, fitted, 12 | 426.6 ± 4 s | 426.6 s | No gain |
| After a burst, stages are priced for the full fleet | 100, fitted, 32 | 390.4 ± 1.4 s | 390.0 ± 1.9 s | No gain |
| Parity is restored 15 s after a burst's decodings, not 5 s | 100, earlier, 24 | 377.5 ± 1.1 s | 377.2 ± 1.2 s | No gain |
| A lost relay's cell goes to a worker that its producers are connected to | 400, fitted, 12 | 426.6 ± 4 s | 427.8 s | 18% fewer connections for shards, but only 5% fewer in all: readers open the others. |
| 14 columns instead of 20 | 400, fitted, 12 | 426.6 ± 4 s, 319 GB | 424.9 s, 338 GB | 7% fewer connections; within noise |

**The lower weight is a fit to the trace.** It lowers the bill by 0.004, and no `crash` night with the usual jitter has a burst in its first 100 s, so early parity never pays there. With bursts at any time
the mean hardly moves and the worst nights are worse. The weight stays.

The wrong guess was the measured night's stage 12. It had three copies, lost a ninth of its partitions, and got a code only after the burst. That looked like an error of the model, but forbidding the choice gains nothing over 12 nights.

A profile of `ShardBenchmark 66 5000000` (measured, one run, a worker's JVM flags) has no hot spot either. The erasure code takes 5% of the samples, and no other Java method 1%.

## What stands in the way

| Fitted options, seeds from 301 | 100 workers, 16 nights | 400 workers, 8 nights |
| --- | --- | --- |
| As they are | 387 ± 2 s, 0.333 | 425 ± 5 s, 0.346 |
| Background bytes cost 30% less, which stands for the [computed minimum](copied-bytes.md) of copies | 382 ± 2 s, 0.329 | 424 ± 4 s, 0.347 |
| A data center's links and cost per byte, and 1 ms per request | 360 ± 2 s, 0.320 | 384 ± 2 s, 0.331 |
| JVM starts, compilation, connections and failovers are divided by S too | 359 ± 1 s, **0.312** | 377 ± 3 s, **0.319** |

Each bill is relative to the run without faults under the same options.

- **A better choice of protection does not reach a third on these machines.** The least traffic is worth about 0.004, and the measured bills need 0.018 and 0.027.
- **Time scaling is worth 0.021 and 0.027.** It divides the time between revocations by 26, but not what each one costs in a new JVM and its connections. At full size, that part vanishes.
- Of the 33 s that `crash` added to the network work of a machine of the 100 (measured), 19 s were tunnels, kernel threads, interrupts and steal, outside the worker's process.
- Idle time that a night without faults has too, as in the input phase and the final upload, is in both terms of the bill. Removing it shortens the night, and *raises* the ratio.
- The [tails](tails.md) after single losses are the largest part that the engine controls: 38 s under `steady` against 18 s without faults (400 workers, fitted, one night).

## The release's simulated nights

At 473dc0ec, under `crash`, with seeds that nothing was tuned on. The ideal time of 800 × 1 is the profile's 267 s.

| Job | Nights, first seed | Wall time | Bill | Copied |
| --- | --- | --- | --- | --- |
| Full size with output and commit, sampled | 30, 41001 | p95 2.68 h, worst 2.69 h | p95 0.296, worst 0.297 | 166 TB |
| The same at 1856df2f | 30, 40001 | p95 2.70 h, worst 2.75 h | p95 0.298, worst 0.303 | 165 TB |
| 800 × 1, fitted options; baseline 331 s | 10, 41801 | mean 459 s, **1.72** times the ideal; worst 482 s | mean **0.359**, worst 0.376 | 586 GB |
| The same with the earlier options | 7, 41801 | mean 428 s, 1.60 times the ideal; worst 439 s | mean 0.345, worst 0.354 | 589 GB |
| That at 1856df2f | 7, 41801 | mean 429 s, worst 443 s | mean 0.346, worst 0.357 | 597 GB |

The full size meets its targets of 3.2 h and 0.32, on the assumed network `datacenter`. The 800 one-core workers miss 1.55 and a third, and the release's last changes have not moved them.

    benchmarks/full-size/simulate_nights.sh weighted --sample 8 --traces crash --seeds 30 --first-seed 41001
    bin/spotline simulate-sweep --job-report benchmarks/fleet/weighted-nightly-484-profile.json --workers 800 --cores 1 \
      --data-scale 1.653 --store-bandwidth 249.6 --time-scale 26 --network overlay --copy-cpu 30 --fetch-cpu 27 \
      --cold-start 3s --connection-cpu 20ms --election-delay 1s --burst-jitter-s 1000 --traces crash --seeds 10 --first-seed 41801

The designs of release 0.6.0, and what they leave, are in [where the time goes](where-the-time-goes.md#what-stands-in-the-way-of-a-third-on-one-core-machines).
