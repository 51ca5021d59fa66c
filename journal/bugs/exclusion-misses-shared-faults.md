# The comparison with a control misses faults of shared files, and doubts ordinary tools

- Found by: an independent tester (a model) of [the exclusion rule](machine-faults-exclude-healthy-branches.md), on a cluster.
- Symptom: Jobs completed without healthy samples after each of the first six faults below. The last two tools made a damaged sample fail its job, unlike in 0.5.0.

  | Trigger | Cause | Fix |
  | --- | --- | --- |
  | A truncated reference that the script has linked into its working directory | Own paths were not compared. | Own links are followed. |
  | A deleted reference in `/dev/shm` | All of `/dev` was exempt. | `/dev/shm` counts. |
  | An empty mount point, and a glob or `find` | The failed run made no call for the file. | A control's file that is absent below a listed directory is a doubt. |
  | A stopped server on a Unix socket | Only IP addresses counted. | An existing socket counts, except those of the C library. |
  | Another process holds a shared file's lock | EAGAIN is routine. | A failed lock outside the working directory is a doubt. |
  | Another sample succeeds with the remainder of a truncated reference | Each success replaced the baseline. | A file that has shrunk keeps its earlier status. |
  | A JVM | It examines the `hsperfdata` files of other JVMs. | They are ignored, as for reuse. |
  | GNU parallel | It probes for E2BIG. | That error is routine. |

- Cost: With `--max-failed-branches`, one `lstat` per component of a path in the working directory. Not measured.
- A baseline is local to its worker. If a shared file was truncated and every worker with a control was then revoked, the new workers excluded healthy samples.
  A stage's first successes now report the sizes of each command's 500 largest files, and the leader sends them with a diagnosing attempt. A file that is smaller, and has changed since, is a doubt.
  Demanding a live control would let a revocation fail a job with a damaged sample. Doubting every file that is newer than the job needs no state, but hits Python's bytecode caches.
  Test: `BranchesIT.excludesNoBranchForATableThatIsTruncatedBeforeTheLossOfAllWorkers`.
- A command that signalled a child before that child's first stop had no known receiver, so the death counted as a fault and the job failed. The full checks showed it once under load,
  in `BranchesIT.excludesBranchThatKillsItsHelperButNotAfterATimeout`; the cause is from reading. The call's target now counts as the receiver.
- [Later fixes](outage-after-a-control-excludes-branches.md) replicate the sizes, and accept `parallel --halt now`.
- Test: `TaskDefectsTest`
