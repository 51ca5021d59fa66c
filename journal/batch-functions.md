# Python functions on Arrow batches

## Problem

`pipe` starts a process per batch and passes text: 62 s against PySpark's 35 s for 20 million rows. An interpreter with pyarrow takes 0.5 s to start, and a task of a Parquet scan takes 0.1 s,
so the process must outlive its task. But then a function's globals depend on which batches the slot has run, and a divided or rebuilt task gives other bytes.

## State

| Option | Assessment |
| --- | --- |
| Call the function in the long-lived process, as Spark does | A counter, a cache or a random generator changes the output silently. A repeated task finds only some cases. |
| A process per task | A divided task starts in the middle, so its state still differs. |
| Unpickle the function for each batch | Keeps the state of modules, and loads a model again. |
| **Load once, and fork for each batch** | Right by construction. Costs 9 to 16 ms per batch (measured at loads of 45 to 100, with pandas loaded), so batches have up to 16 MiB and not Spark's 10,000 rows. |

A fork leaves these, each found by reading or by a probe:

| Leak or cost | Rule | Rejected |
| --- | --- | --- |
| Files in the working directory | A changed listing ends the interpreter. | Deleting new files misses modified ones. |
| Offsets of open files | The parent restores them. | |
| `numpy.random` repeats in each child, and `random` is reseeded from the system | Both are seeded from the batch's digest and position. | A constant seed gives every batch the same sample. |
| An import in the child is repeated: `pyarrow.array` imports pandas, for 0.25 s | The parent imports what the function's bytecode names. | Learning imports from earlier batches makes the state depend on them. Hiding pandas from pyarrow would change how it converts a `Series`. |
| A child lacks the parent's threads: Polars hung after one query at the load | A function whose load starts threads gets an interpreter per batch. | An option, because the failure is a silent hang. |

## Reuse and signals

A task gets the dependencies of everything that its interpreter has read, also for earlier tasks. That can only prevent a reuse. Collecting them examined about 5,000 paths per task.
Now only the files that were read are examined again, if the process has made no access since: 6.6 CPU-seconds fell to 1.5 for 240 tasks (one profile each).
The first version of that gained nothing, because Python 3.12 opens `/proc/self/stat` at each fork, which counted as an access.

An attempt with a command waits 200 ms for a signal to all processes, which is twice such a task. A batch ends with an explicit status, so a killed one cannot look complete.
The wait remains after a failure, and if the function has run a process or handles SIGTERM.

## Arrow

Arrow Java's vectors need `--add-opens` and an allocator, so only its metadata classes are used (120 KB). One method handle per record type moves the components.
The first version kept a whole batch on the heap. Messages of 256 KiB were expected to save most of the 5 s of garbage collection per job, and saved 1 or 2: the rest comes from the
rows of the result and the aggregate's state. They stay because the operator then needs no heap budget.

In a probe, `malloc` with huge pages and a padded heap cut a forked call on 262,144 rows from 21 to 8 ms, and on a million from between 26 and 53 to 13.

## Against PySpark

`benchmarks/compare_batches.py --shape 1x4 --spark-batch-rows 100000`, with both engines pinned to the same 4 cores, one warm-up and three alternating runs. PySpark 4.1.2 runs in local mode; its default of 10,000 rows
was no faster in one trial. Spotline's time is the job's, with tracing; its command line adds 1.2 to 2.4 s. All values were equal. Measured, but **other work shared those cores**, at loads of 56 to 136 on 32,
so the times are two to three times those of a calmer trial (8.5 s against 25.5 s) and only the ratios mean much.

| Case | Spotline, s | PySpark, s | Speedup: median, worst | Limit, s |
| --- | --- | --- | --- | --- |
| numpy on 100 million rows, aggregated | 14.4, 18.7, 17.2 | 51.2, 47.4, 41.9 | 2.75, 2.24 | 0.9 |
| The same, written as Parquet | 25.0 cold, 17.0 | 75.1 cold | One pair. PySpark stalled in its last task in two of three jobs, for an unknown cause. | |
| 20 million names and reads of 100 letters | 14.4, 17.7, 15.2 | 32.9, 23.6, 11.2 | 1.56, 0.63 | 5.5 |
| A million rows | 1.76, 1.75, 1.81 | 1.51, 1.29, 1.13 | 0.73, 0.63 | |
| 1,000 rows | 1.82, 1.64, 1.38 | 0.75, 0.66, 0.76 | 0.45, 0.36 | |

The limit is the CPU time in which pyarrow reads the files and calls the function, divided by the cores. The written case gave the same bytes on 4 workers without faults and under `crash`
(time-scaled, one run, 13 revocations).

## What stands in the way

The first case takes about 40 CPU-seconds, against a limit of 3.6 (one profile, under load):

| Part | CPU-seconds |
| --- | --- |
| Interpreters: 3 for their starts, about 4 for 240 forks, and the pipes and the function | 12 |
| The aggregate on boxed rows, and their copies at the cut | 7.2 |
| Garbage collection and compilation | 5.1 |
| Reading Parquet as records | 4.1 |
| Records to Arrow, and the pipe | 3.2 |
| The pipe, and Arrow to records | 2.6 |
| Tracing and the dependency records | 3.1 |

No part dominates. The engine's operators take rows, so only columnar stages, from the scan to the aggregate, would approach the limit.
Small inputs pay for each job's new interpreter, 0.5 s, and 0.7 s more with tracing; Spark keeps its processes between jobs. The Python package's `to_*` calls retain nothing, and were not traced in these runs. They are now, to [notice signals](bugs/signalled-command-exits-with-zero.md).

## Wrong answers that an independent tester (a model) found

| Find | Cause | Fix |
| --- | --- | --- |
| A function that returned rows as dicts gave one row per character. | pyarrow takes any iterable as a column. | A string, bytes or a dict as a column is an error. |
| An assignment to a variable of the program's own module did not reach that module's functions, and the reverse. | cloudpickle gives a module that it sends by value, and its functions, separate dictionaries. | Both refer to one empty module, which is then filled. |

Importing the module's source on the worker was rejected, because it loses what the program has assigned before the submission.

An import inside a function then still loaded a second copy from the side files. The rule is now that **a worker never executes the source of a module that the program has imported.**
A module that sent code refers to, or names in an import statement, is sent whole and is in `sys.modules`. Any other import of such a module, by a computed name or from a side file, fails and names the remedy.

| Rejected | Why |
| --- | --- |
| Register a module of which only some functions were sent | `getattr` with a default, and `import *`, would silently miss the rest. |
| Execute the source, and assign the sent values over it | Two names of one object would be separated, and unsent assignments lost. |
| Send every module whole | A module with a lock or a connection cannot be serialized, even if the function does not use it. |
| `sys.modules[name] = None` | `except ImportError` hides it, and `dataclasses` fails on that entry. |

The names of the program's modules are part of the function's bytes, so importing a further one runs the stage again.

That design failed again, and 0.6.0 [sends files](bugs/sent-modules-behave-differently.md) and preloads no import.
