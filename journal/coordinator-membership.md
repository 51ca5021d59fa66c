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

## Open: groups that stay without a leader

The promise check found three faults that are not fixed. None lost acknowledged data or gave a wrong output.

| Seeds | Fault |
| --- | --- |
| 214, 375 | After a full disk, a member's Raft log stays failed while the member still votes. With two or three such members no leader becomes ready. |
| 290 | A joining member whose disk was full stays `joining`. |
| 312 | `coordinator recover` does not reach running coordinators while the old group has no working leader. |

The branch `raft-storage-healing` (f4e8a37) restarts failed logs and keeps a checksummed copy of Ratis's configuration file. Three
runs with full disks passed on it, but its own test `recoversWhenNoQuorumAcceptsTheLeadersLog` fails in one of two cases, so it is
not merged.
