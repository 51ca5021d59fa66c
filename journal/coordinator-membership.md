# Coordinator membership

## Problem

Ratis formats a missing storage directory and lets that member vote under its old id. Two wiped members then elect a leader and lose
every acknowledged write. One command line must serve for the first start, a restart and a replacement, so a process with an empty
disk has to find out by itself which of these it is. A disk restored from a backup is worse: it looks valid.

## First start

| Option | Assessment |
| --- | --- |
| A bootstrap flag | Not built. A service definition that keeps the flag recreates the trap. |
| Ask the peers whether a group exists | Not built. Two wiped members cannot tell a dead third from one that has never started. |
| One founder wins a conditional PUT, and the others join it | Not built. The group would acknowledge with one disk for a while, and the joins are serial. |
| **One conditional PUT per initial member id** | Built. Only one disk ever holds an initial id, which is Raft's own assumption, and the members start in parallel. |

A member that loses the claim has the leader remove the id at its address, starts under a new id with no peers, and adds itself.
The identity file is written after the Raft storage, so a crash in between gives an empty disk, never an id without its log.

## Outdated disks

Rejoining under a new id at every restart would be safe, but it shrinks a group of three to two for seconds at each restart. Instead
a restarted member compares its log with the leader's record of it, and a new leader compares its state with the decision log
(decision-log.md).

The first version discarded a disk only if the leader had seen a higher commit index from it. In one test run such a member was not
replaced within 60 s; the cause was not isolated. Ratis prefers not to resend entries below a follower's match index, which can be above
the commit index that the follower last reported. A restarted member is now confirmed only once it has the leader's commit index, and
is discarded after 10 s without progress. That rule also caught a former leader whose committed entries the group had overwritten.
The general rule under [Self-repair](#self-repair) has since replaced it.

## Failures on the way

- The Ratis client throws gRPC's unchecked `StatusRuntimeException` for an unreachable peer. It stopped a healthy coordinator whenever
  that checked its membership while another member was down.
- Setting the size of the gRPC worker groups made every close of a client or server take 2 s. The default shared group does not.
- With a minimum appender wait of 0, a leader's call id for a dead follower passed 11,000 within a second. The default of 1 ms is kept.

## Measurements

Measured on three processes with a directory store, on a 32-core machine with a load average of 30 to 55 from other work. Election
timeout 0.5 s; time from the signal to the first successful read through the log.

| Event | Seconds |
| --- | --- |
| Cold start until all three vote | 2.85 |
| SIGSTOP of the leader | 0.99, 1.00, 1.18, 1.37; the resumed process refused its first read each time |
| SIGKILL of the leader | 0.95, 1.09, 1.18, 1.72 |
| Replacement with an empty disk, from process start until it votes | 2.70, 3.60, 3.71, 3.76 |

A later change has a replacement add itself at once instead of at the next check, and trains the ahead-of-time cache on a
replacement. Together (they were not measured apart), on four cores of a loaded machine, in two alternating series of five
replacements, process start to first vote went from 2.42 to 2.81 s to 1.74 to 2.57 s. Turning off the replay of training profiles or
the optimizing compiler did not shorten it.

Until the replacement votes, a group of three cannot survive a second loss.

## Self-repair

The promise check found seven ways in which a member or the whole group stayed stuck (bugs 4 to 6, 12 to 14 and 17 of
promise-check.md). None lost acknowledged data. The first three got a rule each, and the next runs found four more. Reading Ratis 3.3.1
showed that the list would not end:

| Behavior of Ratis | Effect |
| --- | --- |
| After one failed write the log fails all later ones, but the server keeps voting and replying. | Bugs 12 and 13. |
| `AtomicFileOutputStream` renames after a failed write. | A full disk empties `raft-meta` and `raft-meta.conf`. |
| A follower never truncates a committed entry, and a leader never resends an acknowledged one. | Outdated disks diverge permanently. |
| A joining member has no election timer, so it keeps its leader's id forever. | It never looked for a new group epoch. This has the symptom and the faults of bug 17, whose history was not kept. |
| The staging timeout is checked only when the joining member replies, or after a second without events. | Under load, a member that died while joining blocked every replacement: 60 s in the regression test, until its timeout. |
| A candidate that knows of commits ignores the vote of an empty log. | Two `follower`s elected no leader. |
| A candidate that cannot store its term ends its election thread. Closing waits forever if applying an entry fails meanwhile. | Read, not reproduced. |

Bug 14 needed the first term of a group: members checked themselves against the leader only in later terms.

| Option | Assessment |
| --- | --- |
| A rule per cause (f4e8a37) | Not merged: five counters and flags, and blind to a member that hears no leader. Its log failure hook, configuration copy and tests are kept. Its failing test was right: the guess about the empty log's vote was confirmed in the source. |
| **One symptom: no newly applied entry** | Built. It tests the disk, the network, the leader and the state machine at once. An idle leader commits an empty fragment per second, which earlier builds also apply as nothing. Replayed entries do not count, or each restart would look like progress. |
| A member that discarded its disk recovers the group after 15 s (07b1746) | Removed. One isolated member could fence a working group, and a kill lost the timer. Storage is now kept until its removal has committed. |
| Learn the peers' health over Raft | Not built. A member whose server cannot start would look dead, and then nobody sees a quorum. |
| Learn it from markers in the store | Not built. Markers need freshness, and a fully partitioned group would recover again and again. |
| **Learn it from `GET /health`** | Built. One healthy peer vetoes a recovery, so a partial partition causes only restarts. |
| End a stuck staging by stepping down | Not built. It costs a failover. |
| **End it by pausing commits for 1.5 s** | Built. It depends on Ratis's event loop; `admitsMemberUnderLoadAfterItsPredecessorDiedWhileJoining` fails if that changes. The empty entries had made the fault likely in idle groups too, which a test's log showed. |

Recovery is safe at any time, because every acknowledgement is in the decision log. A needless one costs a failover, and the partitions
of workers whose digests were not yet logged. It is needless when a quorum's disks stay full, or take no write, for over 23 s.
A member that kept its disk now also recovers a group whose majority lost theirs. Empty disks alone follow [further conditions](#all-disks-lost).

The first version retried a failing start five times a second and replaced the member after 18 s. A corrupt segment in the middle of a
log then wrote 300 KB of stack traces. Such a member is now replaced at once.

The timeouts (3, 5, 15 and 20 s) were chosen to exceed a failover on a loaded machine, and were not tuned.

Measured with `bin/check-promises run`, 40 s of faults per run, on a shared machine with a load average of up to 80:

| Build | Seeds and faults | Failed |
| --- | --- | --- |
| Before | 100 to 107 with store kills, empty disks, recoveries and partitions; 701 to 712 as below | 0 of 20 |
| First version | 89, 100, 176, 184, 214, 290, 312, 375 | 1 of 8: an unrelated leak of checkpoint objects (bugs.md) |
| fc9f1c2 | 501 to 530: full, outdated, empty and corrupt disks, coordinator kills | 0 of 30 |
| 7dbc24b | 601 to 616: full, outdated and empty disks, recoveries, partitions, protocol steps | 0 of 16 |
| 0f6e1e4 | The eight seeds above, 247, 303 and 357; 701 to 720: the four disk faults and protocol steps | 0 of 31 |

The earlier build passed too, so these runs show no regression rather than a fix. They exercised the restart of a failed log (10 times)
and the replacement after a useless restart (9 times), but never the automatic recovery or the pause of commits. The evidence for the
fixes is the tests: all seven of `MemberRepairTest` and four of the seven of `RaftStorageFaultTest` fail on the earlier build. The exit
after a close that hangs has no test, and the wait for free space is covered only by these runs.

## All disks lost

Up to 0.4.0, three empty coordinators waited for `recover`, so they could not run on spot machines. A single one fenced its group at once, also in a copy of the
store, and two single coordinators with one address and store would have fenced each other without end.

A fence never loses an acknowledgement, so the conditions only prevent harm to a cluster that works: one in another network with the same addresses, or the original of a copy.

| Question | Choice | Rejected |
| --- | --- | --- |
| Are all members empty? | Each reports in `/health` the id of the group that it would recover. That also proves the same store and addresses. | A majority: the third may be cut off with the only disk, and its self-repair covers that case. |
| Is this the original store? | The descriptor has the URI. For a descriptor from before 0.5.0, the URI in the lease counts. | Rewriting descriptors, which are the cluster's identity. |
| Has the lease expired? | The observer reads the same content for 40 election timeouts. A failed read restarts that time, and a gap counts for at most 5 s. | An expiry time, or the object's age: after an outage of the store, every lease would look expired. |
| Who may fence after a fence? | A disk remembers its last group epoch. If the next epoch's initial member id at its address went to another disk, it is *superseded*: it joins if a leader admits it, but never fences, and does not count for a peer's self-repair. | The lease alone: the fenced group discards its storage and is then empty too, so each pause would swap the groups. A flag in memory would end with the process. |

A claim starts with a random id of its disk. Without that, a coordinator that died between its claim and its identity file would take itself for superseded.
Release 0.6.0 removed both again: see [bugs/outdated-disks-never-recover.md](bugs/outdated-disks-never-recover.md).
Self-repair now also needs an expired lease. Its 20 s pass at the same time as the existing timer's.

The price is one PUT every 5 s, about $0.09 per day on S3, and 20 s for a single coordinator that lost its disk, which recovered at once before.

## The steps of self-repair

An idle leader commits an empty Raft entry about once a second. A member that has applied no new entry for 3 s is unhealthy, whatever the cause,
and says so in `GET /health`. While it reaches a majority of the coordinators on their REST ports, and its disk is not full, it takes
these steps. They lose nothing that was acknowledged.

| Unhealthy for | Condition | Step |
| --- | --- | --- |
| 5 s | | It restarts its Raft server. |
| 15 s | A healthy leader replies. | It has the leader remove its id, discards its storage and joins under a new id. |
| 20 s | No reachable member was healthy in that time, and the lease has expired. | It runs the [recovery](../docs/operations/coordinators.md#recovery). Concurrent recoveries create one group epoch. |

The times scale with the election timeout. Steps that do not help are repeated, at intervals that double up to 40 s, and up to 160 s
for a recovery. A member is replaced at once if its storage cannot be opened, lacks acknowledged entries or contradicts the leader's
state. If a Raft server does not stop within 30 s, the coordinator exits, and its service manager must restart it.
