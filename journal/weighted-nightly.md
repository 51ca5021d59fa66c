# Reproducing the main job's gap without a cluster

## Problem

On 100 and 400 machines, release 0.4.0 took 1.49 and 1.54 times the ideal time for the weighted nightly pipeline without faults, and 1.86 and
2.12 under `crash`. On 24 loopback workers with an uncapped store it took 1.02 and 1.16, so no local benchmark showed the gap. The simulator had no
commit, and had never run this graph. Speed work had nothing to be measured with.

## The emulated fleet

`benchmarks/fleet/run_local_fleet.py` starts the unchanged `run_fleet.py` once per network namespace. So the processes, TLS, compression, traces
and reports are those of a real fleet.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The weight is an argument of the example, at the same calls | Proxies around the API, as in the measured runs | The plan is that of a user's job, and without a weight the functions are not wrapped. The key functions of partitioned lookups have no weight; the measured runs never called them. |
| A tenth of the data, and ten times the weight per call | The full 18 GB | That needs 1,800 CPU-seconds and 90 GB of copies on one disk. The store's caps follow the input, and the links are scaled with it, so times keep their size. |
| Waits are added up to sleeps of 10 ms, and oversleeping is credited | One sleep per call | That would be 160,000 wake-ups per second, each late on a busy machine. |
| The CPU time of a worker's other threads lengthens the wait | A plain sleep | Compilers and transfers share the core of a real worker. |
| One veth pair per machine, with `tbf` at both ends, through a router | A bridge; caps inside the worker | A bridge needs workers² ARP entries, and the default limit is 1,024 for all namespaces. A cap in the product would be code for a benchmark. |

What went wrong on the way:

- With a default route, every HTTPS connection timed out: the JDK's server did a reverse name lookup, which nobody answered.
- The first run needed 45 GB. Each chaos driver dirtied 160 MB, mostly of the ahead-of-time cache. Without the cache for drivers, and with
  `ArchiveRelocationMode=0` and 128 MB heaps for workers, 100 workers take 25 to 28 GB.
- Five store shards were meant to spread the output as unevenly as the 17 real ones. The first stage then took 47 s instead of 21 s, because
  the jar is not scaled and lies on one shard. Two shards give each the cap of a real one.

Measured and time-scaled, with the engine of 0.4.0, one run each, on a 32-core machine with a load average of 30 to 240 from other work. Seed 9107.

| Run | Wall time | ÷ ideal | Bill | Compute | Fetch | Output | Tails | Commit | Absent | Copied ÷ partitions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No faults, 100 machines | 389 s | 1.49 | | 261 | 24 | 26 | 40 | 39 | | 0.2 |
| No faults, emulated | 396 s | 1.58 | | 251 | 27 | 28 | 63 | 28 | | 0.7 |
| `crash`, 100 machines | 485 s | 1.86 | 0.321 | 295 | 28 | 34 | 54 | 41 | 32 | 3.9 |
| `crash`, emulated | 457 s | 1.82 | 0.297 | 260 | 36 | 53 | 54 | 22 | 30 | 5.4 |
| No faults, emulated, `--workers 25 --cores 4` | 370 s | 1.51 | | 245 | 18 | 42 | 42 | 23 | | 0 |
| `crash`, the same | 432 s | 1.77 | 0.299 | 255 | 22 | 36 | 62 | 24 | 31 | |

The last two rows have a later build and need only 10 GB of memory. The rows' digest equals that of the unweighted pipeline on release 0.4.0 with two workers. The totals agree better than the causes:

- **Traffic costs too little CPU time.** A tenth of the bytes passes no tunnel, so `crash` adds 9 s of compute time instead of 34 s. Judge a change of
  protection by its copied bytes too, and in the simulator. The bill is too low for that reason, and because the baseline is slow.
- Stages have √10 times fewer tasks, and the large ones are striped, as on 400 real machines but not on 100.
- The last stage takes 69 and 73 s instead of 55 and 68 s.

## What the runs show

- **The last stage writes for four times the 17 s that the cap needs.** Its first result came after 8 s, and all 42 other tasks were duplicated at once,
  because the mean task time of 0.6 s excludes the upload. Twelve tasks then ended together after 66 to 69 s. Their uploads had waited for longer than the
  S3 client's timeout of 20 s, with the whole body in socket buffers, so they were probably sent again. No request log confirmed that.
- **The jar may bound the first stage as much as the input does.** Every worker downloads it from the store through the output's cap: 100 × 247 kB at one
  real shard's 1.8 MB/s is 14 s. The stage that reads a file of 189 bytes took 17.7 s on the real fleet, and 18.6 s here. Each replacement downloads it again.

[store-scheduling.md](store-scheduling.md) confirms and removes both.

## The simulator

It already read a report's graph and wrote the sinks' files. Three parts were added, in this order. Simulated wall seconds on 100 workers, with `overlay`:

| Model | No faults | `crash` |
| --- | --- | --- |
| The leader reads the output, 16 files at a time, and again after a failover. Without that, 20 s less. | 327 | |
| The store's 17 shards each have an equal part of the caps | 351 | 420 |
| A cancelled upload's last 10 MB still cross the cap, as from socket buffers | 361 | 422 |
| `--copy-cpu 30 --fetch-cpu 27`, which had been fitted to HashChain | 364 | 437 |
| Measured | 389 | 485 |

On 400 workers, from the same profile with `--data-scale 4`, it gives 406 and 519 s for the measured 386 and 533 s, and 434 GB of copies for 467 GB.
Nothing was fitted to those two runs. With one shard, the 100 workers take 335 and 406 s: **about 30 s of the measured gap belong to the stand-in store.**

At full size (`simulate_nights.sh weighted --sample 8`, seeds 1001 to 1006), `crash` takes 3.00 to 3.03 h with the output and the commit, for a bill of 0.287 to 0.290.
The baseline has the same slow commit, which lowers that bill. That read has since been [removed](output-commit.md#verification-on-the-workers), from the simulator too.

## Open

- The simulated last stage takes 34 to 41 s, and the measured one 45 to 68 s. Repeated uploads and the jar's download are not modeled.
- A simulated source task holds its slot while it reads, so its wait counts as compute time. Compare wall times, not the ratio to a simulated ideal time.
- No run had more than 100 emulated slots.
