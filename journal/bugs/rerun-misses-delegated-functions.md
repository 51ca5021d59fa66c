# `--rerun` missed the functions that an earlier stage runs

Found by an independent tester (a model) of resume. `--rerun` of an aggregation reused its combiner's sums, and `--rerun "write NAME"`
reused a named file's encoded records.

- **Cause:** The name was matched only against a stage's own operators, and these functions run in the stage before.
- **Fix:** A stage's identity lists the later operators and outputs whose functions it runs, and `--rerun` matches those too.
- **Cost:** The stage with the combiner runs again, including its other operators.
- **Test:** `ResumeIT.rerunOfAnAggregationOrANamedFileIncludesTheStagesThatRunItsFunctions`.
