# Resuming a job

## Problem

A bug in the last stage discarded a whole night: a job's end deleted its checkpoints, partitions and complete parts. The goal was to repeat
under 10% of the compute after a fix, and never to reuse a stale result.

## Keeping the data

None of the rejected options was built; the reasons are arguments, not measurements.

| Option | Verdict |
| --- | --- |
| Keep only the saved checkpoints | Rejected. The policy saves what protects a running job, and a night without faults may have no recent checkpoint. |
| Save the frontier, and only then fail | Rejected. It needs no new transfer code, but a 4 TB frontier delays the failure by 2,000 s, and the resumed job downloads what the workers still have. |
| Keep the ended job in the scheduler | Rejected. Billing, copies, drains and eviction would each need a case for it, and every new leader would replay it. |
| **Workers keep the files as a cache; the leader copies the frontier afterwards** | Chosen. The leader tracks only the files that it copies. Retained bytes are outside the disk budget, and a worker evicts them above 80% of it. |

Spot workers do not last until the morning, so the copy is what makes a late resume cheap. A cancelled job makes none: its user wants the load to end.

The state machine folds an ended job's records into one `RetainedData` on its end record. So snapshots, the decision log and recovery needed no change.

## Taking it over

A resumed job's submission carries the reused stages' layouts, digests and object ids, and the scheduler applies them as that job's own records.
Ordinary lineage does the rest: a file is read from a worker, restored or rebuilt, and always has to match its digest. Workers add hard links under
the new job's keys. Shards are not kept, so the first stage that runs reads directly.

Moving the data to the new job would be simpler, but one resume with a wrong argument would destroy the night. Copying it takes as long as the upload.
So objects stay under their owner's id, and the owner's cleanup waits until no unfinished or retaining job lists it. That condition cannot become
false again, because the state machine accepts a resume only from a job that still retains.

The first design reran every sink. That fails for a job with several outputs: a finished output releases its inputs, so writing it again can repeat
the alignment. Complete parts are therefore retained too, and copied before the commit.

## Deciding what is unchanged

| Option | Verdict |
| --- | --- |
| The job's fingerprint and `CapturedState` | Unusable. The first covers the whole graph, and the second the names of lambdas, which an edit renumbers. |
| Trust `--rerun`, and rebuild samples | Too weak. A change that affects one record passes a sample, and most stages cannot be sampled once their inputs are gone. |
| **Also digest each stage's reachable bytecode and values** | Chosen. A changed function reruns whatever `--rerun` says. |
| Follow every method of a class that a function creates, as the search for static fields does | Rejected. A fix to a record's method that only the last stage calls would rerun the alignment. Calls by name are followed from their callers. |
| Rerun everything after a changed argument | Rejected, except for stages that an argument can reach unseen: through a library or the `Pipeline`. |
| Let `--rerun` waive what cannot be compared | Replaced: [it reused stale stages](bugs/resume-reuses-stale-stages.md). |

Some outputs depend on later operators, such as a combiner or a sort's key samples, and some stages are named after an operator that they do not run,
such as a join's filter. `StageContent` lists the real dependencies. An aggregation's result function is left out of its combiner's.

Up to 0.4.0, a changed program failed the job, and a scan of its text found its dependencies. [Tracing](command-tracing.md) has replaced both.

## Results

Measured on 3 workers with 2 slots each, on a shared 32-core machine at a load average of 45 to 110, so the times are noisy. Each row is one run. Every
resumed job's output equalled that of a job without reuse. *New workers* have empty disks and new JVMs.

| Job, failing in its last steps | Sample budget | Workers | Failed job's compute | Reused | Resumed job's compute | Of that, samples | Stages reused, sampled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nightly pipeline, 2 million pairs | 5% | Same | 55.9 s | 55.8 s | 0.4 s | 0.4 s | 61 of 62, 11 |
| | 5% | New | | | 0.9 s | 0.9 s | 61, 9 |
| Sequencing pipeline, 4 samples | 5% | Same | 131.3 s | 131.2 s | 5.6 s | 5.5 s | 31 of 39, 26 |
| | 5% | New | | | **15.5 s** | 14.8 s | 31, 20 |
| The same, failing before its other outputs were written | 3% | Same | 105.5 s | 103.4 s | 6.4 s | 1.6 s | 27, 15 |
| | 3% | New | | | 11.3 s | 2.1 s | 27, 11 |
| | 3% | New | | | 14.7 s | 3.9 s | 27, 11 |

With 5%, samples on new JVMs took over twice their recorded time, and repeated 11% of the job. The budget is now 3%. In the last three rows, most of the
resumed job's compute is stages that the failed job had not run. The repeated part, which is the samples and the 2.1 s of incomplete stages, is 3.5% to 5.7%.

Taking the cheapest samples first left the one expensive stage of a test unchecked. They are now ordered by their share of their stage's work.

Chains of up to three cancellations and resumes of the nightly pipeline, HashChain and ReduceChain, with random policies and deletions of the resumed job's
data, gave the right bytes in 31 of 31 runs, of which 23 resumed at least once. 12 ran under a revocation every 5 to 10 s and kills of the leader. After all
retained data had been deleted, no checkpoint object or partition file was left.

### After the fixes of the scan

Measured with the sequencing pipeline and 4 samples, on 3 workers with 1 slot each, on the shared 32-core machine. One function threw, and the fix edited only that function.
*Repeated* is the resumed job's `recomputed_seconds` plus the failed job's compute that was not reused, as a share of the failed job's compute. All 22 resumed jobs had the bytes of a job without reuse.
The first three runs preceded 651e7f51, and only the last one includes the [scan of generated texts](bugs/resume-ignores-generated-configurations.md).

| Function that failed | Load average | Failed job's compute | Stages reused, of 38 | Repeated on the same workers | Repeated on new workers |
| --- | --- | --- | --- | --- | --- |
| The conversion of VCF records | 140 | 106.7 s | 24 | 1.7% | **10.7%** |
| | 85 | 109.2 s | 25 | 2.5% | 5.3% |
| | 70 to 100 | 113.2 s | 26 | 2.8% | **22.0%** |
| | 33 | 91.7 s | 24 | 1.5% | 5.0% |
| | 60 | 109.1 s | 25 | 1.7% | 5.5% |
| The VCF header | 60 | 109.8 s | 25 | 2.0% | 7.2% |
| | 60 | 108.9 s | 25 | 2.1% | 7.4% |
| The last `map` of the QC table | 140 | 134.6 s | 34 | 4.1% | 5.1% |
| | 140 | 130.8 s | 32 | 4.7% | 4.6% |
| | 140 | 131.1 s | 32 | 3.6% | 3.8% |
| | 150 | 128.6 s | 32 | 4.9% | 5.2% |

The goal of 10% held in all runs on the same workers, and in 9 of 11 on new ones. In the run with 10.7%, only samples and their inputs were rebuilt, among them all 76 tasks of `regions`.
Their recorded times fit the budget of 3%, but they took 11.2 s on new JVMs under that load. The run with 22.0% is unexplained: its report was not kept, and eight further runs did not repeat it.
Its 23.8 s are close to the whole of `samtools markdup`, which was not an input of an incomplete stage in that run, so a rebuild of that stage for a sample is a guess worth testing.

## Not done

- The finished tasks of an incomplete stage are not reused.
- Reused parts are copied just before the commit, and not while the job runs.
- Nothing was run on more than 6 workers, or on a real S3 endpoint.
