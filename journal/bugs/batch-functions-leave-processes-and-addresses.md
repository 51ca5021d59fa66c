# Batches leave processes or deep paths, and pydantic changes a function's identity

Found by independent testers (models) of the clients and of the limits.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Each batch with a cached `ProcessPoolExecutor` left two more processes. | A batch ends with `os._exit`. | The interpreter is a subreaper, and kills its new children after each batch. | `test_processes_of_a_batch_end_with_it` |
| A batch that left a path above 4,096 bytes failed the job. | The search for changed files failed on it. | Such a path counts as changed, so the next batch gets a new interpreter. | `test_batch_can_leave_a_path_above_the_limit` |
| With a pydantic model in the script, nothing was reused and a repeated key was refused. | Its schema has strings such as `Model:94523107`, with `id(Model)`. | In a pickle, the address of a class after a colon becomes a serial number. | `test_address_of_a_class_is_no_part_of_the_identity` |

- Rejected: A process group for each batch would escape signals to the interpreter's group, and miss a shell's jobs.
- Cost: One read in `/proc` for each batch.
- Limit: `listOutputFiles` of `pipeByKey` still fails for such a path, since its list would be incomplete.
- Not a bug: `read_parquet(Path("run[1]/a.parquet"))` is refused by name, also if `run1` exists (`test_path_with_brackets_selects_no_other_file`).
