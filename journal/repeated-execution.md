# Job code that runs twice

**Problem.** In 0.2.0, a job that emitted `Set.copyOf(rows)` before a slow `map` completed without any fault with 415 of 500 distinct
rows, and with 395 before a `pipe` (measured, three workers). The engine ran job code twice and assumed equal records. A random filter
before a partitioned lookup turned matches into misses for the same reason.

## Where job code runs twice

| Repetition | What a difference did | Now |
| --- | --- | --- |
| Division by ordinal: records and pipe batches | Lost and duplicated rows | Input digests |
| Stored pieces and a new head, after a loss | The same | The same digests, which copies of a piece carry too |
| The count of positions | Nothing: it only chooses split points, and the last range is open-ended | Unchanged |
| Division by key, and extracts | Nothing: stored bytes fix the positions, and one attempt handles each key | Unchanged |
| The request stage of a partitioned lookup | A key that was not requested read as absent | Absent keys get a response |
| A speculative attempt that also finishes | Failed a job that had had no fault | The second result is discarded |
| A rebuild | Fails the job as nondeterministic | Unchanged |
| Frequent join keys, `mapWithIndex`, a dataset with several consumers | Nothing: all read stored records | Unchanged |
| The key samples of a sort | Uneven ranges at worst | Unchanged |

## Input digests

Each range has the digest of all gate input before its first position, and before its end. If each pair of adjacent ranges agrees, then by
induction all ranges saw prefixes of the last range's input, and that range saw the end. The leader keeps one digest per boundary, so the
comparison needs no head. A head still compares its own end, because it publishes a partition that a new leader would adopt unseen.

| Option | Outcome |
| --- | --- |
| Digest every gate's input | Not built: a head must digest before it knows that it will be divided, which would encode every record once more. |
| Stop digesting in a cheap task, and restart it if it is divided later | Not built: a restart discards the work of a straggler, which is what division is for. |
| `hashCode` of the records | Not built: 32 bits with well-known collisions, and identity hashes for arrays. |
| **Digest only where job code decides the ordinals** | Built. That is behind `mapPartitions`, a job's own format or source function, and at a pipe, whose lines are already encoded. |

A record without an encoding makes the digest random, so such a task completes undivided.

## Partitioned lookups

Comparing digests of the requested keys would need a sum over all ranges of a divided task, and so a head. Storing the lookup's input
would change the stages of every plan, even below the broadcast limit. A response for each absent key makes the check local to one
record. It changes the responses' bytes, so `StageGraph.plan_version` keeps the old encoding, without the check, for jobs of 0.2.0.

## Records behind the cut

An undivided task never encodes the records at its cut, so pieces must not change them.

| Difference after decoding | Now |
| --- | --- |
| NaN was canonical | Pieces keep the raw bits. Partitions stay canonical, because keys compare by bytes. |
| Lists were unmodifiable | Pieces decode to `ArrayList`. |
| A list with its own `toString`; a constructor that changes its components | Detected while the piece is written; the stage runs undivided. |
| Unpaired surrogates, null records, records above 64 MiB | Undivided, as before. |
| `-0.0`, null components | Already exact. |
| A list that job code can cast to a type that `ArrayList` lacks | Detected while the piece is written; the stage runs undivided. |
| Identity (`==`) | [Preserved in no task](bugs/record-identity-behind-cut.md). |

## Emitters

A check for the owning thread would have broken `forEachOrdered`, which is valid and emits from several threads. A queue for other threads
is unbounded while the caller waits for them. A monitor costs two atomic instructions per record. `SerialEmitter` is a biased lock instead:
the caller sets a flag without a fence, and the first other thread supplies that fence once through `Thread.getStackTrace`, which suspends
the caller. This relies on HotSpot's implementation, not on the Java memory model.

Combiners and `mapPartitions` copy records that have arrays or lists. Copying only a merge's result would miss a merge that appends to its
left argument, and would copy large accumulators for each record.

## Limits of division and of the combiner

Letting a waiting head keep its slot can deadlock a rebuild, and preempting it can livelock. So division ends instead, for the whole stage:
after an `OutOfMemoryError` in or beside it, and when pieces need a quarter of a disk budget. A disk failure alone is no such signal, because
copies can fill a disk whose pieces are tiny and expensive. A job that needs most of the disk budget undivided can still fail from the rest.

Two first attempts at a test of the heap passed on 0.2.0. The count's own thread received the error, harmlessly; and no head started beside a
waiting one until a revocation had made the policy store the progress of long tasks.

The combiner now samples the encoded size of its accumulators, evenly over the keys, and flushes at an estimated 32 MiB. Flush points decide
floating-point results, so the samples depend only on the records, and jobs of earlier releases keep the old points.

## Cost (measured)

The machine had a load of 35 to 85 on 32 cores. The new build also has the other changes since 9a20082.

| | 9a20082 | New |
| --- | --- | --- |
| Nightly pipeline, 2M pairs, one thread in process: user CPU, s | 20.05, 19.87, 17.90 | 19.52, 20.14, 19.71 |
| Its stage `22-23 unique_fragments`, s | 0.42, 0.36, 0.44 | 0.50, 0.50, 0.52 |
| `measure_scheduling.py --shape 4x1 --cpu-seconds 24`, wall time ÷ ideal: `even` | 1.051, 1.055 | 1.062, 1.078 |
| `contiguous` | 1.053, 1.066 | 1.063, 1.078 |
| `pipe` | 1.016, 1.017 | 1.016, 1.023 |

Each pipeline figure sums the stages' fastest of three passes, with both builds running side by side. The medians differ by −1% and the means
by +3%, which is within the noise. The cost of the digest behind a job's own format was not measured.
