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
import fcntl
import gc
import importlib
import inspect
import io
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
import warnings
import zipfile
from collections.abc import Iterable
from typing import Any, NoReturn

MIN_PYTHON_VERSION = (3, 10)
PICKLE_PREFIX = "cloudpickle/"
PROGRAM_DIRECTORY = ".spotline_program"
NUMBER_BYTES = 8
LOAD_SEED = 0
PR_SET_CHILD_SUBREAPER = 36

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
is_function_child = False


class UsageError(Exception):
    """A failure whose traceback would show only this file."""


def write_log(text: str) -> None:
    """The function's program can have replaced `print`, which `traceback` uses too."""
    sys.stderr.write(text + "\n")
    sys.stderr.flush()


def restart_with_variables(core_count: str) -> None:
    """Python and its libraries read these at their start, and an image inherits no variable."""
    variables = {
        "PYTHONHASHSEED": "0",
        # A batch ends without flushing the buffers of Python or C.
        "PYTHONUNBUFFERED": "1",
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


def seed_generators(seed: int) -> None:
    random.seed(seed)
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed(divmod(seed, 1 << 32))


def load_archive(content: bytes) -> Any:
    """The Python package sends the program's modules with the code that loads them."""
    if not content.startswith(b"PK"):
        raise UsageError(
            "the function was serialized by an earlier release of the Python package; upgrade the"
            " package, and run the program again"
        )
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        archive.extractall(PROGRAM_DIRECTORY)
    sys.path.insert(0, os.path.abspath(PROGRAM_DIRECTORY))
    return importlib.import_module("spotline_program.loading").load_function()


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
        function = load_archive(base64.b64decode(content))
    else:
        module_name, name = definition.split(":")
        function = importlib.import_module(module_name)
        for attribute in name.split("."):
            function = getattr(function, attribute)
    return function() if inspect.isclass(function) else function


def list_threads() -> set[str]:
    thread_ids = set()
    for thread in pathlib.Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name = (thread / "comm").read_text(errors="replace")
            if not name.startswith(BACKGROUND_THREAD_PREFIXES):
                thread_ids.add(thread.name)
    return thread_ids


def adopt_orphans() -> None:
    """The processes that a batch leaves then become children of this one."""
    with contextlib.suppress(ImportError):
        ctypes = importlib.import_module("ctypes")
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))


def list_children() -> set[int]:
    # A kernel can lack this file.
    with contextlib.suppress(FileNotFoundError):
        path = pathlib.Path("/proc/thread-self/children")
        return set(map(int, path.read_text().split()))
    return set()


def end_orphans(excluded_pids: set[int]) -> None:
    """Spares a process that has called setsid, as the worker does for a command."""
    spared_pids = set(excluded_pids)
    # The children of a killed process are the next orphans.
    while pids := list_children() - spared_pids:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError, ChildProcessError):
                is_detached = os.getsid(pid) != os.getsid(0)
                if not is_detached:
                    os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, os.WNOHANG if is_detached else 0)
        spared_pids |= pids


def list_file_offsets() -> dict[int, int]:
    """A child shares the offsets of open files, so the parent restores them."""
    offsets = {}
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
    return offsets


def list_unlinked_files(descriptors: Iterable[int]) -> dict[int, tuple[int, int]]:
    """Returns the size and time of each open file that no listing of a directory shows."""
    return {
        descriptor: (status.st_size, status.st_mtime_ns)
        for descriptor in descriptors
        if (status := os.fstat(descriptor)).st_nlink == 0
    }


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
        self.results = importlib.import_module("spotline_results")
        with contextlib.suppress(ImportError):
            importlib.import_module("numpy.random")
        existing_threads = list_threads()
        self.is_forking_batch = False
        self.child_handler: Any = None
        os.register_at_fork(after_in_child=self.detach_child)
        seed_generators(LOAD_SEED)
        self.function = load_function(definition)
        self.can_fork = list_threads() <= existing_threads
        # A file that a batch leaves behind costs a new interpreter.
        sys.dont_write_bytecode = True
        self.file_offsets = list_file_offsets()
        for descriptor in list_unlinked_files(self.file_offsets):
            # A write then changes the time, however coarse the file system's clock is.
            os.utime(descriptor, (0, 0))
        self.unlinked_files = list_unlinked_files(self.file_offsets)
        # A collection in a child would copy the pages of all objects.
        gc.freeze()

    def detach_child(self) -> None:
        """A process that the function forks must not use the worker's pipes as it unwinds."""
        global is_function_child
        is_function_child = not self.is_forking_batch
        self.is_forking_batch = False
        if is_function_child:
            with open(os.devnull, "r+b") as null_file:
                for descriptor in (self.input, self.output):
                    os.dup2(null_file.fileno(), descriptor, inheritable=False)

    def fork_batch(self) -> int:
        # If the load has ignored or handled SIGCHLD, this process would miss the child's status.
        handler = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self.child_handler = self.child_handler or handler
        self.is_forking_batch = True
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            pid = os.fork()
        if pid == 0 and self.child_handler:
            signal.signal(signal.SIGCHLD, self.child_handler)
        return pid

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
            write_log(
                "Loading the function has started threads, so each batch needs a new interpreter"
            )
            self.write_status(self.run_batch(is_first=False), accepts_batch=False)
        is_first = True
        adopt_orphans()
        load_children = list_children()
        while self.can_fork:
            pid = self.fork_batch()
            if pid == 0:
                os._exit(self.run_batch(is_first))
            status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            if status not in (FINISHED_STATUS, SIGNAL_SENSITIVE_STATUS):
                exit_like_child(status)
            is_first = False
            end_orphans(load_children)
            for descriptor, offset in self.file_offsets.items():
                os.lseek(descriptor, offset, os.SEEK_SET)
            self.write_status(
                status,
                accepts_batch=list_unlinked_files(self.file_offsets)
                == self.unlinked_files,
            )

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
        seed_generators(read_number(self.input))
        module_count = len(sys.modules)
        with (
            open(self.output, "wb", closefd=False) as sink,
            pa.ipc.new_stream(sink, self.result_schema) as writer,
        ):
            for table in self.results.list_tables(
                self.function(batch), self.result_schema
            ):
                message_count = 1 + table.nbytes // RESULT_MESSAGE_BYTES
                writer.write_table(
                    table, max_chunksize=1 + table.num_rows // message_count
                )
        if is_function_child:
            sys.exit()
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
        write_log(
            f"Each batch imports {len(module_names)} modules again, such as {module_names[0]};"
            " import them at the top of a module, or in the constructor of a class"
        )


def exit_like_child(status: int) -> NoReturn:
    if status < 0:
        write_log(
            f"the function's process was killed by {signal.Signals(-status).name}"
        )
    elif status == 0:
        write_log("the function ended its process instead of returning")
    os._exit(128 - status if status < 0 else status or 1)


def report_failure(error: BaseException) -> None:
    results = sys.modules.get("spotline_results")
    if isinstance(error, UsageError) or (
        results and isinstance(error, results.ResultError)
    ):
        write_log(str(error))
        return
    entry = error.__traceback__
    while entry is not None and entry.tb_frame.f_globals is globals():
        entry = entry.tb_next
    write_log("".join(traceback.format_exception(type(error), error, entry)).rstrip())
    if isinstance(error, ModuleNotFoundError):
        write_log(
            f"{sys.executable} on the worker lacks the module {error.name}; install it there,"
            " or provide it as a side file or in an environment"
        )


def run_interpreter() -> None:
    """Also handles the exceptions of a child."""
    try:
        if sys.version_info < MIN_PYTHON_VERSION:
            raise UsageError(f"{sys.executable} is older than Python 3.10")
        restart_with_variables(sys.argv[1])
        Runner().serve_batches()
    except BaseException as error:  # noqa: BLE001
        if (
            is_function_child
            and isinstance(error, SystemExit)
            and isinstance(error.code or 0, int)
        ):
            os._exit(int(error.code or 0))
        report_failure(error)
    finally:
        sys.stderr.flush()
        os._exit(1)


if __name__ == "__main__":
    run_interpreter()
