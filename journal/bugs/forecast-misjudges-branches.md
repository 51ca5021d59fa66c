# Forecasts and autoscaling misjudged jobs with branches

Found by an independent tester (a model) who followed the manual as a user; the third row by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The forecast omitted the cohort, so the fleet shrank and missed the deadline. | The earlier job was ignored while a branch was unfinished. | `BranchTimes` estimates the branches, and the other stages are scaled from the earlier job, the cohort's by the number of branches. Without an earlier job, the controller holds all usable spot workers. |
| After the last branch, the forecast was 7 to 13 times too high. | Template stages have no results, so all their time counted as remaining. | They are left out. |
| One worker with 500 waiting branches counted as a demand of a few workers. | Branches start only for free slots, so each startup time could at most double the fleet. | Each pending branch counts as one task, once the shared stages are complete. |

- **Rejected:** Scaling the template stages like any other. With a cache, one night computes 2 samples and the next 1,000, and the first is bound by latency. So the earlier job is only a prior,
  worth a tenth of the branches, for the slot time per byte and the number of busy slots.
- **Cost:** A pipeline's first run with a deadline saves nothing on prices. Each forecast visits the stages of the running branches.
- **Tests:** `BranchForecastTest`. Each second's forecast is within 12% for a third, the same and three times the earlier job's branches (scripted). Two of its tests, those of a first run, are guards that also passed before.
