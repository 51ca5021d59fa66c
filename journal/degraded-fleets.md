# Degraded workers and split fleets

## Problem

On 200 one-core machines, twelve degraded workers made the weighted pipeline take 341.5 s instead of 287.7 s. A split between two halves made a SQL job take 127 s instead of 27 s.
By the traces and logs of those runs (measured; the figures with "about" are estimates from the tails):

| Run | Seconds | Cause |
| --- | --- | --- |
| Degraded | 38 | One range and its duplicate were on two slow disks, and got no [third attempt](bugs/stalled-attempts-get-no-third.md). Both workers sent heartbeats until their watchdogs ended them. |
| | 4 | The first stage waited for slow links and disks. |
| | about 7 | Tails behind the four workers with 5 Mbit/s, which [returned 46 times](bugs/reconnection-ends-quarantine.md). They finished 2 tasks in all. |
| | about 5 | The capacity of those four. The four with 5% packet loss finished as many tasks as healthy workers, and the slow disks 80% as many. |
| Split | 72 | From the split to the verdicts: 3 s for a timeout, 8 s for an outage, and 60 s in case the whole network was down. Meanwhile 39 healthy workers of both sides were drained. |
| | 12 | The other side returned after 30 s without a test, and was found again. |

Removing all twelve workers would cost 6.4%, of the 8% allowed. So a worker should be quarantined for what it does to tasks, not for a packet loss or a sync time.

## Design

The leader had only complaints, which an overload, a burst and one bad reader cause too. Each earlier false verdict had added a wait or an exception. Now a complaint only starts a probe, and the probe decides.

| Choice | Reason |
| --- | --- |
| Sides are the connected components of links that pass a probe in both directions | It is positive evidence: an overloaded fleet with 15% of timeouts stays connected. A worker that does not reply is not judged, so a burst or a pause is no split. |
| Eight random links per worker, not common anchors | An anchor would get 200 handshakes, or 2 s of its only core (computed). Neighbors on one ring would cut a side at every run of four others. |
| At most eight reported links without a common end are probed first | A survey costs 16 handshakes per worker. One accuser is an end of all its links, and starts nothing. |
| A third round between the two largest sides and all others | One worker in 256 has all its eight links on the other side, which would decide between 99 and 101. |
| Any received byte counts as reachable | On a slow network, a response waits behind others for seconds. |
| Without a side of a quarter of the workers, the 60 s remain | Workers on one machine still reach each other when the network is down. |
| A suspect exchanges 1 MiB with three references, which do the same among themselves; two failures in a row are a verdict | Load that affects all workers shows in the references. |
| The reply follows a write of 4 MiB without a sync | A slow disk is harmless while the page cache hides it. A blocked event loop gives no reply either. |
| A machine with 4 MiB/s on an interface is not slow | The probe gets only a share of a busy link. |
| A degraded worker's data counts as lost, unless its link can deliver it before a rebuild ends | See the first version below. |
| An outlier's failed links are probed before it is drained | On 400 machines under `crash`, five workers were drained for 3 to 7 timeouts. |
| A quarantine ends with a probe; if the references are slow too, with three | In the simulator, one probe with busy references admitted a slow link again. |

## Results

**Measured on 200 machines,** one run each, at 92f4ca30, which is the first version. The outputs had equal digests.

| Run | 0.5.0 | Now | Target |
| --- | --- | --- | --- |
| Split ÷ healthy | 127 ÷ 27 s = 4.7 | 51.4 ÷ 30.5 s = 1.7 | 2.5 |
| Twelve degraded workers | 341.5 ÷ 287.7 s = 1.19 | 282.5 s, without a healthy run; compute ÷ 200 is 254 s | 1.08 |

Exactly one half was separated, 15 s after the submission. Then 11 workers of the other half were drained for late reports, which the probe of outliers should now prevent.
Only the four slow links were quarantined, 8 to 32 s after the submission: a worker that loses the leader during its second probe has to fail another.

**Measured on 16 processes** in network namespaces, with default timeouts. Ten shuffles of 150 MB, whose work is a sleep. Links had `tbf rate 5mbit latency 1000ms` both ways, and the split was a blackhole rule.
Old and new ran side by side on a 32-core host with a load average of 40 to 210. All outputs were equal. Wall seconds:

| Fault | c0b59a52 | First version, 71a66d35 | d9aa2ce6 |
| --- | --- | --- | --- |
| None | 41.5 | | 43.9 |
| Half of the workers killed at 7 s | | | 81.6 |
| Split in halves at 7 s | 172.3, 170.5, 181.9 | 90.6 | 92.6, 89.7, 90.3 |
| Two slow links from the start | 63.7, 63.9, 65.1 | 101.2 | 55.9, 55.3, 57.9 |
| Two slow links from 7 s | 246.6, 70.6, 68.0 | 65.0 | 57.2, 54.8, 55.3 |

At d9aa2ce6, every verdict named a faulty worker. An intermediate build admitted all of the other side within 1 s of the end of a split.
The job without two workers would take about 50 s (computed), so a slow link still costs 5 to 8 s once.

**The first version was slower than the old one with slow links from the start.** It found both workers, and then drained one through its 5 Mbit/s for 45 s, while readers waited.
The old rules had counted that worker as lost, which was right by chance. `DrainDeadline`, the readers' early report and the faster retry of an undecided probe are the difference between the last two columns, and were not measured apart.

**Simulated, 200 workers,** with seeds 11 to 13, on which nothing was tuned. The faults were added by a patch.

| Job and fault | c0b59a52 | Now |
| --- | --- | --- |
| Weighted pipeline, none | 285 (seed 1) | 285, 285, 285 |
| Four links of 5 Mbit/s, and four workers that ignore the leader for 60 s | 635, 647, 581 | 295, 296, 295 |
| Five shuffles, half of the workers killed | 87 (seed 1) | 87, 86, 87 |
| The same, split | 157, 270, 321 | 91, 91, 91 |
| Weighted, 484 workers, `crash`, seeds 7001 and 7002 | 427, 448 | 429, 421; no quarantine |

The second row overstates the gain, because the old simulator reports no slow link. One tuning seed took 355 s at an intermediate build, after a late verdict: a simulated fetch continues after its holder counts as lost.
The last row includes all other changes between the two builds. The simulator does not reproduce the wait for two slow disks, so the third attempt's gain by itself is the trace's 38 s, less about 2 s (computed).

## What remains

- A split takes about 10 s to its verdict: 3 s for the first timeouts, and three rounds that each wait for a silent link. Rounds that end once the sides are certain could save about 3 s.
- A slow link takes about 7 s. One probe instead of two would save 3 s, but then one pause would cost a worker its data.
- Workers in their first 20 s are not probed, and neither are those of a fleet of two.
- Autoscaling does not replace a quarantined worker, and it is billed. That now lasts as long as its fault.
- A new leader forms its own verdicts, so a failover during a split costs those 10 s again.
- Packet loss and throttled disks ran only on the 200 machines: the test host's kernel has no `netem`.
