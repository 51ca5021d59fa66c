# A batch function sees a library without the program's changes

- Found by: an independent tester (a model) of batch functions. 0.5.0 has it too.
- Symptom: After `library.FACTOR = 5`, `numpy.seterr(...)` or `os.environ["MODE"] = ...`, a worker computed with the defaults, and the job completed.
- Cause: Only the variables of the program's own modules were sent.
- Fix: The client finds the writes in the program's source, and in the source of the library's functions that the program calls as setters. Their targets become variables, which a worker compares and assigns like a module's. `settings.py` lists common settings that are in no variable.

| Rejected | Why |
| --- | --- |
| Compare all of a library's variables with the worker's | Caches, paths and the constants of another version differ too. |
| Compare them with an import in a new process | It takes seconds, and still reports caches and lazy initialization. |
| Repeat the program's calls on a worker | The source does not show whether a call has run, and a call can write to a server. |
| Refuse any unknown setter | `pyarrow.set_cpu_count` or `polars.Config.set_tbl_rows` would fail programs that are right. |

- Limit: State in compiled code, or behind a call with arguments (`library.get_table("a")["k"] = 1`), is still the worker's. So is an environment variable that only a library reads. `test_library_has_state_that_only_its_code_can_reach` is expected to fail.
- Cost: CPU seconds in `map_batches`, measured under load: a lambda 0.010 to 0.014 before, and 0.014 to 0.018 now. With 30 modules of the program, 0.016 before, and now 0.15 to 0.18 for the first call and 0.04 for later ones. A dict of 500,000 strings with colons, 0.8 to 0.9 before and 1.1 now.
- Tests: `test_library_has_the_changes_of_the_program`, `test_results_of_getters_have_the_changes_of_the_program`, `test_settings_of_common_libraries_are_sent`, `test_unused_changes_are_not_sent` and `test_library_state_that_cannot_be_sent_fails_the_job`.
