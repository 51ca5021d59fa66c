# The promise checker's exemptions are wider than their reasons

- Found by: a review (by a model) of the tests and the docs.
- Symptom: Four checks accepted histories that break their promises. No run had shown such a history.
- Cause and fix:
  - `no_rollback` skipped a whole job after any corruption, and every reused stage. It now excuses only the lineage of the corrupt checkpoint
    after the corruption, and one partition of a reused stage with its inputs.
  - `stalls` accepted the completion of any job that was submitted before a shortage. The tasks must now have ended before its detection.
    Paused workers count as absent.
  - `checkpoint_durability` accepted an unlogged object after any later restart of the store. The kill must now precede the record.
  - `cleanup` accepted each upload after the job's end, and each file in a directory. It now accepts only those after the second cleanup,
    and takes a file's time from the file system.
- Cost: None in the product.
- Test: `test_excuses_only_*`, `test_excuses_unlogged_object_only_after_an_earlier_store_kill`, `test_rejects_completion_of_tasks_in_a_shortage`
  and `test_rejects_running_job_while_its_workers_are_paused` in `testbed/promises/test_checks.py`

## Second reading

A developer (a model) who had not written them read the changes of `testbed/promises/checks/` from `059e595` to `88dc668`. **Two made a check less strict**, and are corrected:

- The upper bound on compute time added 8 s for each worker that ended up to 4 s before the job. For a job of 2 s after four losses, that gave 48 s instead of the earlier 32 s.
  A loss now counts for its overlap with the job, and the bound never exceeds the earlier one.
- `no_rollback` excused each input of a reused stage. Earlier, that input had to be reused itself, as it must again.

One new exemption has a valid reason: the lineage of a reused object that was corrupted. The changes of `stalls`, `cleanup`, `checkpoint_durability` and of the lower bound reject all that they
rejected before. But the lower bound counted a rebuild only if the first execution's worker had survived, so it missed the usual rebuild.

`0d71b84`, which closed seeds 11801, 11802, 11810 and 11815, is sound. It only selects the stage to which a logged task belongs, and every logged task is still checked.

## Further narrowing

The tests are in `testbed/promises/test_exemptions.py`.

| Check | Excused before | Excused now |
| --- | --- | --- |
| `stalls` | Workers behind a partition | Only partial and one-way partitions, which can leave a connection |
| `accounting` | Any wall time within twice any clock step | Only after a start of a coordinator whose clock was stepped |
| `accounting` | Rebuilds of lost results; failed and lost attempts; jobs that together exceed the slots | Failed and lost attempts after a fault that can delay results |
| `retention` | All clock steps, which were not injected | The delay of the submission, from which the expiry is measured |
| `checkpoint_reads`, `checkpoint_retention`, `retention` | A whole stage, if any of its objects was ever corrupted | That object and its replacement, after the corruption |
| `retention`, `exports` | Unlogged writes in any run with a restart of the store | Those that a kill of the store can have hidden |
| `cleanup` | Late uploads in any run with a clock step | As for the wall time |
| `commit_protocol` | Any manifest after a move | One with a change of leader during the publication, or sent before the completion |
| `output_reservation` | `output_exists` after any job inside the path | On S3, only while that job has objects |
| `failover` | Runs with pauses or empty disks of coordinators | None of these |
| `monotonic_times` | Lists, and billed times | None |
| `internal_errors` | Each exit of a node with any disk fault | Exits after a corruption, or of a process whose disk was full |

These stay, because they are as wide as their reasons:

- `no_rollback` judges only workers that are younger than the record, because the task log does not show a lease's time.
- A directory store has no request log, so its uploads are not seen. Store copies and committed file lists are documented.
- A job may have its output inside a completed one.

A second reader (a model) of fc098336 and 4102e7c6 found two cases that had become less strict. `stalls` skipped the part of a shortage
before a coordinator's resume, and now divides the shortage there. The simulator excused a failure among three or more broken workers, and no longer does.
