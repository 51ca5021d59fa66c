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
- Remaining: `checkpoint_durability` sees no uploads to a directory store. Network partitions define no shortage.
- Cost: None in the product.
- Test: `test_excuses_only_*`, `test_excuses_unlogged_object_only_after_an_earlier_store_kill`, `test_rejects_completion_of_tasks_in_a_shortage`
  and `test_rejects_running_job_while_its_workers_are_paused` in `testbed/promises/test_checks.py`
