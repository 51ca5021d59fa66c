# The first runs on many machines

Measured, one run each, with `benchmarks/fleet/run_night.py` on one-core VMs whose network costs 3 to 7 CPU-seconds per GB on each
side. There were three coordinators and one store machine per ten workers. The input was generated by a job: 1.58 GB for 20 workers
and 15.8 GB for 200. All runs of one size gave the same output digest. The traces were time-scaled; the scale and store cap of each
run were not kept, so the overheads are indications, relative to the fastest failure-free run.

| Workers | Night | Policy | Wall | Billed worker-seconds | Overhead | Revocations | Recomputed share | Copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | no faults, 4 runs | `lineage` | 49.4 to 53.6 s | 988 to 1,073 | | | | |
| 20 | `peak` | `adaptive` | 137.6 s | 2,610 | 2.6 | 25 | 30% | 22 GB |
| 20 | `crash` | `adaptive` | 164.7 s | 3,016 | 3.1 | 55 | 30% | 27 GB |
| 200 | no faults, 2 runs | `lineage` | 87.6, 93.0 s | 17,527, 18,591 | | | | |
| 200 | `peak` | `adaptive` | 249.0 s | 48,146 | 2.7 | 352 | 17% | 402 GB |
| 200 | `crash` | `adaptive` | 331.2 s | 63,080 | 3.6 | 695 | 23% | 669 GB |

Per-worker throughput at 200 is 56% of that at 20, against a target of 80%. Task time per worker is the same at both sizes (31 to
33 s), so the loss is outside the slots, which are busy 37% of the time at 200 and 65% at 20.

Under faults, copies dominate. The workers declared 23 CPU-seconds per GB, which makes 402 GB cost 9,200 of the 30,600 extra
worker-seconds. The simulator's 2.5 CPU-seconds per GB do not describe this network.

Not run then: more than 200 workers, and `lineage` and `checkpoint-all` under a trace.

# From 200 to 802 machines

docs/reference/scale.md has the results. This section has the options, and what each gained. All figures are measured, one run each unless
stated, with 110,000 pairs per worker. The machines were over twice as fast as in the runs above, so the two sets do not compare:
20 workers now took 22.5 s before any change. A faster engine on the same network scales worse, and the ratio fell from 56% to 49%.

## Finding the loss

Each machine records CPU time by thread name, and each worker logs every attempt's fetch and compute time. At 250 machines, before
the changes, against 20:

| Stage | 20 | 250 | Cause |
| --- | --- | --- | --- |
| `3 pairs`, the first shuffle | 2.4 s | 7.4 s | Tunnels and TLS handshakes |
| Three later shuffles | 3.9 s | 8.7 s | 1.6 tasks per worker, each with 250 requests of about 2 ms |
| `14-15 placements` | 1.9 s | 8.5 s | A broadcast from 32 holders |
| Whole job | 22.5 s | 54.2 s | |

The store was idle for over 80% of the time, and so is not a cause.

## Changes

| Change | Evidence | Gain |
| --- | --- | --- |
| Cache the validated certificate chain and the key material | Chain validation was a quarter of a handshake's samples | Both ends, cold JVM, three alternating runs of 600: 4.7 to 5.5 ms before, 4.1 to 4.5 ms after. The key cache alone gained nothing measurable. |
| Relay broadcasts through a tree of readers; 64 requests in flight instead of 16 | See above | With the caches, on the same 250 machines: 54.2 s to 50.3 s, and `14-15 placements` 8.5 s to 6.7 s. The first shuffle got no faster (8.6 s, with cold tunnels). The source stage, which none of this affects, also differed by 2.7 s, so the job's gain is within the noise. |
| One packet for a worker's concurrent requests to a holder | The cost is per packet | Not measured alone. |
| Workers answer the leader's heartbeats, every 500 ms | Nine heartbeats per worker and second were about 70% of the leader's messages (estimate from counts) | Four per connection. Standby connections then tripled the connections; a coordinator uses about 1.1 cores at 802. |
| A broadcast fetch starts with 6 requests in flight | At 144 GB on 200 machines, the first tenth of `14-15 placements` finished after 20.7 s | Not measured alone. At 802, with a 54 MB table, the median fetch of that stage took 5.3 s, and 2.5 to 4.1 s in shuffles without a broadcast. |
| `LocalityDelay`: short tasks wait for the holder of a large narrow input | At 144 GB, two narrow stages finished their local tasks after 3.0 and 3.3 s, and the others after 9.1 and 9.4 s | Not measured alone. At 802, the slowest sampled fetch of those stages took 0.7 s. |

The run with 144 GB was not repeated after the last two changes.

## Wrong guesses

- **A larger input per worker would restore the ratio.** With nine times the input it was 40% instead of 49%. The broadcast
  and the narrow stages above cost about 30 s of the 162 s, one straggler 9 s, and tunnels took more CPU time per byte on the larger fleet.
- **A tree by order of arrival balances itself.** A reader that asks all holders at once arrives at the same rank everywhere, so the
  earliest quarter relays everything, level after level. This explanation fits the times, but the bytes per relay were not recorded.
- **Relaying helps every broadcast.** For tables of a few MB it was neutral or slower (1.0 s to 1.3 s in one stage), so the
  threshold rose from 16 KiB to 64 KiB per slice.

## Considered and not built

| Option | Reason |
| --- | --- |
| Limit each worker's share of a fetch-bound stage | One worker ran up to 12 tasks of the first shuffle at 250, against a mean of 1.6, but the next stage was no slower than its peers. At 802 the most in the sample was 3. |
| More tasks per stage | Requests per worker equal the task count, and requests already cost more than tasks. It needs merged requests first. |
| Connect all peers at registration | It moves about 20 s at 802 out of the measured time and saves a night of hours nothing. |
| A per-pool level | The leader's scheduler thread used 6 of 115 s at 802. |

## Other runs

| Run | Result |
| --- | --- |
| Load test, 80 ms tasks, before standby connections, `lineage` | 10,021 per second, 2.07 cores, p99 19 ms, 3.97 s to resume |
| The same, `adaptive` | 9,262 per second, 2.70 cores, p99 80 ms, 6.12 s to resume |
| 20 machines, `peak`, S = 466, copy cost measured by the workers (6 s per GB; the true cost is 15) | 62.1 s, overhead 3.1, 14.2 GB copied |
| 20 machines, `crash`, S = 228, `--copy-cpu 15`, before and after the last two changes | 63.4 s and 57.5 s; 8.8 and 9.2 GB copied |
| Input generation | 6 s at 20, 10 s at 200, 40 s at 802 with 20 store machines |

`peak` was not run at 802: after `crash`, the machine time that remained covered only the shorter run with the leader kill.
The client's timeout of 340 s expired one second before the `crash` job completed, so its report was read again afterwards.

## Next

1. Under `crash` at 802, 100 workers' logs had 587 TLS handshake timeouts, and the first shuffle took 47 s. A replacement opens two
   connections per peer before it is useful. Use one connection per pair, and resume TLS sessions. (Both are assessed below.)
2. Merge the requests of several tasks, or shuffle in two levels through √W workers, and then raise the task count of large stages.
3. `adaptive` copied 17 times the input, which is about 20 CPU-seconds per worker against 5 in tasks.
4. Give the simulator a CPU cost per fetched byte, per request and per connection. It predicts 19% to 66% of the measured wall time.
5. A new leader needs 6 to 7 s in the load test with copies, and 2 to 3 s without. The size of the inventories is the likely cause.
6. Measure with 8-core workers, where requests share packets and connections are 64 times fewer for the same cores.

# The cost of a connection and of a request

All figures are measured. `ConnectionBenchmark 200 SLICE_BYTES` (in the worker's tests) opens 200 TLS connections in a cold JVM on one
core, and sends one request on each in eight rounds. It ran in a network namespace of its own, on a busy VM.

## Where the time goes

The first round costs 9 to 20 ms of CPU time per peer at both ends, class loading included, and a later one 0.3 ms. In a profile with
800 peers it cost 9.2 ms, of which **BoringSSL's handshake was 1.1 ms** and the certificate callbacks 0.4 ms. The rest was mostly
Netty's code running interpreted, and its compilation. The guess that cryptography makes connections expensive was wrong.

## Delayed acknowledgements

A connection with its first request took 11 TCP segments, and a response of 150 KB took 8 to 10. Linux acknowledges every segment at once on a
new connection and after an idle period. `DelayedAcks` clears `TCP_QUICKACK` on each new socket and before each request.
Segments of all eight rounds, in three alternating runs:

| Slice | Before | After | Retransmitted before | Retransmitted after |
| --- | --- | --- | --- | --- |
| 4 KB | 7,057 to 7,111 | 6,665 to 6,681 | 0 | 0 |
| 60 KB | 8,351 to 8,661 | 8,049 to 8,103 | 82, 50, 32 | 0, 0, 348 |
| 150 KB | 16,527 to 17,161 | 12,631 to 13,761 | 429, 372, 353 | 0, 137, 7 |
| 300 KB | 26,992 to 27,417 | 20,428 to 20,594 | 761, 688, 790 | 18, 135, 41 |

Loopback loses nothing: where they were examined, the retransmissions were tail loss probes. Setting the option only on new sockets
saves 2 segments per connection and none later. The benchmark's CPU time did not change measurably.

## On ten worker machines

The nightly pipeline with 110,000 pairs per worker. Wall seconds of alternating runs, all with the same digest:

| Variant | `lineage` | `copies-2` | Kept |
| --- | --- | --- | --- |
| Before (f865769) | 16.4, 16.5, 15.6 | 21.5, 22.5, 22.1 | |
| **Delayed acknowledgements** | | 21.1, 21.4, 21.8 | yes |
| The same, with slot and compiler threads at nice 8, so that serving goes first | | 21.4, 21.7, 22.7 | no |
| T: the worker's ahead-of-time cache trained with TLS and LZ4 | 17.4, 16.4, 17.3 | | no |
| T, with nice 8 | 15.8, 15.7, 16.6 | | no |
| T, without Netty's leak detection, JFR events and recycler | 16.9, 15.9, 16.5 | | no |

Ten machines have few connections, so the rejected variants may still gain on hundreds.

## Other options

| Option | Result |
| --- | --- |
| X25519 alone; no delegated TLS tasks; Netty's pooled allocator | Four benchmark runs each: 11.5 to 15.0, 16.1 to 18.1 and 7.2 to 18.4 ms per connection, against 12.8 to 18.9. The noise exceeds any gain. |
| A receive buffer of 2 MiB | With delayed acknowledgements, from 13% fewer to 9% more segments, depending on the slice size; one run each. It also disables autotuning. |
| Reno instead of BBR | The same number of segments. |
| No session cache and no tickets, set through tcnative | The JVM crashed in the native library. Not pursued. |
| Session resumption | Not built. It can save only a part of the 1.5 ms, under 0.3 s per worker at 200, and a first contact would need a ticket key shared by the cluster. |
| One connection per pair | Not built. Both workers of a pair often connect at the same moment, which needs a tie-break and then saves nothing, and serving would move to the worker loop. |

# `peak` and `crash` on 200 machines

Measured at 8b6cfaa, one run each, in the order no cap, `peak`, cap, `crash`; docs/reference/scale.md has the tables. Three coordinators, six store
machines and the client had two cores each. The first 20 of the same worker machines then ran the small input three times. The four
large runs had the digest cf48529c844ecb64, and no process logged an error under a trace.

| Figure | Before (a932924, 92c6e2a; other machines) | 8b6cfaa |
| --- | --- | --- |
| 20 machines | 18.4 to 20.1 s | 16.3 to 18.0 s |
| 200 machines | 39.4 s | 37.9 s |
| Throughput per worker | 49% | 43% to 47% |
| CPU-seconds in tasks, compilers, fetching and serving, tunnels at 20 | 4.6, 4.2, 1.7, 2.4 | 3.7, 3.9, 1.5, 2.3 |
| The same at 200 (8b6cfaa: mean of the runs with and without the cap) | 4.6, 4.2, 3.6, 5.9 | 4.2, 4.0, 3.4, 5.5 |
| Simulator at 200 | 25.8 s | 19.5 s |
| `crash` | 145.5 s, overhead 3.57 | 162.6 s, overhead 3.94 |

**Delayed acknowledgements did not move the ratio.** The old build did not run on these machines, so their gain at 200 is unknown.
The two `crash` runs do not compare: the earlier one ran its last 25 s without faults, and the later one had faults to its end.

## What the runs show

- The simulator, with a network that costs no CPU time, gives a ratio of 63%. So no change to the transport alone reaches 80% with this
  input: the large stages have 1.2 to 2.2 tasks per worker.
- A worker machine receives 16,500 packets at 200 and 7,000 at 20. Its core is idle for about half of the time, also under faults.
- After the burst of `peak`, at 19 s, about 50 or fewer tasks ran from 22 s to 37 s, while 24 GB were copied. Whether those copies
  delay the rebuilds was not measured.
- All 68 handshake timeouts of `crash` named one worker, which had survived both bursts. Its machine had the highest CPU time and received
  3.1 GB. That suggests a survivor overloaded by readers and copies, rather than slow handshakes.
- The leader used about one of its two cores.

## Next

1. Give the fetches of rebuilds priority over copies after a burst, and bound the copies that one survivor sends and receives.
2. Items 2 to 4 and 6 of the list above.

## Chains on 100 and 300 machines (measured)

S = 13.1, a store cap of 0.12 MB/s per worker and a deadline of 1,099 s. `crash` has seed 7411. One run each. Every completed run had the expected output,
with `--peer-timeout 10s` and otherwise default timeouts. The ideal time comes from a run without faults on 100 machines: 506 s for HashChain and
517 s for ReduceChain at 467b36c, and 520 s for the other builds.

| Job | Machines | Night | Build | Wall time | ÷ ideal time | Bill | Copied | Simulated wall time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| HashChain | 100 | no faults, `lineage`, 10 stages | 467b36c | 122 s | 1.16 | | 2 GB | |
| HashChain | 100 | `crash` | 0.2.0 | 704 s | 1.35 | | 148 GB | |
| HashChain | 100 | `crash` | 467b36c | 705 s | 1.39 | 0.326 | 210 GB | 665 s |
| HashChain | 300 | no faults, `lineage`, 10 stages | 2893021 | 141 s | 1.32 | | 45 GB | |
| HashChain | 300 | `crash` | 7094bad | 812 s | 1.56 | 0.337 | 637 GB | 708 s |
| ReduceChain | 100 | no faults, `lineage`, 10 stages | 467b36c | 125 s | 1.16 | | 2 GB | |
| ReduceChain | 100 | `crash` | 467b36c | 703 s | 1.36 | 0.320 | 206 GB | 654 s |

A bill is relative to the 10-stage run on as many machines, extended by its median stage. On 300 machines that run had an earlier build.
HashChain's bad nights meet the deadline, and **miss their targets for time and bill**. On 100 machines the grid gains nothing over 0.2.0.

| `crash`, seconds | Computing | Rebuilding | Fetching | Tails | Absent workers | Other |
| --- | --- | --- | --- | --- | --- | --- |
| HashChain on 100 | 576 | 4 | 27 | 31 | 60 | 7 |
| ReduceChain on 100 | 585 | 3 | 19 | 29 | 61 | 6 |
| HashChain on 300 | 612 | 8 | 55 | 54 | 61 | 21 |

Computing exceeds the ideal time because stripes, parity and the compilers of new JVMs share each worker's core: these machines spend about
30 CPU-seconds per GB. For 800 of them, with `--connection-cpu 20ms --copy-cpu 30 --fetch-cpu 27`, the simulator predicts 804 s and 833 s for
two seeds. It does not model the sending of location tables, so expect more ([journal](grid-shuffle.md)).

## The leader under load (measured)

    spotline load-test --policy adaptive --task-time 70ms --kill-leader-at 30

The command runs three real coordinators, each with a 4 GB heap, and 1,000 workers whose tasks are timers. The job has 45 all-to-all
stages of 25,000 tasks. The timers report no progress, so no task is divided. All processes ran unpinned on a 32-core AMD EPYC VM that
other work overloaded. Three runs at commit aef20d1:

| Load average | Completions per second | Leader cores | Free slot to next task, p99 | Kill to first lease | Copies | Reruns |
| --- | --- | --- | --- | --- | --- | --- |
| 72 to 94 | 10,783 | 1.67 | 5 ms | 2.04 s | 150,000 | 0 |
| 46 to 91 | 10,724 | 1.86 | 3 ms | 1.51 s | 150,000 | 0 |
| 47 to 107 | 9,185 | 1.95 | 43 ms | 2.61 s | 185,000 | 0 |

The third run misses the rate of 10,000; all other figures meet their targets. The leader needs its cores: at load averages of up
to 99, other runs fell to 7,600 per second with a p99 of 141 ms.

- **Stage starts limit the rate.** With 70 ms, the slots could finish 14,300 tasks per second, but each worker first needs the stage's location
  table of over 300 KB. The median barrier takes 133 to 226 ms.
- **A queued task hides part of the leader's delay.** From a completion to the worker's next lease, the p99 is 52 to 88 ms.
- **Copy commands share messages with leases** above 3,000 completions per second, which delays a copy by about 100 ms at most.
  They do not wait while a worker drains.
- **A failover takes longer with more copies**: up to 3.2 s with 2 million, on an idle 8-core VM. For a completed stage, a worker reports only
  the index and digest of each partition.
