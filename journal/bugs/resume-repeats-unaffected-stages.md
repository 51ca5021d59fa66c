# `--resume` repeated stages that a fix of the last stage did not affect

Found by an independent tester (a model) of resume, with projects of `spotline new`. Each case repeated about 100% of the compute.

| Case | Cause | Fix, and why it reuses nothing stale | Tests |
| --- | --- | --- | --- |
| A clean build, with a library | Maven 3.8's default jar plugin writes the build time into `pom.properties`. | The template pins a later plugin. The digest still has the comment, because code can read it. | `JobTemplateIT` |
| An input of the last stage grows | The limits of all join filters and tables followed the exact size of all sources. | They are rounded up to a power of two, and still compared. | `InputLimitsTest` |
| The last join of a shared table | The `(table)` stage had all functions of every lookup. | It has the table's key and value order, which is all that it runs. `--rerun` of a lookup selects it unless it was skipped. | `StageEditTest.sharedTableDependsOnlyOnItsKeyAndOrder`; the join tests of `ResumeIT` |
| The result record of an aggregation | The combiner had the result type. | It has the accumulator type, which is what it encodes. | `StageEditTest.editOfTheResultRecordKeepsTheIdentityOfTheCombiner`, `editOfTheAccumulatorChangesTheIdentityOfTheCombiner` |
| An instance method of the job | Any interface made all virtual methods reachable. | `Job` does not, since it declares only `define`. | `StageEditTest.editOfAnUncalledInstanceMethodOfTheJobKeepsTheIdentity`, `editOfAReachableInstanceMethodOfAJobChangesTheIdentity` |
| A Log4j logger of the job class | Its lookup counted as a use of a library in the definition. | It is exempt like that of SLF4J, since it uses only the class's name and loader. | `StageEditTest.addedFilterKeepsTheIdentityOfAStageThatLogs` |

The opposite test of the last row showed a stale reuse: all loggers had one digest, although a function can output `getName()`.
A logger now counts by its name (`loggerNameChangesTheIdentity`).

`explain` said "it had not completed" for the named files of a completed job, and named a skipped stage, which it does not list, as the
reason for a lookup's rerun. `ResumeIT` checks both. Multi-release jars needed only a test.

**Cost:** A limit can be up to twice its former value, within the same maximum. A total that crosses a power of two still reruns the joins.

## Libraries in the definition

| Case | Fix, and why it reuses nothing stale | Tests in `StageEditTest` |
| --- | --- | --- |
| An operator is added, and the job's static initializer uses a library, or `define` logs | Only the initializer counts if `define` uses no library and shares no mutable static field with it. The second condition covers a list that the initializer gives a library and `define` fills. | `addedFilterKeepsTheIdentityOfAStageWhoseLibraryTheInitializerUses` |

This was also run with Jackson 2.18 and Logback on a cluster.

## Open

An operator is added to a `define` that itself calls a library, which an earlier stage uses too.
`StageEditTest.addedFilterKeepsTheIdentityOfAStageWhoseLibraryDefineCalls` is expected to fail.
Comparing only the instructions that call the library was rejected and not built: any branch, loop or assignment in `define` can decide what those
calls receive. A sound slice needs a data-flow analysis with aliasing.

A stage that reads an `ObjectMapper` always runs again, because [its fix was reverted](resume-ignores-opaque-objects.md).
`StageEditTest.stageWithAPartlyUnreadableConstantIsComparable` is expected to fail.

Two narrower rules were considered, and not built:

| Rule | Why not |
| --- | --- |
| Ignore the bytecode of `define` after its last call of a library | That code can modify an object that the library holds. |
| Read a `SoftReference` by its referent | It would pass the test, whose only unreadable field is one, but prove nothing about other unreadable fields. |
