# One protection model

All figures are simulated unless stated: `overlay` with `--copy-cpu 30 --fetch-cpu 27 --burst-jitter-s 1000`, a cold start, and mean wall seconds.
The machine had a load of 60 to 260, and a night costs 10 to 150 CPU-seconds, so **the samples are small: 2 to 6 seeds**. Differences below about 10 s for the weighted
pipeline and 20 s for the data-bound one are noise. The engine and the simulator changed meanwhile, so compare only figures in one row or one table.

## Problem

On 400 real workers under `crash`, release 0.4.0 copied 467 GB for 91 GB of partitions, while rebuilds took 3 s. Stages with narrow readers got up to ten whole
copies. Four policy classes chose layouts, copies, checkpoints and the protection of branches separately, so none could give way to another, and three classes uploaded.

## Design

`StageCosts` prices any combination of copies, parity and a checkpoint with one formula for three hazards; docs/internals/cost-model.md has it. Three things are new.

- **Exposure comes from the graph.** A backward pass gives each stage the time in which a loss would make the job read it. That replaces a factor of 3, the rule for repairs of
  older stages, and the separate interval of checkpoints.
- **Repair is the same decision as protection.** An option costs the bytes that it still lacks.
- **Stages with narrow readers can get parity.** Workers needed no change: such a file is one long stripe, which the code already spreads over equal shards.

`StoreUploader` runs the uploads of checkpoints, cache entries, store copies and retained stages. Store copies keep a small budget of their own.

## Result

| Job, workers, night | Seeds | Before: mean, worst, copied | After |
| --- | --- | --- | --- |
| Weighted, 100, `crash` (a) | 6 | 377, 395 s, 104 GB | 366, 376 s, 87 GB |
| Weighted, 100, `calm` (a) | 2 | 304, 305 s, 54 GB | 301, 302 s, 41 GB |
| Weighted, 100, `crash` after three `calm` nights (a) | 2 | 392, 429 s, 82 GB | 397, 423 s, 74 GB |
| Weighted, 400, `crash` (b) | 4 | 412, 437 s, 401 GB | 417, 439 s, 371 GB |
| Weighted, 48 × 8, `crash`, with `--copy-bandwidth 120 --link-bandwidth 600` (b) | 4 | 363, 372 s, 353 GB | 360, 366 s, 297 GB |
| Data-bound, 100, `peak` (b) | 6 | 307, 347 s, 273 GB | 330, 371 s, 303 GB |
| The same on the later simulator (c) | 6 | 338, 383 s, 320 GB | 321, 365 s, 298 GB |
| HashChain with an ideal time of 520 s, 100, `crash` | 2 | 722, 727 s, 227 GB | **756, 776 s**, 186 GB |
| Whole fleet lost every 150 s, stages of 20 GB | 1 | never ends | 2,964 s; `checkpoint-all` takes 1,891 s |

(a) *After* has a later scheduler and a simulator with slower new JVMs. (b) Shortly before the last constants. (c) With the higher price of direct reads, below.

**The gain is 7% to 25% of the copied bytes, and little time.** The optimum is flat, as arithmetic predicts. For a stage of 20 s whose burst parity costs 1.3 s, with a burst every 200 s,
protecting every stage costs 6.5%, and every second one 6.2%. **HashChain lost 5%**, mostly in tails after a late loss, in which a worker that is slowed by traffic is split again and again
([tails](tails.md)). Why the new choices meet that more often is not known. It is not caused by checkpoints or by repairs of older stages.

Under `crash` with seeds from 1001, with the final policy on the engine of about 550161c6. The full-size night has the `datacenter` network, and its baseline is from 7c8a20b2.
The ideal time of 800 × 1 is that measured on 400 machines.

| Job | Nights | Wall time: mean, p95 | Bill: mean, p95 | Copied |
| --- | --- | --- | --- | --- |
| Weighted, 800 × 8, 30 TB, sampled; baseline 8,523 s | 4 | 2.67, 2.67 h | 0.293, 0.294 | 207 TB |
| Weighted, 800 × 1, S = 26; baseline 330 s, ideal time 251 s | 4 | 484, 522 s | 0.378, 0.407 | 817 GB |

## Each change by itself

| Change | Scenario | Without | With |
| --- | --- | --- | --- |
| Parity for narrow readers | Weighted, 100 | 399 s, 96 GB | 398 s, 84 GB |
| The grid at all (`adaptive-direct` without) | Weighted, 100 | 432 s, 91 GB | 396 s, 75 GB |
| A relay's refill priced by the stage's share of traffic, not by a constant that kept most stages direct | Weighted, 400 | 541 s | 454 s |
| Any price for that refill, together with doubled single losses and no cascade term | Data-bound | 447 s | 316 s |
| No throughput samples from copies under 1 MiB; they had made every copy look too late | Weighted, 400 | 500 s, worst 584 | 449 s, worst 460 |
| A first checkpoint although the store's speed is unknown, together with no base-only parity for narrow readers | Data-bound | 375 s | 326 s |
| No cascade term and no bursts once total losses are observed | Repeated loss, 150 s | never ends | 2,964 s |

| Weight of bursts (weighted, 100, an early build) | 0.01 | 0.25 | 0.5 | 1 | 2 |
| --- | --- | --- | --- | --- | --- |
| Mean, worst | 491, 526 | 399, 440 | 396, 402 | 398, 402 | 402, 408 |
| Copied GB | 80 | 69 | 75 | 84 | 102 |

1.3 was chosen with the data-bound pipeline and 400 workers in view. The congestion term, the minimum rate of total losses and the pause of checkpoints during output were not isolated.

## Designs that lost

| Design | Result |
| --- | --- |
| **One row of 96 columns**, so that the relay is the reader and the second copy is free | Data-bound without faults: 189 s, against 201 s for the square grid and 207 s for two copies. Under `peak`: 458, 446 and 338 s. A burst takes half of the files instead of a quarter, and survivors serve several columns. Not committed. |
| Parity instead of a checkpoint on the data-bound pipeline's stage 5, with two copies elsewhere | 392 s with 20 parity shards and 368 s with 5, against 292 s. |
| Burst parity in batches of 512 KiB per relay while a stage runs | Weighted, 400: 425 s, against 417 s with one batch. Batches now have 4 MiB. |
| Five times the price of direct reads, and a single batch only after the stage (0f8638f9) | Weighted, 100: 375 s against 366 s. HashChain: 772 s against 756 s. |
| A price for link time beside the CPU time | It counted congestion twice, and after a burst a copy seemed to cost 25 s instead of 1 s. |

## Open

- **The data-bound pipeline misses 220 s.** The best plan that I could fix by hand, two copies of everything and a checkpoint of stage 5, takes 292 s. One copy of its bytes costs 50 s on top
  of 150 s without faults, so that target needs fewer or cheaper bytes, not a better choice.
- [Copied bytes](copied-bytes.md) continues with the forecast, the prior of bursts, and pieces and store copies.
