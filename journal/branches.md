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
