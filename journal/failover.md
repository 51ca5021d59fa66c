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
