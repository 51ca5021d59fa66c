"""Runs a batch function for a Spotline worker.

This process loads the function, and forks for each batch. Every batch therefore starts from the
same memory, whichever batches the process has served before. A child has no other thread and
would wait forever for one, so a process whose function has started threads runs one batch itself.

Numbers are little-endian, and a frame is a 64-bit length and that many bytes. The standard input
has three frames: the definition, the input schema and the result schema. For each batch it then
has the number 1, frames with Arrow IPC messages, an empty frame and a random seed. The standard
output has a STATUS, and for each batch an IPC stream and a STATUS. After any failure the process
exits, and its standard error has the cause.
"""

from __future__ import annotations

import base64
import contextlib
import dis
import fcntl
import gc
import importlib
import inspect
import os
import pathlib
import random
import resource
import signal
import struct
import sys
import termios
import time
import traceback
import types
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NoReturn

MIN_PYTHON_VERSION = (3, 10)
PICKLE_PREFIX = "cloudpickle/"
NUMBER_BYTES = 8

# A marker, whether a signal can have shortened the result, whether the process accepts another
# batch, and the CPU seconds so far.
STATUS = struct.Struct("<4s??xxd")

# The exit statuses of a batch that has succeeded. The function itself can exit with 0.
FINISHED_STATUS = 100
SIGNAL_SENSITIVE_STATUS = 101

# The worker keeps one message of the result on its heap, and this size stays in the CPU's cache.
RESULT_MESSAGE_BYTES = 1 << 20
MIN_REPORTED_IMPORT_COUNT = 20
LOG_TIMEOUT_SECONDS = 1

# An import starts these threads, and no call waits for them.
BACKGROUND_THREAD_PREFIXES = ("jemalloc", "polars-ooc")

pa: Any


class UsageError(Exception):
    """A failure whose traceback would show only this file."""


def restart_with_variables(core_count: str) -> None:
    """Python and its libraries read these at their start, and an image inherits no variable."""
    variables = {
        "PYTHONHASHSEED": "0",
        "OMP_NUM_THREADS": core_count,
        "OPENBLAS_NUM_THREADS": core_count,
        "MKL_NUM_THREADS": core_count,
        "POLARS_MAX_THREADS": core_count,
        # Each batch gets new memory, and page faults of 4 KiB cost more than most functions.
        "ARROW_DEFAULT_MEMORY_POOL": "system",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864"
        ":glibc.malloc.mmap_threshold=33554432",
    }
    if not variables.items() <= os.environ.items():
        os.execve(
            sys.executable,
            [sys.executable, *sys.orig_argv[1:]],
            {**os.environ, **variables},
        )


def read_bytes(descriptor: int, length: int) -> memoryview:
    """Reads no further, because the following bytes can belong to a child."""
    content = remainder = memoryview(bytearray(length))
    while remainder:
        byte_count = os.readv(descriptor, [remainder])
        if byte_count == 0:
            # The worker has closed the interpreter.
            os._exit(1)
        remainder = remainder[byte_count:]
    return content


def read_number(descriptor: int) -> int:
    return int.from_bytes(read_bytes(descriptor, NUMBER_BYTES), "little")


def read_frame(descriptor: int) -> memoryview:
    return read_bytes(descriptor, read_number(descriptor))


class SecondCopyGuard:
    """An import finder that refuses the source of a module whose state is in the client."""

    def __init__(self, module_names: Iterable[str]) -> None:
        self.module_names = set(module_names)

    def find_spec(self, name: str, path: Any, target: Any = None) -> None:
        # Without a source, the import raises ModuleNotFoundError, which libraries expect.
        if name in self.module_names and any(
            finder.find_spec(name, path, target)
            for finder in sys.meta_path
            if finder is not self
        ):
            raise UsageError(
                f"importing {name} would load a second copy of a module that the submitting"
                f" program has imported; add `import {name}` inside the batch function, so that"
                " the program's module is sent"
            )


def register_modules(modules: Mapping[str, types.ModuleType | None]) -> None:
    """A serialized function calls this with its program's modules, None for those not sent."""
    sys.modules.update({name: module for name, module in modules.items() if module})
    sys.meta_path.insert(0, SecondCopyGuard(modules))


def load_function(definition: str) -> Any:
    function: Any
    if definition.startswith(PICKLE_PREFIX):
        _, version, content = definition.split("/", 2)
        own_version = f"{sys.version_info.major}.{sys.version_info.minor}"
        if version != own_version:
            raise UsageError(
                f"the function was serialized by Python {version}, but {sys.executable} on the"
                f" worker is Python {own_version}; choose an interpreter of version {version}"
                " with the option python or environment"
            )
        function = importlib.import_module("cloudpickle").loads(
            base64.b64decode(content)
        )
    else:
        module_name, name = definition.split(":")
        function = importlib.import_module(module_name)
        for attribute in name.split("."):
            function = getattr(function, attribute)
    return function() if inspect.isclass(function) else function


def list_imports(code: types.CodeType) -> Iterator[tuple[str, tuple[str, ...]]]:
    """Yields the module and the names of each absolute import statement."""
    # An import follows its level and its names.
    arguments: list[Any] = [None, None]
    for instruction in dis.get_instructions(code):
        if instruction.opname == "IMPORT_NAME" and arguments[0] == 0:
            yield instruction.argval, arguments[1] or ()
        elif instruction.opname != "EXTENDED_ARG":
            arguments = [arguments[1], instruction.argval]
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from list_imports(constant)


def preload_modules(existing_functions: set[Any]) -> None:
    """Imports what each batch would otherwise import again. It depends only on the function."""
    library_globals = {
        id(vars(module))
        for module in list(sys.modules.values())
        if type(module) is types.ModuleType
        and not str(vars(module).get("__file__")).startswith(os.getcwd() + os.sep)
    }
    imports = {
        statement
        for function in list_functions() - existing_functions
        if id(function.__globals__) not in library_globals
        for statement in list_imports(function.__code__)
    }
    for module_name, names in [("numpy.random", ()), *sorted(imports)]:
        # The function reports the error if it executes the statement.
        with contextlib.suppress(Exception):
            __import__(module_name, fromlist=names)


def list_functions() -> set[Any]:
    return {value for value in gc.get_objects() if type(value) is types.FunctionType}


def list_threads() -> set[str]:
    thread_ids = set()
    for thread in pathlib.Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text(errors="replace")
            if not name.startswith(BACKGROUND_THREAD_PREFIXES):
                thread_ids.add(thread.name)
    return thread_ids


def list_file_offsets() -> dict[int, int]:
    """A child shares the offsets of open files, so the parent restores them."""
    offsets = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def is_convertible(actual: Any, expected: Any) -> bool:
    """Returns whether `actual` has a cast to `expected` that keeps each value or fails."""
    kinds = pa.types
    if actual == expected or kinds.is_null(actual):
        return True
    if kinds.is_dictionary(actual):
        return is_convertible(actual.value_type, expected)
    if kinds.is_list(expected):
        return hasattr(actual, "value_type") and is_convertible(
            actual.value_type, expected.value_type
        )
    if kinds.is_struct(expected):
        return (
            kinds.is_struct(actual)
            and [field.name for field in actual] == [field.name for field in expected]
            and all(
                is_convertible(a.type, b.type)
                for a, b in zip(actual, expected, strict=True)
            )
        )
    if kinds.is_string(expected) or kinds.is_binary(expected):
        return str(expected) in str(actual) and actual.num_fields == 0
    if kinds.is_floating(expected) and kinds.is_integer(actual):
        return True
    if kinds.is_float64(expected):
        return bool(kinds.is_floating(actual))
    return any(
        is_kind(actual) and is_kind(expected)
        for is_kind in (
            kinds.is_integer,
            kinds.is_decimal,
            kinds.is_timestamp,
            kinds.is_date,
        )
    )


def convert_table(table: Any, schema: Any) -> Any:
    def describe_mismatch() -> str:
        actual, expected = (
            ", ".join(f"{field.name}: {field.type}" for field in fields)
            for fields in (table.schema, schema)
        )
        return f"the function returned the schema ({actual}), expected ({expected})"

    if sorted(table.schema.names) != sorted(schema.names):
        raise UsageError(describe_mismatch())
    columns = []
    for field in schema:
        column = table.column(field.name)
        if column.type != field.type:
            if len(column) > 0 and not is_convertible(column.type, field.type):
                raise UsageError(
                    f'{describe_mismatch()}; column "{field.name}" differs'
                )
            try:
                if pa.types.is_dictionary(column.type):
                    # pyarrow cannot decode every value type, such as the string_view of Polars.
                    column = column.cast(pa.dictionary(pa.int64(), field.type))
                column = (
                    column.cast(field.type) if len(column) else pa.array([], field.type)
                )
            except pa.ArrowException as error:
                raise UsageError(
                    f'column "{field.name}" of the result does not fit {field.type}: {error}'
                ) from None
        columns.append(column)
    return pa.Table.from_arrays(columns, schema=schema)


def list_tables(result: Any) -> Iterator[Any]:
    pandas = sys.modules.get("pandas")
    if isinstance(result, pa.RecordBatch):
        yield pa.Table.from_batches([result])
    elif pandas is not None and isinstance(result, pandas.DataFrame):
        yield pa.Table.from_pandas(result, preserve_index=False)
    elif isinstance(result, Mapping):
        for name, column in result.items():
            # pyarrow would make a row of each character, byte or key.
            if isinstance(column, (str, bytes, bytearray, Mapping)):
                raise UsageError(
                    f'column "{name}" of the result is one {type(column).__name__}, expected a'
                    " list or an array; convert rows with pyarrow.Table.from_pylist"
                )
        yield pa.table(dict(result))
    elif hasattr(result, "__arrow_c_stream__") and hasattr(result, "schema"):
        yield result if isinstance(result, pa.Table) else pa.table(result)
    elif isinstance(result, Iterable) and not isinstance(result, (str, bytes)):
        for item in result:
            yield from list_tables(item)
    else:
        raise UsageError(
            f"the function returned a value of type {type(result).__name__}; return a"
            " pyarrow.RecordBatch or Table, a dict of columns, a DataFrame, or an iterable of those"
        )


class Runner:
    def __init__(self) -> None:
        global pa
        self.input = os.dup(0)
        self.output = os.dup(1)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.dup2(2, 1)
        sys.stdout = sys.stderr
        definition = str(read_frame(self.input), "utf-8")
        pa = importlib.import_module("pyarrow")
        self.input_schema, self.result_schema = (
            pa.ipc.read_schema(pa.py_buffer(read_frame(self.input))) for _ in range(2)
        )
        # These import pyarrow.compute, and pandas if it is installed.
        pa.table({"value": pa.array([0]).cast(pa.float64())})
        # This starts pyarrow's threads, which are prepared for a fork.
        pa.set_io_thread_count(1)
        importlib.import_module("pyarrow.csv").read_csv(pa.py_buffer(b"value\n0\n"))
        existing_threads = list_threads()
        existing_functions = list_functions()
        self.function = load_function(definition)
        preload_modules(existing_functions)
        self.can_fork = list_threads() <= existing_threads
        # A file that a batch leaves behind costs a new interpreter.
        sys.dont_write_bytecode = True
        self.file_offsets = list_file_offsets()
        # A collection in a child would copy the pages of all objects.
        gc.freeze()

    def write_status(self, exit_status: int, accepts_batch: bool) -> None:
        cpu_seconds = sum(os.times()[:4])
        is_signal_sensitive = exit_status == SIGNAL_SENSITIVE_STATUS
        wait_for_log()
        os.write(
            self.output,
            STATUS.pack(b"SPOT", is_signal_sensitive, accepts_batch, cpu_seconds),
        )
        # Returns when the next batch starts.
        read_number(self.input)

    def serve_batches(self) -> None:
        self.write_status(FINISHED_STATUS, accepts_batch=True)
        if not self.can_fork:
            print(
                "Loading the function has started threads, so each batch needs a new interpreter"
            )
            self.write_status(self.run_batch(is_first=False), accepts_batch=False)
        is_first = True
        while self.can_fork:
            with warnings.catch_warnings():
                warnings.simplefilter("ignore", DeprecationWarning)
                pid = os.fork()
            if pid == 0:
                os._exit(self.run_batch(is_first))
            status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            if status not in (FINISHED_STATUS, SIGNAL_SENSITIVE_STATUS):
                exit_like_child(status)
            is_first = False
            for descriptor, offset in self.file_offsets.items():
                os.lseek(descriptor, offset, os.SEEK_SET)
            self.write_status(status, accepts_batch=True)

    def read_batch(self) -> Any:
        parts = []
        while frame := read_frame(self.input):
            parts.append(
                pa.ipc.read_record_batch(pa.py_buffer(frame), self.input_schema)
            )
        return pa.Table.from_batches(parts).combine_chunks().to_batches()[0]

    def run_batch(self, is_first: bool) -> int:
        """Returns the exit status of a child."""
        batch = self.read_batch()
        seed = read_number(self.input)
        random.seed(seed)
        if "numpy.random" in sys.modules:
            sys.modules["numpy.random"].seed(divmod(seed, 1 << 32))
        module_count = len(sys.modules)
        with (
            open(self.output, "wb", closefd=False) as sink,
            pa.ipc.new_stream(sink, self.result_schema) as writer,
        ):
            for result in list_tables(self.function(batch)):
                table = convert_table(result, self.result_schema)
                message_count = 1 + table.nbytes // RESULT_MESSAGE_BYTES
                writer.write_table(
                    table, max_chunksize=1 + table.num_rows // message_count
                )
        if is_first:
            report_imports(list(sys.modules)[module_count:])
        sys.stderr.flush()
        has_run_process = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss > 0
        has_handler = signal.getsignal(signal.SIGTERM) != signal.SIG_DFL
        return (
            SIGNAL_SENSITIVE_STATUS
            if has_run_process or has_handler
            else FINISHED_STATUS
        )


def wait_for_log() -> None:
    """The worker gives a line to the task that uses this process when it reads the line."""
    deadline = time.monotonic() + LOG_TIMEOUT_SECONDS
    with contextlib.suppress(OSError):
        while (
            any(fcntl.ioctl(2, termios.FIONREAD, bytes(4)))
            and time.monotonic() < deadline
        ):
            time.sleep(0.001)


def report_imports(module_names: list[str]) -> None:
    if len(module_names) >= MIN_REPORTED_IMPORT_COUNT:
        print(
            f"Each batch imports {len(module_names)} modules again, such as {module_names[0]};"
            " import them in the function's own code, or in the constructor of a class"
        )


def exit_like_child(status: int) -> NoReturn:
    if status < 0:
        print(
            f"the function's process was killed by {signal.Signals(-status).name}",
            flush=True,
        )
    elif status == 0:
        print("the function ended its process instead of returning", flush=True)
    os._exit(128 - status if status < 0 else status or 1)


def report_failure(error: BaseException) -> None:
    if isinstance(error, UsageError):
        print(error, file=sys.stderr)
        return
    entry = error.__traceback__
    while entry is not None and entry.tb_frame.f_globals is globals():
        entry = entry.tb_next
    traceback.print_exception(type(error), error, entry)
    if isinstance(error, ModuleNotFoundError):
        print(
            f"{sys.executable} on the worker lacks the module {error.name}; install it there,"
            " or provide it as a side file or in an environment",
            file=sys.stderr,
        )


def run_interpreter() -> None:
    """Also handles the exceptions of a child."""
    try:
        if sys.version_info < MIN_PYTHON_VERSION:
            raise UsageError(f"{sys.executable} is older than Python 3.10")
        restart_with_variables(sys.argv[1])
        Runner().serve_batches()
    except BaseException as error:  # noqa: BLE001
        report_failure(error)
    finally:
        sys.stderr.flush()
        os._exit(1)


if __name__ == "__main__":
    run_interpreter()
