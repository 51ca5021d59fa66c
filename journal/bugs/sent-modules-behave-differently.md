# A batch function computes other values on a worker than in its program

Found by an independent tester (a model) of the clients, in 0.5.0.

| How it showed | Cause |
| --- | --- |
| `__subclasses__()` was empty, `globals()` lacked names, closures no longer shared a variable, enum aliases and a `decimal` rounding mode were lost. | A module was rebuilt from the pickled objects that the code named. Its source never ran. |
| `from random import random` gave 10 distinct values in 10,000 draws. | The pickle had a copy of the global generator, which no batch seeded. |
| A constructor drew other numbers in each interpreter. | Seeding came after the load. |
| `os.environ[...] = ...; import scaling` read the default. | The load imported every module that the bytecode named. |
| A module that only the function imported was absent, or was the worker's. | Only `sys.modules` was searched. |
| An unchanged program got `idempotency_conflict` and no reuse. A set had three orders in three runs. | The bytes depended on the hash seed, and on the identity of strings, which cached bytecode changes. |
| Libraries on `PYTHONPATH` could not be serialized. | All files outside site-packages counted as the program's. |
| A `Pool` could not pickle the script's function, and a child's `sys.exit` corrupted the result. | The script was not `__main__` on a worker, and children kept the worker's pipe. |

## Fix

The client sends a ZIP file with the sources of the modules that the function can import. The worker seeds the generators, and imports them.

An import alone would lose what the program has assigned since. So the client also pickles each variable that the code can read, including class attributes and functions' code, defaults and cells.
The worker pickles its own in the same way, and **assigns only those that differ**. Variables that share an object form one pickle, so they still share it. An unchanged module is exactly what its import made.
Equal values need equal bytes for this, as for the job's identity: sets are sorted, equal strings are one object, and code has no directory.

A script cannot be imported, so its definitions remain cloudpickle's, with one namespace, shared cells, enum aliases, and no second call of `__init_subclass__`.

| Rejected | Why |
| --- | --- |
| Only import | `settings.FACTOR = 5` in the script would be lost silently. |
| Assign every variable | That rebuilds the module again: a library that holds the imported object would have another than the module. |
| Find the changes by a second import in the client | It repeats side effects there, and misses what differs only on a worker, such as an environment variable. |
| Compare all variables, used or not | `START_TIME = time.time()` would change the identity in each run. |
| Fail at any top-level statement that fails on a worker | A module with `import spotline`, or that reads a local file, worked in 0.5.0. Such a statement's names get the client's values. |
| Keep the import's value of a variable that cannot be pickled | The program may have opened another file in it. Its use fails by name. |

A wrong guess: any object in two pickles should join their variables. The class of code objects and numpy's dtypes then joined everything.

## Cost

| CPU seconds in `map_batches` (measured under load) | 0.5.0 | Now |
| --- | --- | --- |
| A lambda; 1 KB became 42 KB, with the loader | 0.013 to 0.017 | 0.043 to 0.047 |
| An array of 8 MB | 0.04 to 0.05 | 0.07 |
| A dict of 500,000 strings | 0.14 to 0.16 | 0.9 to 1.1 |
| A set of 500,000 strings | 0.17 to 0.21 | 2.0 (one run) |

- A module's top-level statements run once for each interpreter, and any edit of its file runs the stage again.
- An import inside the function is repeated for each batch. The task's log says so from 20 modules.
- A traceback names a script's file and line, without the line's text.
- Still not sent: the state of libraries, such as a value inside `functools.cache` that the program has modified.
- A library can put an address into a script's class, as pydantic does. The identity then differs in each run, unless the class is in a module.

Tests: `python/tests/test_programs.py`.
