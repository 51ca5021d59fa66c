# Branches

## The problem

A night has a thousand or more samples, and most of its work is per sample. One graph over all samples makes one damaged file fail
the night, and one new file move every task, because splits and layouts follow the total input. One subgraph per sample, written by
hand, avoids both, but 1,600 samples exceed the limit of 20,000 stages, every worker builds all subgraphs, the scheduler runs them
breadth first, and the report has a row for each.

The targets: 10,000 branches of 15 stages submitted in 30 s to a leader with 4 GB, 100,000 cached branches, linear growth, and a
branch whose bytes depend only on its own code, values and inputs.

## The design

**A branch's stage is an ordinary stage that is created late.** It has an index, a layout, digests, copies and checkpoints like any
other, so lineage, division, failover and the worker's data path need no second mechanism.

| Part | Design |
| --- | --- |
| Plan | `StageGraph.stages` has the shared stages, the *template stages* and the cohort's stages. A template stage is a stage without its inputs and glob; it never runs. A `BranchShape` wires template stages together, and a `Branch` is a name, a shape, its sources and a digest. Samples with one lane and with three have two shapes over the same template stages. |
| Indexes | The stages of the branches are numbered after `StageGraph.stages`, in the order of the items. `BranchPlans` derives them in time proportional to one branch. |
| Definition | `scatter` only records its function. The client calls it for each item after `define` returns, plans that branch alone, and drops its graph. A worker calls it when it gets a task of the branch, and compares one digest. No process holds all graphs. |
| Independence | A branch is planned from its own nodes. A shared dataset enters it as a stored stage, and a shared `keyBy` is repeated in it, so no combiner or fusion depends on another branch. Size limits follow the branch's own sources, and those of the cohort follow the sources outside branches. |
| Side files | A set of globs that two branches name becomes a shared stage. That changes no byte of a branch. |
| Files | Every output of a branch is a file list with paths under the branch's name. The commit concatenates the lists of an output. |
| Gathering | A stage that reads a dataset of all branches is a union whose inputs are not in the plan. The leader adds them once every branch has ended, and a task's lease names only the stages that it reads. |
| Admission | The leader starts a branch when the leased and waiting tasks would not keep the slots busy, and the running branches fit the disks. Earlier branches go first. Admission is soft state: a new leader starts the branches that have a record. |
| Exclusion | A `branch_failed` record, which the scheduler sees only once it is in the decision log. No stage gathers before that. |

## Rejected options

| Option | Why not |
| --- | --- |
| Expand all branches into `StageGraph.stages`, and group them in reports | The plan has about 250 bytes per stage, so 37 MB for 10,000 branches and 370 MB for 100,000, which goes to every worker. Every loop over stages becomes O(branches). |
| One stage per template stage, with the branch as part of the task index | A stage's layout and digests are replicated once, before its consumers start. That is a barrier across branches, unless every per-stage rule is written again per branch. |
| One job per branch, and one for the cohort | Shared datasets and results would pass through the store, each job loads its own classes, and the output needs a commit across jobs. |
| One task per branch, which runs its stages locally | A sample of 100 GB would have one machine, and a loss would repeat hours. |
| Define the template once, with a placeholder item | A Java function cannot run on a placeholder: globs, lane counts and captured values come from the item. |
| Call `defineBranch` inside `scatter` | Which results are needed is known only when `define` returns, so all graphs would be kept until then, in every worker too. |
| Several datasets by side effect, such as a list that `defineBranch` fills | It needs every branch's graph in every process. `Branches.gather` selects a dataset from what `defineBranch` returns. |

## Protection, failures and the example

- **Protection.** Other branches keep the slots busy during a rebuild, so a loss costs slot time and no wall time of its own. `BranchPolicy` therefore judges each
  stage once, by expected lost slot time, and saves only gathered datasets: they are small, wait longest, and free every stage before them.
- **Failures.** A command's failure counts against its branch unless its exit status or standard error shows a memory kill or a missing program. That is a heuristic.
- **The example** calls variants per sample, and genotypes the gVCFs in the cohort. On one chromosome this gave the same 67 sites as joint calling, with one other genotype.

## The result cache

| Part | Design |
| --- | --- |
| Catalog | Only the store: `caches/<name>/entries/<branch><key>-<version>-<bytes>`, `data/`, `dependencies/`, and one object per job in `uses/` with its keys. One listing serves the lookup, the reasons for misses and the collector. |
| Key | `CacheKey` has one digest per cause, so a miss names its cause by a comparison with the newest entry of the same branch name. |
| Shared datasets | The key has their input files. The entry has the digests of their partitions, which the scheduler compares once this job has computed them. That covers their code and their commands' dependencies. |
| Hits | The lookup is part of the submission record. The verdict follows from it, `dependency_changes` and the shared stages' completions, so it needs no record. A hit's stages are adopted as those of a resumed job are. |
| Saving | Gathered and nondeterministic stages are checkpointed, and the leader copies those objects and the output files within the store. Gathering, the commit and a failure wait for that, because each lets the sources be deleted. |
| Damage | An object is verified when read, and rebuilt from lineage. The entry is discarded at the job's end, and the next job saves it again. |

Rejected: entries in the replicated state, which every snapshot would carry, and entries that point into their job's checkpoints, which would keep whole jobs alive.

## Open

- A hit creates all stages of its branch, at about 4 KB each, and its entry counts toward the plan's 64 MiB. So 100,000 cached branches do not fit; further entries count as misses.
  A hit should create only its stored stages, and the submission should refer to a lookup in the store.
- No hit is computed again as a spot check. Retained jobs and caches have separate catalogs. Dependency records are deleted only with their cache.
- A worker reports all files that a function has read in its JVM, also for other branches. That can only cause misses.
- The simulator and the promise checker know neither branches nor caches. `LocalRunner` excludes no branch.
