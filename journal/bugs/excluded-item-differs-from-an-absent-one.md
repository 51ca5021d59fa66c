# A damaged header refuses the job, and an excluded branch leaves traces

Found by an independent tester (a model) of reuse. Fixed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A branch that loads a damaged header refuses the whole submission. | Every exception of a definition was a refusal. | The item is left out of the plan, which lists it as a failed definition. That needs a format error in files that no other failed item has loaded. |
| The counters and rejects include a shared dataset that only the excluded branch reads. | Every stage outside branches was summed. | `ExcludedItems` finds the stages that a job without the item would lack. |
| A file of an output that only the excluded branch writes stays under `_parts/`. | The cleanup matched only the committed outputs. | After an exclusion, it matches the other names too. |

- **Options:** A stand-in branch that fails at once would need stages and gathered datasets, which a failed definition does not have.
- **Cost:** The planner does not know `--max-failed-branches`, so the leader refuses an excess, and the message lacks the line of the definition.
- **Open:** A counter that only an excluded branch declares stays in the report, with 0.
- **Tests:** `ExcludedBranchesTest`, `BranchSchedulingTest.omitsTheCountsOfASharedStageThatOnlyAFailedBranchReads`, `ObjectStoreContract.cleanupDeletesAnOutputThatOnlyAFailedBranchHasWritten`
