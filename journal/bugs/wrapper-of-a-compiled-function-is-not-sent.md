# A program that wraps `print` cannot run a batch function

- Found by: an independent tester (a model) of the clients. It is a regression of [sending a program's changes to libraries](library-state-is-not-sent.md), and in no release.
- Symptom: After `builtins.print = functools.partial(print, flush=True)`, a function that prints failed its job, with an empty message. Wrappers of `math.log` or `numpy.mean` failed by name. A program that silenced `print` lost the traceback of any failure.
- Cause: pickle names a compiled function by its variable, which now holds the wrapper, so the wrapper could not be sent. The runner and `traceback.print_exception` reported through the replaced `print`.
- Fix: If the program assigns that variable, the pickle refers to the worker's original, which the worker saves before it imports the program's modules. The runner writes to its standard error directly.
- Rejected: Reading the variable when the wrapper is loaded. A module's import can have replaced it by then, so the worker would wrap it twice and compute other values without an error.
- Cost: One lookup for each callable that is pickled by name; not measured.
- Tests: `test_wrapper_of_a_compiled_function_calls_the_original` and `test_failure_is_reported_although_print_is_replaced`.
