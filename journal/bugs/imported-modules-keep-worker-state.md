# A sent module keeps parts of the state of the worker's import

Found by an independent tester (a model) of the fix in [sent-modules-behave-differently.md](sent-modules-behave-differently.md), before the release of 0.6.0.
Each case is a small program that compares a value on a worker with its own.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `configure(factor=5)`, `settings.factor` was 1. | No code names a module's `__getattr__`, so it counted as unused. | It always counts as used. |
| A cached function gave 195 for 39, but 40 for 40. | The import had filled the cache before the worker assigned the client's factor. | After any assignment, the caches of the program's functions are cleared. |
| An enum's values, a `NamedTuple`'s defaults and a class's bases were the worker's. A deleted name existed, and `ABCMeta.register` was lost. | Only ordinary attributes were compared. | `structure.py` makes these variables too. What cannot be assigned, such as the value of an `IntEnum`, fails by name. |
| `isinstance(Mate("a"), Read)` was false for a base from a factory. | The script's reference was a copy of the class. | A module's variable defines such a base. |
| `CONFIG["k"] = os.environ["K"]` failed the job, and so did such an assignment in a class. | Only top-level statements that bind a name were recovered. | Both get the client's values. An assignment into a library still fails, since its state is not sent. |
| A `pandas.Categorical` or `Index` of dates with a missing value failed the job. | The check of dates made it a list, in which NaN is no null. | It becomes a `Series`. |

- **Rejected:** Clearing the caches always. An unchanged module would lose the identity of what its import has cached.
- **Cost:** Up to four more small pickles for each class, and one for each module. Not measured.
- **Still fails, by name:** a top-level call or `assert` that needs the client's files, a default argument that needs its environment, and a decorator that wraps only in the client.

Tests: `test_module_differs_from_the_import_of_a_worker` and `test_difference_that_cannot_be_assigned_fails_the_job` in `test_programs.py`, and `test_pandas_arrays_keep_their_missing_dates` in `test_results.py`.
