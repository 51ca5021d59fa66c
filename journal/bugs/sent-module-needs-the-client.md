# A module that needs the client's files fails, or a worker imports those files

Found by an independent tester (a model) of [the import of sent modules](sent-modules-behave-differently.md), before the release of 0.6.0. 0.5.0 ran no statement of a module, and so had neither bug.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `load_panel()`, an `assert` or `CONFIG.update(k=os.environ["K"])` failed the job. | A statement without a name could not be recovered. | It is skipped, and the comparison of the variables restores its effects. |
| A default argument, a decorator, an `IntEnum` or a `namedtuple` with the client's values failed the job. | A definition's pickle was a reference to the statement that had failed. | The archive has a copy of such a definition. A worker uses it if the statement fails, or its result cannot be made equal. |
| `@library.multiply(FACTOR)` kept the worker's factor, without an error. | The closure of a library's wrapper is no variable. | The wrapper is compared with its copy. |
| After `sys.path.insert(0, dirname(__file__))` on a shared volume, a worker ran files that had been edited since `map_batches`. | `__file__` is the client's, and the finder followed `sys.path`. | A sent module is found in the archive first. After the imports, the working directory and its precedence in `sys.path` are restored. |

A failed call of a library's setter still fails the job if [its state is not sent](library-state-is-not-sent.md) and a function names that library.

| Rejected | Why |
| --- | --- |
| Fall back to copies of all modules | It doubles each archive, and one unused definition would decide how all others behave. |
| Copy every definition | A wrapper such as tenacity's holds the time of its last call, so the identity changed in each run. `_definitions.py` selects by the statement. |
| Send the environment variables that a module names | It sends secrets that the function never reads. |

**Cost:** The copies count towards the 20 MiB, and are omitted where they do not fit.

**Tests:** `test_any_statement_can_need_what_only_the_client_has`, `test_module_does_not_hide_side_files_on_a_shared_volume` and `test_worker_imports_the_sent_files_despite_a_shared_volume`.
