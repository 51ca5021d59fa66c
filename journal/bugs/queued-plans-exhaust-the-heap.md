# Queued plans and slow readers exhausted the leader's heap

Both were found by an independent tester (a model) of the limits, on a coordinator with 4 GB of heap.

## Sixteen queued plans

The leader exited at the sixteenth unfinished plan of nearly 64 MiB, and again at each restart, so no request could cancel one. Only a single plan had a limit.

[Packed tasks](plan-grows-with-splits.md) make those plans small, and the script's 30 jobs are accepted. Plans with many files or branches are still large, so `UnfinishedPlans` limits the sum to 192 MiB,
and refuses the submission with both figures. A plan of up to 1 MiB may use 64 MiB more, so that large jobs do not lock out a SELECT. A job that is alone is always accepted.

The leader checks, and commits large plans one at a time. A check in the state machine would need no lock, but a refused plan would first pass through the Raft log and every follower's heap.

**Wrong guess:** that a plan takes at most six times its encoding on the heap. With jobs of 200,000 tiny branches it was twelve times: 19 were accepted, and took 2.4 GB.
Branches, range tasks, stages and the splits outside branches now count extra. Then 6 were accepted, and took 0.78 GB. The seventh was refused, and a killed coordinator served again after 10 s (measured).

The records that running jobs add are not counted.

## Replies, bodies and submissions in progress

With 1,000 pieces of a SELECT's result on their way to slow clients, the leader exited after 22 s. A handler's permit was released before its reply of 4 MiB was sent.

`ByteBudget` now limits each route's unsent replies to 128 MiB. A reply that waits for it keeps its permit, so at most 32 more exist. After 30 s the request gets 503, which clients repeat.
The same mistake was in three more places: the replies that a follower relays, the bodies of 32 concurrent requests, and the branches and listings of concurrent submissions. Each has a budget.
The oldest request never waits, so a request above a budget proceeds, and two that grow cannot deadlock. Requests of up to 64 KiB are not counted.

Holding the permit until the reply is sent would have been simpler, but 32 slow clients would then block a route's small replies too. Streaming a result would not have covered reports and logs.

**Cost.** About 64 slow downloads at once delay further ones. Each submission sums over the unfinished jobs.

**Tests:** `UnfinishedPlansTest`, `SubmissionTest.refusesAPlanThatDoesNotFitBesideTheUnfinishedOnes`, `ByteBudgetTest`, `HandlerPoolTest`.
