# What traffic costs on one-core machines, and fewer packets

## Problem

Under `crash` on 400 one-core machines, sending, steal and other CPU time took 108 s per worker for 1.24 GB, against 40 s for 0.46 GB without faults. Bytes and packets had both risen
2.7 times, so the totals could not tell which of them costs. All figures are measured unless stated.

## Where it goes

The question for a cluster of 8 was what the tunnel takes from a busy core per packet and per byte, and whether socket options change that. Each machine sent requests with responses of 40 bytes on 21 connections,
without TLS, while a spinning process added up its own pauses. That includes steal. Medians of the machines, for both ends:

| Request | Packets | Lost ms |
| --- | --- | --- |
| 200 bytes, one at a time; 20 at a time | 3.0 | 1.08; 0.81 |
| 25 kB | 3.0 | 0.79 |
| 55 kB | 3.2 | 1.02 |
| 200 kB, one at a time; 20 at a time | 7.7 | 3.79; 2.73 |
| 300 kB | 10.3 | 4.11 |

**A packet costs 0.3 to 0.4 ms, almost whatever its size,** so bulk data costs 13 s per GB. An idle core loses 3.5%, which is 16 s of a night. A regression over 37,000 intervals of 3 s of a `crash` night
on 400 machines (c0b59a52) agrees: 0.79 ms per received packet, of which 0.28 are the worker's own threads, and nothing per byte beside that.

One of those machines recorded its TCP headers for 270 s. Both directions:

| Traffic | Count | Packets | Of those, pure ACKs |
| --- | --- | --- | --- |
| Exchanges above 240 kB, with 1,152 MB | 2,087 | 40,400 | 15,000 |
| Smaller reads and shards, with 255 MB | 3,099 | 17,100 | 7,000 |
| Opening and closing connections | 788 | 6,800 | 1,900 |
| Polls of broadcast relays and of the jar | 708 | 2,200 | 800 |
| Coordinators; computed from the interval, 4,900 of them are heartbeats | | 8,400 | 3,300 |

The trace showed waste that loopback hides. A connection carries 2 MB in its life, so its receive window stayed near 150 kB, was often zero, and kept segments at 30 to 45 kB. Netty wrote a shard of 73 kB
as 16, 33 and 24 kB, because its limit for a gathering write shrinks after small writes. And every segment after an idle period was acknowledged.

A simulated night (seed 101) opens 249,000 connections: 149,000 for shards, 26,000 for reads from relays, and 74,000 for pieces, copies, broadcasts, decodings and small direct shuffles. It has 1.47 million requests, 63% of them for sending shards.

## Changes

Packets per request, on a new connection and then on one that was idle for 350 ms. 20 TLS connections in one JVM, through a tunnel with an MTU of 60,000 and 1 ms each way; one run each.

| Change | Shard of 75 kB | 200 kB | 450 kB | Read of 5 kB | 375 kB |
| --- | --- | --- | --- | --- | --- |
| Before | 16.0, 5.6 | 22.1, 7.8 | 29.9, 13.7 | 10.2, 3.0 | 24.4, 14.6 |
| One buffer and one write per message | 14.0, 5.3 | 21.0, 7.8 | 28.7, 13.7 | 10.6, 3.0 | 25.0, 15.0 |
| A receive buffer of 1 MiB | 15.0, 5.7 | 18.5, 7.4 | 30.2, 14.8 | 10.0, 3.0 | 19.9, 15.0 |
| Delayed ACKs, from the SYN on | 15.0, 5.6 | 19.3, 7.9 | 26.6, 14.5 | 7.1, 3.0 | 22.7, 12.0 |
| **All three** | 11.7, 5.2 | 13.0, 7.9 | 19.0, 13.5 | 7.4, 3.0 | 16.3, 10.1 |

They help little alone, which may be why [earlier trials](scale.md#delayed-acknowledgements) of the last two, on loopback and on ten machines with old connections, found no gain.

| Change | Gain by itself |
| --- | --- |
| **Requests for shards share a 32nd of the heap instead of 16 MiB.** With 66 relays they had been cut at 254 kB. | `ShardBenchmark 66 9000000` through that tunnel, three runs side by side, last round of 6 files: 15.4 to 15.6 packets per shard before, 14.2 to 14.8 with the options above, 11.0 to 12.0 with this too. CPU ms in the JVM: 2.6 to 3.0, 2.1 to 2.5, 1.8 to 2.1. |
| **A worker's connections to followers are idle:** a quarter of the heartbeats and timer ticks, and four times the timeout | 9 instead of 18 packets per second (computed) |
| **News of peers waits for the next heartbeat,** unless the worker fetches or receives a copy. So do three periodic reports. | 422,000 of the leader's 673,000 messages in a night need no packet and no ACK (simulated). |
| A connection between workers ends with a reset | One packet instead of three |

Together, on `run_local_fleet.py` with 36 workers, an MTU of 60,000 and `adaptive-grid` under `crash`, for three of its machines. One run each, with equal digests. The second was on a busier host,
and met 57 revocations instead of 40, so the wall times (301 s and 318 s) do not compare.

| | Between workers | Per MB | With coordinators |
| --- | --- | --- | --- |
| c0b59a52 | 48,300 packets for 642 MB | 75 | 28,100 |
| With these changes alone | 44,800 for 763 MB | 59 | 19,900 |

A fifth fewer packets would be 5 to 11 s per worker on 400 machines (computed from the two prices above). A night without faults gains too, so the bill gains less.

**What they cost.** If workers vanish silently together with the leader, the new leader counts their timeout from about its takeover, and no longer from their last heartbeat: up to the time of an election more.
The registration grace still bounds that. A follower counts only responsive workers, since it would otherwise offer to take over for workers that nobody reaches. A worker that only sends shards or decodes
learns of a silent loss up to 0.5 s later. The simulator delivers all messages at once.

## Designs that lost

| Design | Result |
| --- | --- |
| **Resumed TLS sessions,** with one ticket key for the cluster | 3.9 to 6.5 ms per connection in both ends' threads instead of 4.7 to 7.3, in two runs side by side; that is about 0.5 s per worker and night. Not worth a second secret. A profile is flat: BoringSSL's handshake is a sixth of it. |
| No compression of certificates; no delegated tasks; no tickets | 4%; 3%; the JVM aborts. |
| **Coalesced reads:** a pause of 3 or 15 ms within a large message | On the 8 machines, three passes of 300 kB: 9.9 packets and 3.7 or 3.8 ms, against 10.0 and 4.1. The passes of one variant differ by more. Linux acknowledges each read of two segments anyway. |
| `SO_RCVLOWAT` of the rest of the message | 11.1 packets and 4.2 ms: it forces ACKs. |
| CUBIC or Reno instead of BBR | 3.7 and 3.6 ms against 4.1, but 4.3 against 2.7 for CUBIC in the first experiment. It would override the operator, and is worse on lossy links. |
| Netty without leak detection, with its pooled allocator, or without its recycler | Within 1% of a worker's CPU time. Each ran side by side with the default: HashChain with 100 stages on six workers, where equal runs differ by 2.5%. |
| Netty and protobuf without C2; Netty compiled ten times sooner | The network threads' time and the compilers' trade one to one. |

Computed, and not built:

| Design | Gain per worker and night |
| --- | --- |
| One connection per pair | A quarter of the connections are the reverse of another (simulated): 1.5 s |
| Small direct reads through a grid neighbor | 0.25 s, since each request then costs twice |
| Relays that write shards without a copy on the heap; decoding without a thread and a file per shard | 0.6 s; 0.2 s |
| Long polls of broadcast relays | 0.4 s |
| Deleting shards only as new ones arrive, so that their pages stay mapped by the host | 1 to 2 s, and nothing on a machine without a balloon |

**Wrong guesses.** That handshakes were the largest part: 700 connections at about 11 ms are 8 s. And that the fleet waits after a burst because decoding is slow. Slots were idle for 16 s, but the decoding threads
used 8% of a survivor's core, and only a third of the copied bytes were the decodings that tasks waited for. A relay cannot hold back shards that are pushed to it, so that order is the leader's to keep.

## What stands in the way

Of the 108 s, about 16 s are the idle machine's, 17 s are bulk data in the tunnel, and 23 s are the worker's network threads, whose profile has no method above an eighth. The rest is small packets, the tunnels' own
connections, which open again after 30 s without traffic, and the first touch of pages. A request of 200 kB now takes 8 packets where TCP needs 7. So no further change to the transport that was tried or computed
is worth more than 2 s, and what remains follows the number of bytes, shards and peers that the protection asks for: about 25 s per GB, 1.5 ms per request and 11 ms per connection.
