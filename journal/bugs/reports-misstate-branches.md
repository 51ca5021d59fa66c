# Reports and the page misstated branches, caches and checkpoints

Found by independent testers (models) of the web page and of the core. Fixed.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A failed job's final report had fewer checkpoints than an earlier report. | Late checkpoints were added only for the stages that a report lists, which omits those of branches. | The count is at least that of the replicated records. | `MetadataStateTest.finalReportCountsTheLateCheckpointOfABranch` |
| A failed job had "2 running, 0 failed" branches. | The counts are those of its last moment, and `failed_count` counts exclusions. | An ended job's branches are shown as unfinished, and the one that has failed it as failed. The JSON is unchanged. | `JobFormatsTest`, `HtmlReportIT` |
| A stage of branches that had computed for 0.6 s was the longest. | It had no end while any branch had yet to reach it. | It has none only while it runs in a branch. | `BranchSchedulingTest.endsATemplateStageThatNoBranchIsRunning` |
| The page omitted the cache, and all failed branches after the 20th. | They were not rendered. | It has the hits, the misses, and a table of failed branches. | `HtmlReportIT` |
| `sql --html` started a temporary cluster beside the selected one. | The option belonged to the temporary cluster. | It selects no cluster. | `SqlIT` |
| A stall was longer than its job. | The wall time is that of the decision log, and the breakdown is the scheduler's. | The page scales the causes to the wall time. | `HtmlReportIT` |
| Long names were equal, and the page overflowed at 390 and 1,280 px. An idle cluster "can use 1" worker. The token's field lost the focus. | Styles and wording | Names wrap. | `WebPageIT.fitsNarrowWindowsAndDistinguishesLongNames` |

Each test failed before its fix. The only cost is one pass over a job's records at its end.

## Messages

An independent tester (a model) who followed the manual met these.

| Case | Now | Test |
| --- | --- | --- |
| `getCounter` in a function was told not to add operators, and an empty cell as a glob gave a `NullPointerException`. | Each names its cause. | `DefinitionErrorsTest` |
| A script with CRLF, or one that is no side file, was to be "installed on every worker". | The message has all three causes. The launcher's error does not tell them apart. | `PipeTest.namesProgramThatIsNotInstalled` |
| `logs --branch` printed nothing for a wrong name. | It says so. An ended job has no list of branches, so the status stays 0. | `ObservabilityIT` |
| With a collector in `_JAVA_OPTIONS`, no command started. | That collector replaces the launcher's. Removing it from the variable would also change commands. | `LauncherIT.usesTheCollectorThatAVariableSelects` |
