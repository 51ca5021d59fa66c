# The CPU time of a worker outside its tasks

## Problem

Under `crash`, a one-core machine starts about three JVMs and moves four times the bytes of a night without faults. All figures are measured.

Seconds per machine on 484 one-core machines, for the weighted pipeline at dd175781, one run each:

| | Wall | Tasks | C2 | C1 | GC | Worker loop, server and I/O | Control | Tunnels | Steal | Received |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No faults | 316 | 226 | 5.6 | 3.3 | 1.0 | 8.9 | 1.1 | 11 | 13 | 0.50 GB in 34,000 packets |
| `crash`, 1,058 revocations | 570 | 256 | 16.1 | 10.6 | 4.2 | 35.8 | 3.0 | 37 | 35 | 1.97 GB in 121,000 packets |

**A replacement** reaches its first task after 2 to 3 s, and is at full speed after about 20 s. Mean CPU-seconds of about 1,000 replacements:

| Age | Tasks | Compilers | Main and control threads | Loop, server and I/O | Tunnels and steal |
| --- | --- | --- | --- | --- | --- |
| 0 to 3 s | 0.03 | 1.08 | 0.89 | 0.15 | 0.32 |
| 3 to 10 s | 1.6 | 1.7 | 0.12 | 1.1 | 1.2 |
| 10 to 20 s | 3.6 | 1.1 | 0.07 | 1.0 | 1.6 |
| 20 to 40 s | 8.4 | 1.1 | 0.10 | 1.4 | 2.8 |

**Traffic costs per packet.** A regression over intervals of 5 s gave 0.5 to 0.6 ms of lost task time per received packet: 0.2 in the worker, 0.13 in the tunnels, 0.12 of steal. Bytes added little beside that,
but bulk transfers have a constant number of packets per byte, so the two are hard to separate. A quarter of all packets without faults fell on the start of stage 12. The first guess was the polling of broadcast relays.
The cause was that stage 5 was not striped, so every worker connected to every other.

## Method on one machine

On a loaded machine, equal runs differed by 30%. So the variants ran **at the same time on the same cores**, which made two equal ones agree within 0.5%. Each is `spotline run` of the plain pipeline on three
pinned one-core workers with 250,000 pairs each, TLS, compression and stripes, sampled by `perf record`. Each comparison ran once, unless it lists more figures.

On a quieter machine such a JVM took 17.0 CPU-seconds: tasks 5.7, C2 4.2, C1 2.4, transfers 3.2, start and control 1.1, GC 0.2. A warm JVM's tasks take 3.0.

## Compilation

| Change | CPU time of a JVM | Kept |
| --- | --- | --- |
| Loops are compiled at their next call, and replaced on the stack only after 10M iterations | −2.5% | Yes |
| Training with TLS and zstd | −3.5% beside the old flags, −1.7% beside others | Yes |
| The JDK's jar, certificate and class file code is not compiled in training | With both rows above, −4.2%; the start alone −13% to −20% | Yes |
| **All of these, as built**, with the changes below and others' changes to operators | **−7.1%, −7.4%**; −2.6% with a weight that doubles the total | |
| No JDK code compiled in training; higher thresholds in training; no C2 in training | +1.3%; +0.8%; +0.4% | No |
| Training on the measured job itself, as an upper bound | −4.9% | No |
| C2 thresholds three times higher | C2 −1.4 s, tasks +1.0 s | No |
| `FreqInlineSize=50 InlineSmallCode=500`, on top of the first row | −4%, but warm tasks +5% to +15% | No |
| Fewer loop optimizations | −3%; the cost for warm job code is unknown | No |
| No uncommon traps; less inlining in C1; rarer C1 notifications | +4%; +3%; +3% | No |
| `SkipTier2IfPossible`; no delay of tier 3; one trap per bytecode; Netty's pooled allocator without checks | Within 1% | No |
| Compiler threads at nice −10 | −1% | No |
| C1 alone | Tasks take twice as long, which exceeds the saving. | No |
| `ArchiveRelocationMode=0` | A third fewer page faults, but only −1% of the start, and it fixes the cache's address. | No |

## Transfers

`ShardBenchmark 66 BYTES` (in the worker's tests) stripes 60 files over 66 TLS connections in one cold JVM, here in a network namespace with an MTU of 60,000. Per shard, for both ends, in rounds 2 to 4:

| Shard | Segments before | After | CPU ms before | After |
| --- | --- | --- | --- | --- |
| 5 kB | 3.1 to 3.3 | 3.1 to 3.3 | 0.27 to 0.34 | 0.25 to 0.34 |
| 114 kB | 7.7 to 8.1 | 5.2 to 5.6 | 0.71 to 0.91 | 0.59 to 0.85 |
| 455 kB | 22.0 to 23.2 | 19.3 to 19.4 | 1.86 to 2.60 | 1.82 to 2.34 |

- **Netty's TLS handler stops encrypting at the channel's high water mark.** `strace` showed one `writev` per 48 KiB, each of which left a partial segment. A mark above the largest message gives the table's gain.
- Shards on the heap are now framed on the worker loop. That spares up to 64 threads, and 6% to 8% of the first round; later rounds do not change.
- Encrypting 256 KiB per buffer instead of 16 KiB gained nothing.
- For 22 stripes and 44 parity shards, groups of six inputs and a doubling fused with the first pass cut the Reed-Solomon kernel from 0.91 to 0.58 s per GB of parity. The benchmark's total did not change,
  probably because each file then allocates 1 MiB of tables, so that was reverted.
- A busy worker's other threads woke 72 times a second, for 0.9% of its core. 30 of those were the disk monitor, which now runs once a second while the disk has room.

## A second search (0.6.0)

On 400 machines under `crash`, the compilers take 18.5 s per machine against 7.8 s without faults. The method was the one above, with 750,000 pairs, at load averages of 50 to 80, once per row. **Nothing was kept.**

| Change | CPU-seconds of a JVM, without → with |
| --- | --- |
| `-XX:-AOTReplayTraining`, to avoid the 6,100 early compilations at tier 2 | 19.3 → 22.1 |
| That, with tier 3 thresholds three to five times higher | 19.3 → 23.9 |
| Tier 3 thresholds three to four times lower | 21.4 → 21.4 |
| `Tier0ProfileDelayFactor=1`; `Tier2ProfileDelayFactor=25` | 21.4 → 21.4; 22.4 |
| `Tier2ProfileDelayFactor=2000`; `-C1ProfileBranches`; earlier on-stack replacement at tier 3 | 19.9 → 19.7; 20.1; 20.0 |
| The start alone, twice: no search for Groovy in picocli; no bytecode verification | 1.8 → at most 0.06 less |

- The guess that the training lacks the paths of division and repair was wrong. In a run of ten workers with splits and stripes, about ten of the worker's named classes were not in the cache.
- The cache cannot hold picocli's 160 classes, probably for their old class file version. Loading a job takes about 0.4 CPU-seconds, half of it for the check of its static fields.
- `io.spotline.format` has 44% of C2's time, and no method over 1.5%.

## What stands in the way

- **JDK 25 caches no machine code.** A JVM compiles 7,500 methods with C1 and 1,400 with C2, and no method takes over 4% of that. Every threshold trades compile time for slow code at about one to one.
- **A request costs 0.25 ms and three packets, however small,** spread over Netty, protobuf and the kernel. Only fewer shards and connections reduce that. Cryptography is [a sixth of a cold connection](scale.md#where-the-time-goes), so resumption and other keys were not tried.
- A relay still copies a shard through the heap, about 5% of the benchmark's time. Heartbeats on standby connections are about 8 of an idle worker's 12 packets per second, and were [later made rarer](packets.md).
