# `status` printed an end time for a stalled job

A lead of a reviewer (a model), reproduced in a unit test.

- **Symptom:** `status` printed a forecast for a stalled job.
- **Cause:** a stalled job's report keeps its last forecast. The web page omitted it, and the command line did not.
- **Fix:** `status` and the progress display omit it too. Warnings stay, as on the page.
- **Test:** `ProgressDisplayTest.printsTheForecastOnlyWhileTheJobMakesProgress`.
