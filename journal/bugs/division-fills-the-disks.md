# Division could fail a job that fits undivided

Found by a reviewer (a model) of the [journal](../repeated-execution.md).

- **Symptom:** a job whose stages fit undivided could fail on full disks.
- **Cause:** pieces and extracts may take a quarter of a disk, and are never evicted. A disk that they had filled counted as evidence against the job.
- **Fix:** where full disks would fail a job that has such files, its stages run undivided instead, and the faults start anew. Doing so at the first full disk would discard expensive pieces needlessly.
- **Cost:** a job that fits neither way fails after a second wait, of up to 4 minutes.
- **Test:** `TaskDivisionTest.runsUndividedBeforeAFullDiskFailsTheJob`.
