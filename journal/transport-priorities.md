# Transport priorities and broken links

## Problem

In 0.1.0 a connection answered in order, so a rebuild's fetch could wait behind 16 chunks of copies, and nothing bounded the copies that
one holder sent. On 800 machines, two or three at a time had broken links to some peers. One such link to a partition's only holder
stalled a stage for at least 8 s, and then the leader wrote off all data of one of the two workers.

## Priorities

Requests carry an id and a priority, and responses come in any order. `TrafficLimiter` counts the pending requests of both directions.

| Priority | Requests of this worker | Responses to its peers |
| --- | --- | --- |
| Rebuilds, pieces, extracts, ranges of divided tasks | 64 per fetch | unlimited |
| Tasks | 64 per fetch; 8 when yielding | unlimited; 8 |
| Prefetches | 64 per fetch; 8 | 16; 4 |
| Copies, in chunks of 1 MiB | 16; 2 | 4; 1 |

A priority yields while a more urgent request is pending. The limits are estimates and have not been tuned on separate machines.

| Choice | Reason |
| --- | --- |
| A lower limit instead of strict priority | Copies protect nothing until they arrive, and a worker may fetch all the time. |
| A permit stops counting after 1 s | A paused peer would otherwise hold back everything else. |
| A request that has waited 0.4 s gets 64 KiB | Silence would look like a dead holder. A refusal would need a retry protocol. |
| `TCP_NOTSENT_LOWAT` of 256 KiB | Otherwise a write ends when the kernel has buffered it, and the holder never sees that its link is full. |

## Broken and slow links

| Option | Verdict |
| --- | --- |
| The leader copies the partition or moves the task | Moves a whole file for one slice. In a shuffle, every task on that reader needs that holder. |
| A small probe through a third worker | It also overtakes the large responses of a holder that is only overloaded, and would triple that traffic. |
| **Repeat the oldest request through a third worker, and take the route that answers first** | Built. The direct request has a head start of 1 s plus four mean response times, so an overloaded fleet rarely hedges. A worker starts at most 10 hedges per second, and each link doubles its delay. |

After a failed connection the next request takes a forwarder at once, and every fourth path is the direct one. A forwarder answers within
half of the reader's peer timeout, or the reader would take it for dead too. The leader quarantines only after 8 s in which no path
has answered, so two workers without a third still end that way.

The first version waited for the peer timeout on a forwarded route. `SlowHolderTest` found it: a dead holder's request went to a paused
forwarder. A route that stalls is now given up.

`BrokenLinkTest` has silent, resetting and 10 kB/s links on loopback. With hedges after 0.5 s, its cases took 0.8 to 1.5 s each, setup included.

## Fewer requests

A holder's slices already came in one response of up to 1 MiB, and a worker's concurrent fetches already shared packets. Now a slice whose
primary holder has no request yet joins one to its second holder, up to four slices. With one partition per worker and two holders each,
that asks 1 − 1/e of the holders, so 37% fewer (computed, not measured). Each reader starts at another partition, which keeps the load even.

`FetchBenchmark 25000 false` took 0.82, 0.92 and 1.10 CPU-seconds per GB in its eighth round, against 1.2 in
[an earlier measurement](shuffle-transport.md), so the bookkeeping has no visible cost. The runs were not paired.

## Not measured

The gain of priorities needs a saturated link, which one machine does not have. The simulator does not model forwarding.
