# Worker health

## Problem

On 800 machines, three or four had broken links to a changing 5% to 20% of their peers. Workers logged 4,611 timeouts and 9,054 stalled
links, and the leader quarantined two workers. A link that a forwarder had replaced was never reported, and the leader looked at one
pair at a time. A worker without a JIT compiler, or without the store, slowed a job several times over, and nothing named it.
[Architecture](../docs/reference/failure-modes.md#quarantines) has the resulting rules.

## Choices

| Choice | Reason |
| --- | --- |
| Speed comes from a fixed loop, not from task times (reasoned, not compared) | Skewed keys and a replacement's cold code also make tasks several times slower. |
| A suspect is compared with probes of others at the same time | On a loaded host, an idle worker's old value would make every busy one look slow. |
| A link counts only if its peer was running: it answered a forwarder, or reported to the leader | Otherwise a pause or a burst would quarantine healthy readers. |
| A link is reported at the peer timeout, not when it is bypassed | First packets on the test fleet can be seconds late. |
| A drained worker keeps its data; only one that no route reaches loses it | A wrong verdict then costs one worker's slots for a while, and no rebuild. |
| A worker without the store keeps other tasks | Store throttling makes many workers report outages, and draining them would add load. |
| One `SlowPeerDetector` per worker, in which silent peers hardly raise the mean | With the fetch's own mean, many broken links hid each other. |
| One hedge per 50 ms, and three more for each that won | 120 broken links took 12 s at the old limit of 10 per second. Hedges that lose do not raise the rate. |
| `DelayedAcks` is deleted | It saved up to a quarter of the segments, but no measurable time ([scale.md](scale.md)). |

## One slow worker (measured)

HashChain with `rows=280000 rounds=5000 stages=16` on seven one-core workers, and with an eighth that is slow. The throttled one is stopped for
90 ms of every 100 ms. Runs alternate on one cluster per row. The 32-core host had a load average of 60 to 115. Wall seconds; every job
completed, and the outputs were not compared.

| Build | Seven workers | With `-Xint` | With throttling |
| --- | --- | --- | --- |
| 9a20082, one run | 11.5 | 19.9 | 18.8 |
| First version | 11.5, 12.5, 11.1 | 11.7, 11.8, 11.6; named before the job | 18.8, 19.2, 17.6; named after 14 s, 17 s or never |
| Final | 12.7, 12.0, 11.7 | not repeated | 12.1, 12.2, 11.8; named after 3 s |

The first version divided the process's CPU time by its slot time. Two causes of its failure were suspected, and fixed together: compiler
threads on other cores add to that time, and a throttled worker that is still loading the job has no slot time at all. The estimate now uses
the tasks' threads, a worker probes once after its start, and a straggler triggers a probe.

## Gain of this step alone (simulated)

Ten stages of HashChain from its report on 100 machines, `--network overlay --cores 1 --time-scale 13.1`, and `crash` with seed 7411. One run
each, before the straggler's probe was added. The old behaviour is emulated by a patch that drops the reports, and delays a stalled link by
4 s, the value that was fitted to the real fleet. Wall seconds:

| Faulty machines | Mechanism | 800, no trace | 800, `crash` | 100, no trace | 100, `crash` |
| --- | --- | --- | --- | --- | --- |
| None | | 165 | 214 | 122 | 131 |
| 4 with stalled links | neither | 206 | 280 | | |
| | rerouting after 0.5 s | 163 | 220 | | |
| | quarantine | 171 | 240 | | |
| | **both** | **167** | **213** | | |
| 1 slow | none | 327 | 673 | 199 | 208 |
| | **quarantine** | **169** | **215** | **123** | **134** |

Rerouting gives nearly all of the gain for links, and the quarantine adds nothing beyond the noise. The simulator flatters rerouting:
its forwarders cost no CPU time and never fail. Each machine with stalled links was quarantined three or four times, because a
quarantine ends without a test. Under `checkpoint-all` on 100 workers, one without the store changed nothing (1,654 s, with and without its reports),
because the store's cap set the time.

## Not covered

- None of this has run on separate machines. With `--peer-timeout 10s`, a verdict on links takes about 11 s.
- A lack of CPU time while a piped command runs gives stragglers but no verdict. Slow links, slow disks and splits are in [degraded-fleets.md](degraded-fleets.md), whose probes also replaced the timed end of a quarantine.
- A store that answers with a denial passes the check at registration. Such a worker is quarantined per job, by its failed tasks.
