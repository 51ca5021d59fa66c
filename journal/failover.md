# The scheduling gap after the loss of a leader

## Problem

The worst night kills the leader together with half of the workers. A time-scaled job lasts about 20 s, and a failover with dead
workers took 5 s of that. At 1,000 workers it took 3 to 4.5 s, against a limit of 5 s.

## Where the time went

Measured with `spotline demo --scale small --workers 6`, one `kill_leader` and, in half of the runs, three revocations 0.1 s later.
Times come from the process logs and count from the first worker's loss of the leader. The versions (`57a81ad` and `24cc523`) ran
alternately on 14 cores of a machine with a load average of 28 to 70 from other work.

| Phase | Before | After | Change that acts on it |
| --- | --- | --- | --- |
| Until an election starts | not logged; included below | 0.02 to 0.05 s | Followers watch the leader's process. |
| Until the scheduler starts, from time 0 | 0.91 to 1.60 s | 0.15 to 0.28 s | The same, and open connections between followers. |
| From there to the last registration | 0.14 to 0.26 s | 0.03 s | Invitations over standby connections. |
| From there to the first pass, with dead workers | 3.6 to 3.7 s | 0.01 to 0.02 s | Followers see workers exit. |
| **Gap, leader alone** | 1.12, 1.32, 1.37 s | 0.18, 0.23, 0.31 s | |
| **Gap, with half of the workers** | 4.75, 5.33, 5.44 s | 0.23, 0.25, 0.30 s | |
| Gap after SIGSTOP of the leader, load average 69 to 89 | 3.22, 3.23, 3.26 s | 1.25, 1.89, 2.40 s | An invitation replaces the worker's timeout. |

No partition was rebuilt in the runs without revocations. The changes were not switched off one at a time; the phases separate
their gains, except for the connections between followers.

With `spotline load-test --stages 5 --tasks 9000 --kill-leader-at 3` (1,000 protocol-level workers, load average 56 to 101), the time
from SIGKILL to the first lease went from 2.98, 4.21 and 4.50 s to 1.22, 1.29 and 1.50 s, with no lease of an inherited result. In
one run the scheduler started 0.26 s after the kill; the rest is 1,000 registrations in code that the follower has not yet compiled.

The promise check passed 27 runs with these changes: 13 with the seeds' own faults, 8 with only coordinator kills, and 6 with only
pauses and partitions. Those 6 had 42 tenures and no early election, at a load average above 30.

### The early election alone

Two groups of three coordinators at `575ebc8`, one without `LeaderWatcher`, each lost its leader to SIGKILL 15 times, alternately. The
time ends when another member's `GET /health` says `leader`. Measured at a load average of 71 to 78 on 32 cores.

| Variant | Least | Median | Most |
| --- | --- | --- | --- |
| With `EarlyElection` | 0.27 s | 0.45 s | 0.90 s |
| Without | 1.03 s | 1.13 s | 1.71 s |

It stays: it saves 0.7 s, and a failover of 1,000 workers has taken up to 4.7 s of the 5 s allowed. It needs a refused connection, so
it gains nothing when the leader's whole machine vanishes.

## Options

| Question | Built | Not built, and why |
| --- | --- | --- |
| Is the leader dead? | A connection to it ends, and the next is refused. | A shorter election timeout: 300 ms once gave 13 terms under load ([launcher](launcher.md)). The closed connection alone: timeouts close it too. A refusal alone: a firewall rule would depose every leader. |
| Who stands? | Each follower reads the others' last log entries from the refusal of a pre-vote. The longest log, then the highest id, stands at once. | All at once: a certain split vote. By rank with a delay: a first candidate with a shorter log raises the term, after which Ratis refuses a forced election. |
| Whom to wait for? | A replicated list of worker ids. | A count: it let finished tasks run again in four ways ([bugs](bugs.md)). The follower's own connections: a coordinator that has just started lacks some. |
| Is a worker dead? | Its standby connection ended without a TLS `close_notify`. | Any close: workers leave a paused follower, which would take them all for dead. A long standby timeout instead: it delays the reconnection after a partition. Probing the workers' ports: it saves no handshakes. |
| Finding the leader | It invites the workers. | Polling: up to 200 ms, and a TLS handshake per poll. |

## What remains

- About 0.15 s of the loaded runs is the start of the tenure: nine store requests and one commit in sequence, on a cold S3 client.
  Up to four of the requests could overlap or be skipped. That is an estimated 60 ms under this load, and was not built.
- A leader that stops silently costs the election timeout, and more under load. Ratis checks its timer only when a random period ends.
- Workers that stop silently together with the leader cost the worker timeout.
- The simulator still assumes 1 s for the election and the whole wait for dead workers, so it is pessimistic for scaled jobs.

# A failover with millions of copies

## Problem

`spotline load-test --policy adaptive --task-time 70ms --kill-leader-at 30` took 6.2 to 7.0 s to the first lease on an 8-core VM,
against 2.2 to 3.3 s with `lineage`. All figures below are measured on 8 pinned cores of a 32-core VM with other load, where the same
code took 7.9 to 10.3 s.

A CPU profile confirmed that the inventories were the cause, but through cache misses rather than bytes. Of a 10.5 s gap, the scheduler
thread spent 5.1 s adopting over 2 million copies, half of that in the lookup of the partition, 0.8 s replaying records, and 0.7 s
propagating lineage. The network threads parsed for 1.5 s, and the collector used 4.4 CPU-seconds.

## Options

One run each, with the profiler attached and 33 to 36 stages. The load average varied from 8 to 43, so small differences mean nothing.
The changes within a row were not switched off one at a time; the profiles below separate them.

| Version | Completions per second | Leader cores | p99 | Gap | Reruns |
| --- | --- | --- | --- | --- | --- |
| Before | 8,850 | 2.88 | 119 ms | 10.45 s | 0 |
| A: all fields of `PartitionInfo` as nine arrays per stage, adopted worker by worker; tables serialized once | 8,742 | 2.75 | 124 ms | 7.21 s | 0 |
| A, with huge pages and a tenuring threshold of 1 | 9,085 | 2.83 | 101 ms | 7.64 s | **113** |
| B: instead of the nine arrays, two for the completed stages that the invitation lists, adopted stage by stage; `HeldPartitions`; `CopyBatcher` | 9,584 | 2.27 | 67 ms | 2.92 s, after a checkpoint had deleted 18 stages | 0 |
| C: B, with `MessagePacer` and a rate limit on deletions | 10,433 | 2.18 | 31 ms | 4.28 s | 0 |

| Change | Effect in the profiles and GC logs |
| --- | --- |
| Nine arrays (not committed) | Adoption 5.1 s to 3.2 s. Parsing stayed at 1.5 s, and the workers' encoding rose from 2.5 s to 5.2 s. |
| Two arrays | Parsing is negligible. The 1,000 workers' encoding takes 3.2 s on three threads, which a real fleet does in parallel. |
| Stage by stage, and a list per worker | Adoption with its lineage propagation 5.8 s to 1.5 s. The sequential read of the digests came later, and was not measured alone. |
| Tables serialized once | Encoding fell from 29% to 7% of the network threads' time. The first figure is from a new leader. |
| The two JVM flags | Young pauses 45 to 125 ms before, 21 to 70 ms after, and 9 to 22 ms in version B. No gain in the gap. |
| `CopyBatcher` | The network threads' CPU time fell from 1.6 to about 1.2 cores. |
| `MessagePacer` | Not established: the p99 fell from B to C, but not in the `lineage` runs below. Only 500 MB/s was tried. |
| Rate limit on deletions | In B, one pass deleted copies for 3.4 s, 2.5 s of it in a first `HeldPartitions` that hashed each removal. No later run saved a checkpoint, so only a unit test covers the limit. |

## Result

`e5b9238` and `9b35f6d` alternately, with 45 stages and no profiler, at a load average of 15 to 41. No run had a rerun or a checkpoint.

| Version | Completions per second | Leader cores | p99 in ms | Gap in s |
| --- | --- | --- | --- | --- |
| Before | 9,184, 9,242, 9,176 | 2.80, 2.73, 2.81 | 106, 113, 115 | 10.29, 7.88, 10.09 |
| After | 9,432, 9,421, 9,467 | 2.35, 2.35, 2.28 | 88, 94, 84 | 4.06, 4.73, 4.72 |

Five more runs followed, in this order:

| Version and policy | Load average | Completions per second | Leader cores | p99 | Gap |
| --- | --- | --- | --- | --- | --- |
| Before, `lineage` | 35 to 15 | 9,487 | 2.31 | 73 ms | 4.90 s |
| After, `lineage` | 15 to 10 | 9,509 | 2.16 | 75 ms | 3.50 s |
| Before, `adaptive` | 10 to 11 | 9,120 | 2.79 | 101 ms | 12.80 s |
| After, `adaptive` | 11 to 76 | 8,765 | 2.19 | 93 ms | 4.19 s |
| After, `adaptive` | 76 to 121 | 8,080 | 1.87 | 130 ms | 4.58 s |

On the 8-core VM, an earlier version had given 9,862 to 10,979 per second and a p99 of 16 to 82 ms. The new one meets every
target there (docs/reference/scale.md), so the misses above came from the loaded machine.

Version C's rate and p99 did not recur, although the code that runs between failovers is the same. A possible cause is that under more
load the workers' three threads parse tables more slowly than the pacer sends them. That was not verified.

## Failures and wrong guesses

- **A lossless array format would be enough.** It moved the cost to code that neither end had compiled yet.
- **Huge pages would hide the cache misses.** Adoption took 3.3 s with them and 3.2 s without.
- **113 finished tasks ran again in one run of A.** The leader wrote off 46 live workers. The load generator's threads were encoding
  registrations for over 3 s, which is the worker timeout, so those connections probably sent no heartbeat in time. A real worker
  creates one registration, and not on the thread of its heartbeats.

## Not built

- Adopting older stages after the first lease would save about 1.3 s. Every reader of a partition's holders would have to allow for it.
- A follower could keep a replayed scheduler, which would save 0.5 s of CPU time and some compilation.
- Digests are 200 KB of a location table. Without them, or with tables relayed between workers, a stage would start sooner.
- `MessageCodec` copies each message through a byte array, which is over 300 MB of garbage per stage.

## Steps and times

Workers and coordinators keep a connection to every coordinator, so a failover needs no new handshake with a worker.

1. If the connection to the leader ends and a new one is refused, the follower with the longest log starts an election at once.
   A leader that is paused, cut off or without power is replaced after the election timeout.
2. The new leader compares its state with the decision log, and writes its epoch there.
3. It invites the workers, which report their partitions and running tasks. Tasks have kept running meanwhile.
4. It schedules once each worker of the previous leader has registered, exited or timed out. It waits 1.25 worker timeouts for a
   worker that it has never seen, and longer while registrations keep arriving. If the previous leader had just lost several
   workers, a tenth of that time without a registration ends the wait. A job fails or is cancelled only after this wait, so that its
   report has those workers' compute time.

Measured three times each, on a 32-core machine with a load average of 28 to 101 from other work:

| Event | Until scheduling resumes | Method |
| --- | --- | --- |
| SIGKILL of the leader | 0.18 to 0.31 s | Process logs of `spotline demo --scale small --workers 6`, from the workers' loss of the leader |
| The same, with half of the workers | 0.23 to 0.30 s | The same |
| SIGSTOP of the leader | 1.2 to 2.4 s | The same, from the signal |
| SIGKILL of the leader of 1,000 protocol-level workers | 1.2 to 1.5 s | `spotline load-test --stages 5 --tasks 9000 --kill-leader-at 3` |

Later in a larger job the workers have more partitions to report, and a failover takes [up to 4.7 s](../docs/reference/scale.md#the-leader-measured).
