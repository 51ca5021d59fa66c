"""The events of a run, and their files. Times are seconds since the Unix epoch."""

import dataclasses
import json
import os
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar, get_args

Json = dict[str, Any]
CACHE_PREFIX = "cluster/state/caches/"
# Starts the key of a job that runs after all faults and other jobs.
FAULT_FREE_KEY_PREFIX = "fault-free-"
# A job's key follows this prefix in the destination of its export.
EXPORT_PREFIX = "output/exports/"
SUCCESS_MARKER_NAME = "_SUCCESS"
# The only kind of job with a jar that has other code.
REVISED_JOB_KIND = "resumable_revised"


@dataclass
class Settings:
    seed: int
    # The largest difference between the clocks that stamp the history.
    clock_tolerance: float
    slot_count: int
    # The SHA-256 of each file of a failure-free run, by job kind.
    expected_files: dict[str, dict[str, str]]
    # The stages of the submitted graph, by job kind.
    stages: dict[str, list[Json]]
    # A directory has no request log: only the writes of its remaining files are known.
    has_directory_store: bool = False
    # The result of `expand_branches`, by job kind.
    branch_stages: dict[str, list[Json]] = field(default_factory=dict)


@dataclass
class Submission:
    """A job that a client is about to submit. `key` is its idempotency key and name."""

    key: str
    kind: str
    output_uri: str
    policy: str
    min_worker_count: int
    delay_millis: int
    time: float
    retention_seconds: int = 0
    retains_completed: bool = False
    resumed_job_id: str = ""
    rerun_stages: list[str] = field(default_factory=list)
    # The jar's comment, in a job with retention.
    jar_variant: int = 0
    cache_name: str = ""
    # The output of the job that a chained query reads.
    input_uri: str = ""

    def identify_jar(self) -> tuple[bool, int]:
        return self.kind == REVISED_JOB_KIND, self.jar_variant


@dataclass
class Call:
    """One HTTP request to one coordinator. A `status` of 0 means no reply."""

    operation: str
    # The key of the job that the call concerns, or empty.
    key: str
    address: str
    start: float
    end: float
    status: int
    code: str = ""
    message: str = ""
    reports: list[Json] = field(default_factory=list)
    # Only of the operations export and list_retained. Of delete_cache, the request's name.
    reply: Json = field(default_factory=dict)


@dataclass
class ExportRead:
    """What a reader saw at the destination of job `key`'s export. It reads the marker first."""

    key: str
    start: float
    end: float
    has_marker: bool = False
    files: dict[str, str] = field(default_factory=dict)


@dataclass
class FinalRetention:
    """What is still retained after every retention has expired or was deleted."""

    job_ids: list[str]
    worker_files: list[str]


@dataclass
class OutputRead:
    """What a reader saw at an output path. `job_id` is empty without a manifest."""

    uri: str
    start: float
    end: float
    job_id: str = ""
    files: dict[str, str] = field(default_factory=dict)
    objects: list[str] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    failed_branches: list[str] = field(default_factory=list)


@dataclass
class ProcessEvent:
    """`step` is start, stop (by the checker) or exit (by the process itself)."""

    process: str
    step: str
    time: float
    detail: str = ""
    # The real-time clock minus the monotonic clock, on the process's machine.
    clock_offset: float = 0


@dataclass
class SignalEffect:
    """Whether the kill or pause of a worker has reached its `jvm_count` JVMs."""

    process: str
    action: str
    time: float
    jvm_count: int
    is_effective: bool


@dataclass
class Fault:
    name: str
    time: float
    targets: list[str] = field(default_factory=list)
    value: float = 0


@dataclass
class Decision:
    """An entry of the decision log."""

    number: int
    group_epoch: int
    leader_epoch: int
    records: list[Json]
    error: str = ""


@dataclass
class FinalState:
    """The cluster at the end of the fault-free period."""

    time: float
    reports: list[Json]
    job_logs: dict[str, list[str]]
    cluster_errors: list[str]
    temporary_objects: list[str]
    unfinished_uploads: list[str] = field(default_factory=list)
    hanging_command_count: int = 0
    # The last status change of each temporary object in a directory, which has no request log.
    file_times: dict[str, float] = field(default_factory=dict)


@dataclass
class TaskEvent:
    key: str
    operator: str
    partition_index: int
    step: str
    time: float
    process: str


@dataclass
class StoreRequest:
    """A line of the store's request log. `path` is bucket/key."""

    operation: str
    path: str
    start: float
    end: float
    status: int
    fault: str = ""


Event = (
    Settings
    | Submission
    | Call
    | OutputRead
    | ExportRead
    | FinalRetention
    | ProcessEvent
    | SignalEffect
    | Fault
    | Decision
    | FinalState
    | TaskEvent
    | StoreRequest
)
EVENT_TYPES = {event_type.__name__: event_type for event_type in get_args(Event)}
E = TypeVar("E", bound=Event)


class Recorder:
    """Appends events to a new file in `directory`. Thread-safe."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        # A file here makes the next task crash, or the next command hang.
        self.trigger_directory = directory / "triggers"
        name = f"events-{time.time_ns()}-{os.getpid()}.jsonl"
        self.file = (directory / name).open("a", buffering=1)
        self.lock = threading.Lock()

    def record_event(self, event: Event) -> None:
        line = json.dumps({"type": type(event).__name__, **dataclasses.asdict(event)})
        with self.lock:
            self.file.write(line + "\n")


@dataclass
class History:
    events: list[Event]

    def select_events(self, event_type: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, event_type)]


def read_complete_lines(path: Path) -> list[str]:
    """Omit the partial last line that a killed writer can leave."""
    return path.read_text().split("\n")[:-1]


def read_store_requests(path: Path) -> list[StoreRequest]:
    requests = []
    for line in map(json.loads, read_complete_lines(path)):
        if line.get("bucket") in ("cluster", "output"):
            requests += [
                StoreRequest(
                    line.get("operation", ""),
                    f"{line['bucket']}/{key}",
                    line["start"],
                    line["end"],
                    line["status"],
                    line.get("fault") or "",
                )
                for key in line.get("keys") or [line.get("key", "")]
            ]
    return requests


def read_history(directories: list[Path]) -> History:
    """Merge the files that the machines of one run wrote to `directories`."""
    history = History([])
    for directory in directories:
        for path in sorted(directory.glob("events-*.jsonl")):
            for fields in map(json.loads, read_complete_lines(path)):
                history.events.append(EVENT_TYPES[fields.pop("type")](**fields))
        for path in directory.glob("*.requests"):
            history.events += read_store_requests(path)
    clock_offsets = {
        event.process: event.clock_offset
        for event in history.select_events(ProcessEvent)
        if event.step == "start"
    }
    for directory in directories:
        for path in directory.glob("*.tasks"):
            for line in read_complete_lines(path):
                key, operator, index, step, nanos = line.split()
                event_time = int(nanos) / 1e9 + clock_offsets[path.stem]
                history.events.append(
                    TaskEvent(key, operator, int(index), step, event_time, path.stem)
                )
    return history
