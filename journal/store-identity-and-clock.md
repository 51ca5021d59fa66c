# Stores and clocks that a coordinator cannot trust

These options were compared by reasoning; only the chosen ones were built.

## An unmounted store

The bare mount point accepted a log entry. After the remount the log had a gap, at which a recovery's search stopped.

| Option | Verdict |
| --- | --- |
| A new identity object | Stores of 0.1.0 lack it, and creating it on demand would also create it in a mount point. |
| Require the previous log entry | Protects neither jars nor reads, and an earlier stray entry satisfies it. |
| **The group's descriptor** | Chosen. Every store has it, and it holds a random id. Checked around each request to a directory; on S3 before each conditional PUT and by the probe. |

Wrong first version: it compared the descriptor's bytes, which include the format version of the release that wrote it. A worker
does not know the descriptor, and checks for its job's jar around a checkpoint upload instead.

## A leader without the store

Stepping down unconditionally would rotate the leadership throughout a real outage, and a new leader cannot report jobs until it has
read the log. So the leader asks its followers to write to the store, and transfers only after four successes in a row.

One transfer per minute was too few: a transfer can end with the same member's election, and it then led for a minute without the store.
The member cannot tell that from a transfer that took effect, because a tenure without the store leaves no record. The interval now
starts at 1 s and doubles up to a minute.

## Clock skew

| Option | Verdict |
| --- | --- |
| Resume from the last record's time | Omits failovers and outages from the wall time. |
| The median of the members' clocks | Wrong if the skewed member was the one that accepted the job. |
| **Followers extrapolate the time in each Raft entry** | Chosen. Exact to the replication delay. A stored offset covers a restart of the whole group. |

At first, a follower took the first entry of each tenure as current. A restarted member whose first entries were 9 s old, because their
leader had been paused, then led with a clock that was 9 s behind (seed 11505 of the promise checker).

| Option | Verdict |
| --- | --- |
| Never move back | A member whose system clock is ahead would add its skew to every job once it leads. |
| Ask the leader for its time, and bound it by the round trip | Exact, but needs a request and a field in the API for a rare case. |
| **Move back only to two entries that arrive as far apart as they were created**, at least 1 s and within 0.1 s | Chosen. Late entries arrive in a batch, or alone. The cost is 1 to 2 s after a start or a reset in which a clock that is ahead is not yet corrected. |

A leader without unfinished jobs returns to its system clock, so that an error does not persist. A system clock that is stepped
forward while the whole group is down cannot be told from a longer outage.

## The cluster's clock

While jobs are unfinished or retain data, a new leader continues its predecessor's clock, which every Raft entry carries. A system clock measures only the time for which its coordinator was down. A follower needs 1 to 2 s of entries to correct a clock that is ahead. If it leads before that, the store's clock corrects it to within 1 s, unless its monotonic clock shows that it is not ahead. After a reboot or a recovery, a backward step of the store's clock therefore removes downtime from wall times. Retained data expires only once the system clock or the length of the leader's tenure confirms the cluster's clock.
