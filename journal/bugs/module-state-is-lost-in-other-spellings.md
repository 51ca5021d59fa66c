# Other spellings of a module's statement still lose their effect

Found by an independent tester (a model) of [the fix for skipped statements](skipped-statement-loses-its-effect.md), before the release of 0.6.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `os.environ \|= settings` or `os.environ.update(settings, MODE="a")`, the job completed with defaults. | `\|=` was no write, and one constant name hid the computed ones. | Any name that is no constant counts as computed. |
| So it did after a failed `matplotlib.rc_file(path)`, if the function imported the library itself or was in another module. | Only the variables of the calling module and of the script showed that the library is used. | Every library that the sent code refers to counts. |
| A `numba.njit` function whose default or option reads `os.environ` failed the job, or had the worker's value. | A library's object was never copied or compared. | It is copied if its statement reads the environment, and replaces the worker's. |
| With a set literal as a decorator's option, the identity differed between runs. | The literal was compared with a `repr` that depends on the hash seed. | A set is no constant option. |
| A worker looped forever on a failed `toolz.curry` definition. | Its copy is a reference to its own variable, so restoring it made no progress. | The job fails with the variable's name. |

- Cost: A numba function whose statement reads the environment has a new identity in each run, so its stage is not reused.
- Open: A function that reads an environment variable under a name from another variable gets the worker's value. A library's procedure is skipped if its block fails before it. Both have a test that is expected to fail. Failing every such block would break `with open(path) as file:` blocks whose values a worker can restore.
- Open: Of two `toolz.curry` definitions in an `if` statement, a worker uses the one that its own environment selects.
- Tests: `test_any_statement_can_need_what_only_the_client_has`, `test_statement_is_not_skipped_if_another_module_uses_its_library`, `test_set_in_a_decorator_keeps_the_identity` and `test_wrapper_that_is_pickled_by_name_fails_the_job`.

**Open side effect.** A top-level call of matplotlib that fails on a worker failed a job whose function does not use that library. It was seen once, and three forms with a stand-in library did not reproduce it, so it has no test. The probable cause is the union of all modules' libraries in `list_required_lines`; without it, a function in another module gets a wrong answer, which is worse.
