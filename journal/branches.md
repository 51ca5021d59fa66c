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
- **Failures.** A command's failure counts against its branch unless the exit status of one of its traced processes, or its standard error, shows a kill, a full disk or a missing program.
  That is a heuristic, which errs toward failing the job. The tracer stops at `kill`, so a signal that one process of the command has sent to another is no evidence against the machine.
  Two senders are excepted: `timeout`, whose effect depends on the machine, and a process that signals itself, which is how programs pass on a signal from outside.
  The rule goes by the signal's number, because a group kill and a killed helper's threads and parent shells do not have the target's pid.
  A script that starts a missing program and later fails on bad data makes the same system calls as one that fails because the program is missing, so it still fails the job.
  Its message now names that process's status and the remedy, `command -v`. Order is no evidence: in `absent > x; samtools view x` the later failure is the missing program's.
  Only a success of another branch without the same program would be. That is not built: the failure usually comes first, and what commands have started is not replicated.
- **The example** calls variants per sample, and genotypes the gVCFs in the cohort. On one chromosome this gave the same 67 sites as joint calling, with one other genotype.

## The result cache

| Part | Design |
| --- | --- |
| Catalog | The replicated state has one generation per cache. The store has `caches/<name>/<generation>/` with `entries/<branch><key>-<version>-<bytes>`, `data/`, `dependencies/`, and one object per job in `uses/` with its keys. An `index` object repeats small entries, which count only while they are listed. |
| Key | `CacheKey` has one digest per cause, so a miss names its cause by a comparison with the newest entry of the same branch name. |
| Shared datasets | The key has their input files. The entry has the digests of their partitions, which the scheduler compares once this job has computed them. That covers their code and their commands' dependencies. |
| Hits | The lookup is part of the submission record. The verdict follows from it, `dependency_changes` and the shared stages' completions, so it needs no record. A hit creates only *stand-ins* for its sinks and gathered stages. |
| Spot checks | For each template stage that several hits have, one whole branch runs, chosen from the cheaper half by the job's id. A stage alone would need its inputs, which no entry has. After a difference, all branches run. |
| Saving | Gathered stages are checkpointed, and the leader copies those objects and the output files within the store. The commit and a failure wait for that, because each lets the sources be deleted. Gathering [waits only for the checkpoints](unchanged-night.md). |
| Damage | An object is verified when read. Its branch then runs and replaces the stand-ins, and the entry is discarded. |
| Deletion | A `cache_deleted` record starts a new generation, and is acknowledged once it is in the decision log. No leader uses an earlier generation again. The collector confirms its leadership and the fence before and after it deletes descriptors, and only then deletes data. |

Rejected: entries in the replicated state, which every snapshot would carry, and entries that point into their job's checkpoints, which would keep whole jobs alive.

### Libraries and the sample sheet

The code analysis cannot follow a library, so `define` could have passed it anything, and the key had every argument and loaded file. But a value reaches a function only by a capture,
which the key has, or through a static field. So after the definition, the client digests the static fields of every initialized class of the jar. A hit needs that digest or the arguments to be equal.

| Library that `define` uses | After an edit of the sheet |
| --- | --- |
| None, although functions call libraries; FastCSV, Guava, commons-lang3, commons-math3 | The digest is equal, so branches hit. |
| Gson, Jackson | Their caches hold reflection objects or calendars, which cannot be digested, so all branches miss. |

Not covered: whether a static field and a captured value are the same object.
Rejected: link analysis, which reflection defeats, and recording the arguments of the calls from `define` into libraries.

### The JDK's global state

A tester passed a value through `Security.setProperty` and got a stale hit; `--resume` had the same fault. The static fields of the JDK and of logging libraries cannot be digested,
because the engine's own threads change them. The client now inserts a probe before every call that is *not known* to leave them unchanged (`GlobalStateProbe`).
If one runs during the definition, the JDK counts as a library with unreadable static fields that every operator uses: the key has the definition's code, all arguments and all loaded files.

| Option | Why not |
| --- | --- |
| Add the security properties to the digested settings | Providers, `DriverManager`, time zone rules and loggers' levels remain. |
| Mark the functions that read such state | `MessageDigest.getInstance`, `ZoneId.of` and `new URL` read it without saying so. |
| Use the list of calls that need a dedicated JVM | It lists what is known to be harmful, and lacks `Provider.put` and `Logger.setLevel`. It also matches a class that only refers to such a method, so an unused method would end all hits. |
| Never reuse after such a call | A job that registers a provider or a driver could not be resumed at all. |

The price is a miss of all branches after an edit of the sheet if `define` configures logging, loads native code, or uses a part of the JDK outside the probe's list, such as JDBC.
One ordinary call each of Guava, commons-lang3, commons-math3, Gson, Jackson, SnakeYAML, SLF4J and the JDK's XML parser ran no probe.

## Why retained jobs and caches keep two catalogs

The design asked for one. They already share everything that decides a result: the identities (`StageIdentifier`), the description of inputs (`RetainedDataBuilder`), the dependency records and their check
(`DependencyChecker`), the upload (`CheckpointTransfers`), the adoption of a stage (`StageReuser.adoptStage`) and the copy of output files (`PartCopier`). What differs is where the list is kept.

| One catalog | Cost | Gain for users |
| --- | --- | --- |
| In the replicated state | The entries of 100,000 minimal branches take 15.9 MB, measured as their index, for each night that changes them and for 30 days. Every snapshot and every full entry of the decision log would repeat them. With only one running job of that size, those entries had 45 MB, and a pause of 1.0 s in a collection ended the leader's term (loaded machine). | None |
| In the store | A retention is part of its job's end record, so no crash separates them, and the state machine refuses a resume after it has expired. In the store both become protocols of several steps, and their failure deletes a night. Retained jobs of 0.4.0 must still be listed and expire, so the present code could not be deleted. | None |
| Every job with branches has a cache, and `--resume` names it | Each output file is copied once more in the store, the client defines every branch twice, and the leader sends six more requests per branch, in every job that never fails. | `--resume` reuses branches without `--cache` |

Only the last gives users anything, and `--cache` gives the same to those who want to pay for it; a refused `--resume` says so.
The units differ too. A retained stage is found by its job, stays on the workers, and can be rebuilt from its lineage. An entry is found by its content, is complete in the store, and has no lineage.

## Measurements

At 59aab5a5, on an idle machine with 32 vCPUs (AMD EPYC), once each. Two benchmarks ran at a time, on separate cores. The tools are Debian's bwa, samtools and bcftools.

| Case | Command | Result | Target |
| --- | --- | --- | --- |
| 10,000 branches of 15 stages, tasks of 20 ms, 24 slots | `measure_branches.py growth --rounds 1`, on 12 cores | Submitted in 8.8 s; 93.4% busy; at most 1.88 GB resident in a coordinator that is sized for 4 GB | 30 s; 90%; 4 GB |
| Against 1,000 branches | The same | Wall time 146.9 s ÷ 19.0 s = 7.7; submission 2.9 times; memory 3.0 times | 12 |
| Second night, 100 samples of 20,000 pairs | `measure_branches.py nights --pairs 20000 --shape 6x3` | 160.1 s of 1,105.2 s per-sample compute time. Without the 14.0 s of the unchanged night's spot check, 13.2%: missed. A sample takes 14.6 s on new JVMs, against a mean of 11.1 s. | 12% |
| Unchanged night | The same | 104 hits and one spot check, in 6.1 s | |
| A truncated FASTQ and a crashing bwa | The same | Both are excluded, and the files equal those of a job without them or a cache. | |
| A fifth of the entries damaged, then also under `crash` (12 revocations) | The same | 27 and 23 branches ran, none failed, and the files are equal. | |
| 100 samples of 50,000 pairs, 24 cores | `measure_sequencing.py --samples 100 --pairs 50000 --cases lineage crash` | 139.7 s = 1.68 times the tools' 1,992 CPU-s ÷ 24, and 156.0 s = 1.88 under `crash`: both missed | 1.10; 1.30 |

The simulator's night (`simulate --branches 1000 --sample 8`) has an ideal of 8,000 s. It takes 8,327 s with `--trace none`, and 9,249 s with `--trace crash` (1,356 revocations, no failed branch).
Both copy 26 to 31 TB between workers.

### Where the example's other CPU time goes

The slots were 97% busy, so scheduling is not the cause. `perf` on one worker with 12 samples of 50,000 pairs, in CPU-seconds per sample beside 17 in the tools:

| Work | Per | CPU-s | Change |
| --- | --- | --- | --- |
| Tasks' threads: ten passes over the reads, with no method above 8% except those of the next two rows | Read | 2.2 | |
| Deflating the BAM file, inflating the FASTQ files | Read | 0.45 | |
| zstd of all partitions, which the benchmark selected | Read | 1.0 | It uses the default codec. |
| Searching `/proc` for a command's background processes | Command | 0.8 | The tracer knows when the last one has exited. |
| Starting each command's watchdog | Command | 0.4 | A traced command needs none. |
| The tracer's thread | Command | 0.6 | |
| JIT compilers: 9 to 14 s per worker, and 17 to 19 s in the leader | JVM | | |

A profile that follows processes missed a third of the JVMs' time, because a thread that lives for less than one sampling period gets no sample. A profile of the cores shows those.
The guess that each branch compiles its own classes was wrong: compilation ends after 30 s.

Each change by itself, with 28 samples on `4x3` on an idle machine, 95ed5501 and 145e5187 alternating, and both codecs at once on separate cores (measured):

| Build | Codec | Wall seconds | Workers' JVMs, CPU-s | Wall time ÷ (tools' CPU time ÷ cores) |
| --- | --- | --- | --- | --- |
| Before | zstd | 75.7, 71.8, 71.4 | 260, 236, 233 | 1.73, 1.73, 1.71 |
| Before | Default | 73.5, 68.8, 69.4 | 238, 207, 204 | 1.67, 1.65, 1.68 |
| No search, no watchdog | zstd | 68.4, 65.7, 68.4 | 212, 203, 210 | 1.66, 1.66, 1.66 |
| No search, no watchdog | Default | 65.7, 64.3, 65.7 | 184, 180, 182 | 1.59, 1.60, 1.59 |

**1.10 is out of reach with samples this small.** It allows 1.7 CPU-s per sample for everything but the tools. The tasks' threads alone take 2.6, and a command that runs for
0.6 s pays a shell, a tracer and four threads. Only a plan that keeps the reads in the tools' files would avoid the passes, and it would have no shuffle.
With 2 samples of 500,000 pairs and batches of 62,500, the worker's JVM used 80 CPU-s, warm-up included, beside 598 in the tools: 13%, against 37% above (measured on a loaded machine).

After the changes, one run each. The last two ran at the same time on separate cores, while the host withheld a tenth of their time; both benchmarks were stopped before their later cases.

| Case | Result | Target |
| --- | --- | --- |
| 100 samples of 50,000 pairs, `8x3`, at 33a45895, beside other work on the remaining 8 cores | 95.1 s = **1.53** times the tools' 1,489 CPU-s ÷ 24; the workers' JVMs used 485 CPU-s | 1.10 |
| The same under `crash` (time-scaled, S = 95; 16 revocations), with equal files | 124.0 s = **2.00**, against 1.88 before at S = 64. The cause of the rise was not examined. | 1.30 |
| 12 samples of 500,000 pairs, batches of 62,500, regions of 500,000, `6x3`, at 4afcbed8 | 314 s = **1.36** times the tools' 4,161 CPU-s ÷ 18; the workers' JVMs used 713 CPU-s | 1.10 |
| Second night, 100 samples of 50,000 pairs, `4x3`, at 4afcbed8 | 476.7 s of 3,981 s per-sample compute time: 12.0%, and 10.8% without the 48.5 s of the unchanged night's spot check | 12% |
| Second night, the same samples, `2x3`, at f455c58f, on a loaded machine | 274.2 s of 2,270.2 s: 12.1%, and 11.1% without the spot check's 23.0 s. All seven nights had the expected files. | 12% |
| 10,000 branches at f455c58f, on 8 cores | Submitted in 8.2 s; 90.3% busy; 1.87 GB; 6.7 times the wall time and 3.0 times the memory of 1,000 | 30 s; 90%; 4 GB; 12 |

The second night meets its target because these samples are larger than the 20,000 pairs of the earlier 13.2%, so a new JVM's warm-up weighs less.

### Every core-second of the example

`measure_sequencing.py` now divides cores × wall time by samples of `/proc`. All figures are measured on `8x3`, once each, on 24 cores of a 32-vCPU VM whose other 8 ran `measure_branches.py`.
*Large* is 10 samples of 500,000 pairs, with batches of 12,500 and regions of 250,000. It is the smallest job with S ≤ 60, and its mean alignment task of 11 s stands for 11 minutes.
*Small* is the earlier 100 samples of 50,000 pairs. Under `crash` (time-scaled, 16 revocations, equal files), the ratio uses the tools' time of the run without faults.

| Core-seconds | Large, 2aecd491 | Large, 05756672 | The same, `crash` | Small, 05756672 | The same, `crash` |
| --- | ---: | ---: | ---: | ---: | ---: |
| Tools, with repeated commands | 3,282 | 2,924 | 3,276 | 1,754 | 1,789 |
| Workers' JVMs, without compilers | 597 | 378 | 589 | 446 | 632 |
| Their compilers | 85 | 78 | 164 | 89 | 204 |
| Coordinators and MinIO | 90 | 78 | 152 | 97 | 178 |
| Idle, except in the tail | 251 | 114 | 248 | 68 | 164 |
| Idle in the tail | 61 | 40 | 31 | 23 | 21 |
| Waiting for the host | 120 | 9 | 7 | 0 | 11 |
| The rest: kernel threads, killed commands, the client | -9 | 14 | 178 | 15 | 46 |
| Wall seconds | 186.6 | 151.5 | 193.5 | 103.8 | 126.9 |
| **Wall time ÷ (tools ÷ cores)** | **1.36** | **1.24** | **1.59** | **1.42** | **1.74** |
| Target | 1.10 | 1.10 | 1.30 | 1.10 | 1.30 |

f455c58f also gave 1.24, and 2aecd491 gave 1.62 under `crash`. The small size had 1.53 and 2.00 before. Two things changed together between the first two columns, so neither was measured by itself:

- A task no longer keeps its slot for 200 ms after a traced command. The slot time of `samtools markdup` fell from 184 to 105 s.
- The VM's memory was written once before the later runs. The first write to a page waits for the host, and the time counts as the worker's or as steal. This is a property of the machine, and no gain of Spotline.

**1.10 is out of reach on shared cores.** It allows 292 core-seconds beside the large size's tools. Compilers and coordinators take 156, whatever the data. The workers take 378, or 76 µs per pair, in a flat profile:

| CPU-s of 123, for 1.5M pairs on a loaded machine | |
| --- | ---: |
| Compilers and collector | 28 |
| Deflating the BAM files, which is samtools' work in the script | 13 |
| Tracing and supervising commands | 11 |
| Decoding BAM, and formatting SAM | 9 |
| Ties in sorts | 4 |
| Everything else, with no method above 3.5 | 58 |

Without any idle core the ratio would be 1.19. Halving the workers' time as well would give 1.13.

**1.30 under `crash` is out of reach on 8 workers.** Two bursts take five and four of them, and workers are absent for 6.6% of the slot time (307 s), so even 1.24 without any other cost becomes 1.33.
Of the large size's 1,008 further core-seconds, repeated and killed commands take about 520, the workers 211 (36 GB of copies, and cold code), new JVMs' compilers 86, coordinators 74, and idle cores 125.
At the small size nearly no command is repeated. There, 16 new workers and two new coordinators weigh most, and their start does not scale with S.

That is the probable reason why 1.88 became 2.00: the faster job had S = 95 instead of 64, and so the same 16 starts in less time. Its tools also took 1,489 instead of 1,992 CPU-s, which raises every fixed cost's share.
The wall time under `crash` had fallen from 156 to 124 s. [A small worker cache](launcher.md#a-training-run-that-restarted-its-worker-or-hung) may have added to it.

| Tried | Result |
| --- | --- |
| More than two copies of a branch's stages, if the disks have room | Simulated, 12 `crash` nights of 10 samples: the mean overhead fell from 1.153 to 1.098, and the worst from 1.396 to 1.130. For 125 samples on 100 workers it gained nothing, and doubled the copied bytes. |
| The same, only while a quarter of the branches run (e1b8f82e) | Measured once: 43 instead of 77 repeated alignments, but 73 instead of 36 GB of copies, and 717 instead of 279 idle core-seconds, probably because all workers and MinIO shared one disk. The ratio was 1.56 against 1.59, with tools that ran 14% faster. Reverted. |

Not tried: shorter tasks for keyed commands. Hashing 40 batches into 25 tasks gives one of 37 s, so the first sample's alignment ended after 86 of 147 s, and a burst finds most alignments unread.

### 100,000 hits

The first such job that ran to its end failed: one task gathered all branches, opened a spill file for each, and reached the limit of 20,000 descriptors. A gathering task now has at most 256 inputs.

| Cost for 100,100 branches, at load averages of 60 to 100 | Change |
| --- | --- |
| The client defines each branch twice: 54 s, over half of it for the identities | Four threads compute those. The job's own functions still run one at a time. |
| The listing of the entries: 100 pages in sequence, 0.2 s each in the stand-in store | 16 listings at once, by the first digit |
| The check of side files' paths created all 1.5 million stages: a sixth of the leader's samples during the submission | Only for branches with side files |
| An entry that the index lacks took a HEAD and a GET | One GET |
| Two restores per worker at a time | 16 for files below 256 KiB |

The gains were not measured one by one. Before them the submission took 245 s, of which about 100 were a repetition after a pause had ended the leader's term.
After them, five such jobs completed with the right output at 33a45895, on 8 cores with the store on tmpfs, and with at most 3.6 GB resident in the leader. Their first tasks started after
**71, 76, 77, 83 and 112 s**, at load averages of 33, 55, 79, 186 and 220 on 32 cores, against a target of 60 s. They ended 40 to 136 s later. No run had an idle machine.

A profile at 1856df2f, at a load average of 70, divided 73 s into 48 in the client, 5 to pin the inputs, 2 for the keys, 9 for the stand-in store's listing, 5 for entries that the index lacked, and 4 for the commit and the adoption.

| Change | Effect (measured on a loaded machine) |
| --- | --- |
| The second definition of a branch reuses the first one's call sites | Stack walks fell from 23 to 10 CPU-s, all of them under the definitions' lock, and the client from 73 to 52. |
| No thread for the only file of a source | Those took 2 CPU-s in the leader. |
| A coordinator's young generation has at most 64 MB per core | The submission's 300 MB survive, and one collection copied them. With two processors it took 803 ms, and the leader lost its term. With the limit, the longest pause was 315 ms at a higher load, and the term was kept (one run each). Its cost for a large fleet was not measured. |
| An estimated depth for the stack walker; testing a listing's prefix first | No gain. Each page of a directory's listing reads all its names. |

**The target of 60 s is not shown.** Before these changes the first task started after 73 and 89 s, at load averages of 70 and 120. After the first two it started after 73 and 91 s, at 70 and 110, on
restarted coordinators with two processors, and with all three after about 120 s at 250. All five outputs were right. The load hides any gain in wall time.
An idle machine is still unmeasured: beside other benchmarks, saving the 100,000 entries takes over 14 minutes, and two attempts ended before that.
The client's first definition of the branches has one thread, and takes 19 CPU-s. Planning those concurrently has not been tried.

## Open

- The checker's `failover` failed once, with seed 23008 and a mutant of the cache's key: a sink task that had ended while all coordinators were paused started again 90 ms after they resumed.
  The output was right. A speculative duplicate that precedes the queued report is the probable cause.
- 100,000 paired samples with two lanes exceed the limit of 250,000 input files.
- Dependency records are deleted only with their cache. A worker reports all files that a function has read in its JVM, also for other branches, which can only cause misses.
