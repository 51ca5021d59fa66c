# The cut, and one loop per stage

**Problem.** In 0.4.0, the copies and size estimates at the cut took 7% of the nightly pipeline's CPU time, and about 15% of `aggregation` and
`skewed-join`. All stages shared their operator classes, so a row of `aggregation` made eight megamorphic calls, at about 8 ns each, and was allocated three times.
A hand-fused stage had taken half the time.

All figures are measured. *Shared* is a 32-vCPU VM with a load of 50 to 300, where variants ran at the same time, once each, and equal code differed by up to 10%.
*Quiet* is a 32-vCPU EPYC VM that ran nothing else.

## Each change by itself

Task CPU-seconds in `LocalRunner` on two threads, without compression, for the third job of a JVM, on the shared machine. Each job has a new class loader, as on a worker.
The suite jobs have 50M rows, and the pipeline 4M pairs. Each row is compared with the baseline that ran beside it.

| Change | `aggregation` | `skewed-join` | Nightly pipeline |
| --- | --- | --- | --- |
| No copy before a stored partition or a repartition; generated copiers and estimators | 11.2 → 10.3 | 12.5 → 12.0 | |
| That, with a typed estimator in the combiner and a generated row factory | 11.0 → 10.6 | 11.7 → 10.3 | 53.7 → 47.9 |
| Specializing every large stage, on top of that | 10.6 → 9.2 | 10.3 → 8.7 | 47.9 → 49.6, and 3.6 more outside the tasks |

Not timed alone: one shared estimator for all types of a fixed size, and plain stores with release fences in `SerialEmitter`, because C1 compiles a release store as a volatile one.

The copy remains wherever job code follows the cut, such as a key function or a merge. Even for a record of primitives, `row == sentinel` could observe its absence; see
[the defect](bugs/record-identity-behind-cut.md).

## Options for the loop

| Option | Outcome |
| --- | --- |
| Generate each stage's bytecode | Not built. Error attribution, rejects, gates and the emitter's lock would exist twice, and C2 must still inline the job's functions. |
| A class loader per stage that defines the operator package again | Not built. Every member that crosses the loader would have to be public, and the buffer pools would be duplicated. |
| Hidden copies whose functions are constants | Not built. Each round of a loop and each branch would need copies of its own. |
| **Hidden copies per combination of argument classes** | Built. The same Java source is the shared and the specialized operator. A copy's type profile is monomorphic, and SQL's generated functions are inlined like any other. |

The price is that templates are instantiated by reflection, so javac does not check their constructors' arguments. The tests specialize half of the attempts of each divided job,
and compare its digests with those of the shared ones.

## When it pays

A copy starts in the interpreter, and then runs as C1's profiled code until C2 has compiled the chain. Worker CPU-seconds for the second to fourth job of 12.5M rows,
on one worker with three cores, on the shared machine:

| Operators | `aggregation` | `skewed-join` |
| --- | --- | --- |
| 0.4.0 | 4.7, 4.4, 3.8 | 5.4, 4.1, 5.0 |
| Shared | 4.2, 3.6, 3.5 | 3.8, 4.9, 4.8 |
| Specialized | 4.5, 4.2, 3.6 | 4.8, 5.1, 5.2 |

So a stage is specialized once it is expected to read and write 16M × (1 + cores) records in one JVM. A full-size night exceeds that in its first minute. The suite and the
pipeline at `large` mostly do not, on 8 × 3 or on 24 × 1, so **they gain little from it**. The estimate of 20 to 30 CPU-seconds in 273 was wrong for jobs of this length.

The forecast was [later replaced](cache-misses.md) by the count so far.

Two mistakes cost more than the change gains:

- The first threshold was 16M records on any worker. On the quiet machine, `skewed-join` then took 2.1 to 2.4 s against 2.0 s in 0.4.0.
- The policy counted a task's positions as records. When stored inputs got byte offsets as positions, nearly every stage was specialized. A compilation log showed
  59 compilations of copies of one decoder. `SpecializationTest` covers that.

## On the quiet machine

Wall seconds on 8 × 3 with default settings, alternating, in the order of the runs. The host stole CPU time during the first round. The suite's times are of each job's second run, at the larger size.
**f427a2e3 has the first threshold**, and precedes the final JVM flags. The suite was not timed again on a quiet machine.

| Job | 0.4.0 | f427a2e3 | The same, with low inlining limits and high thresholds |
| --- | --- | --- | --- |
| Nightly pipeline at `large`, new cluster | 41.4, 25.6, 25.1 | 33.8, 27.2, 26.0 | 26.6, 25.3, 25.1 |
| `aggregation` | 2.01, 1.57, 1.53 | 2.12, 1.59, 1.59 | 2.03, 1.86, 1.77 |
| `skewed-join` | 3.20, 1.95, 1.96 | 2.38, 2.33, 2.09 | 2.47, 2.34, 2.19 |
| `iterative-join` | 6.90, 4.62, 4.68 | 4.65, 4.60, 4.20 | 4.72, 4.70, 4.33 |
| `iterative` | 3.68, 2.98, 2.78 | 3.67, 3.94, 4.00 | 3.75, 3.42, 3.53 |

That build gained nothing, and three suite jobs were slower. The gains on the shared machine did not predict this, so **compare JIT changes only on a quiet one**.

## Open

- Generated codecs and copiers reach a record through method handles, which take about 1 µs per record in profiled code. A nestmate of the record could access its
  fields directly, but it must be in the job's class loader, which cannot see the engine's classes.
- The reader of integer lines is not a template, so its rows are still allocated.
