# An outage after the last control excludes healthy branches

- Found by: independent testers (models) of [the exclusion rule](exclusion-misses-shared-faults.md), by reading.
- Symptom: Jobs completed without healthy samples in each of these cases.

  | Trigger | Cause | Fix |
  | --- | --- | --- |
  | A shared file is truncated, and the leader and all control workers are lost | Only the leader had the sizes of the controls' files. | A `control_files` record replicates up to 2,000 per stage, before that stage's first completion. |
  | A service fails after a stage has succeeded, and leaves no trace | Any earlier success counted as the control. | The stage must succeed between two failures. Pending branches provide that. Otherwise the cheapest finished task runs again, and its failure fails the job. |
  | A Java client throws an unchecked exception without a cause | Only commands were observed. | A function that uses the network, or whose file has changed, is a doubt. |
  | A server on an abstract Unix socket | It has no path. | It counts unless the command has bound it. |
  | A scratch directory becomes read-only or disappears, and no message names it | EROFS and ENOENT are routine. | A directory that was writable for the control, and no longer is, is a doubt. |

- Conversely, `parallel --halt now` failed the job for a damaged sample, because it polls before it kills its other jobs, as a timeout does. A kill of a process group is now routine if a sibling group has failed while it ran.
  Counting any earlier failed child was rejected: a loop that polls with `grep` and then gives up has one too.
- Cost: An exclusion waits for one more task of its stage. With `--max-failed-branches`, the submission identifies each branch as it does for a cache, and workers probe the job's classes. Neither was measured.
  A damaged sample fails the job if the stage's Java code uses the network.
- Open: A task is not repeated if it is nondeterministic, or if a checkpoint or finished sinks cover it, because that would break the promise that progress never rolls back. That is the usual case for the last branches: it holds with a cache, and for a branch that only writes files.
  On a cluster, a function that throws once a flag file exists still excluded the last of three branches under the default policy, and failed the job only with `--policy lineage`.
  Repeating a covered task whose inputs are at hand would lose no progress, and close most of this. It was not built, because the check `no_rollback` forbids any lease of such a task, and cannot tell a control from a rollback.
  An outage that also leaves none of the other traces, such as one of a native client library, then still excludes the last branches. So does one that fails only some branches, or ends for exactly the control.
  `TaskDefectsTest.failsJobForAnOutageThatLeavesNoTrace` is of the first of those two kinds: its function throws for one branch only, which no observation tells from a damaged sample.
- Tests: `BranchSchedulingTest.failsJobIfAStageThatHasSucceededFailsAgainInItsControl`, `excludesNoBranchForAnOutageThatEndsWhileOthersArePending`; `BranchesIT.excludesNoBranchForATableThatIsTruncatedBeforeTheLossOfAllWorkers`; `ExternalReadsTest.excludesNoBranchWhoseFunctionUsesAServerOrAChangedFile`; `TaskDefectsTest`
