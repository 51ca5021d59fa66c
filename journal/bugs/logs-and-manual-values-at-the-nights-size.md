# Logs, the generator and two values of the manual failed at the night's size

An independent tester (a model) of the full size found these five by reading, and ran none. Each was checked before its fix.

| Lead | Check | Cause | Fix | Test, seen to fail before |
| --- | --- | --- | --- | --- |
| Later samples have no log | With a limit of 10 lines, 99 of 100 branches lost every line. bwa prints an estimated 0.5 MB per sample, so a night would have filled 64 MiB at about sample 140. | `TaskLogWriter` counted bytes per template stage. | Each branch has 1 MiB per stage before it counts toward the shared 64 MiB. | `TaskLogWriterTest.keepsTheLinesOfEachBranchAfterOthersHaveFilledTheStage` |
| `logs` lists every object for each page | 27 list requests for 9 pages of 2,100 objects. That is quadratic: 7,400 for a night's 43,000 objects. | `TaskLogQuery` listed the whole prefix, and then skipped to its token. | The page token includes the store's token, so a page makes one list request: 172 for the night. | `TaskLogWriterTest.listsOnePageOfObjectsForEachPageOfLines` |
| The generator's layout is refused | 30 TB are 42 billion pairs, which gave 834,000 files against the limit of 250,000. | One pair of files per chunk of 100,000 pairs. | `GenerateReads` writes consecutive chunks to one pair of files, for about 100,000 files at most. | `GenerateReadsTest.putsEachChunkInOneOfFewEnoughFiles` |
| `aligner_memory_mib=12000` fits no default worker of 32 GiB | By `WorkerConfig.computeCommandMemoryBytes`: 3/8 of 31 GiB less 256 MiB is 11,650 MiB. | The value was a guess. | 10000, and the manual names what such a machine has. | None: it is a value in the manual. |
| The cron script keeps 30 nights of BAM copies | By reading: the default `--cache-ttl` is 720 h, and there is no default size. | | `--cache-size 40t` | None, as above |

## Options and costs

- A full 64 MiB for each branch would let a job that prints in a loop write 100 GB per stage. Dividing the 64 MiB by the branch count leaves 42 kB for a sample's 115 processes of bwa.
  With 1 MiB, a stage of 1,600 branches stores at most 1.7 GB. The leader keeps the counts of the 32,768 branch stages that printed last, which is about 5 MB.
- Larger chunks would have been the shorter fix of the generator. They change the records, because each chunk seeds a generator with its first index.
- The first test of the listing passed without the fix: a directory store has pages of 10,000 objects. It now uses pages of 1,000, as S3 has.
- bwa's real need for a human genome is still an estimate: no such run was made.
- `logs --branch` still filters in the client, so it downloads the lines of all branches, unless `--stage` narrows them.
