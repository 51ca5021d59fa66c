# A skipped statement loses its effect, and a copied wrapper changes the identity

Found by an independent tester (a model) of the fixes for [modules](sent-module-needs-the-client.md) and [libraries](library-state-is-not-sent.md), with ordinary programs, before the release of 0.6.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `os.environ.update(json.load(open(path)))` in a module, the job completed with defaults. | The worker skipped the failed statement, and only variables that are set by name were sent. | If the program sets a computed name, each changed variable that a function names is sent. |
| So it did after `matplotlib.rc_file(path)`, a setter in a `with` block or a helper, or `get_table("a").update(...)` on a cached function. | Only a failure in the first line of a top-level setter prevented the skip. | So does one in a library's other procedures, in a block with a setter, and in a write to a cached result. |
| With `@numba.njit(int64(int64[:]))`, or tenacity's or cachetools' decorator after a call in the client, nothing was reused and a repeated key was refused. | The wrapper's copy has a random id or a clock reading. | A library's object is not copied. Literal containers, arithmetic, loggers and locks are constant options. |
| `pandas.set_option("plotting.backend", ...)` or `boto3.setup_default_session` failed the job. | The worker imported the backend, and a session cannot be pickled. | The option is stored without an import. boto3 describes the process, and so is the worker's. |

- Rejected: Failing a whole function that contains a setter would break `MODEL = load_model()`, whose value a worker can restore.
- Cost: A stateless procedure of a used library that fails on a worker fails the job again, unless it is in the standard library or has a writer's name, such as `numpy.save`.
- Open: A statement is still skipped if its function fails before it reaches the library's call. A wrapper with a computed or imported option is still copied with its clock readings. Both have a test that is expected to fail.
- Not changed: `[0, numpy.True_]` in a result is now refused, as `[0, True]` always was.
- Tests: `test_statement_whose_effect_is_not_sent_is_not_skipped`, `test_any_statement_can_need_what_only_the_client_has` and `test_worker_needs_no_plotting_backend_or_client_session`.
