"""Indexes a history by job, and bounds the time of each decision."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass, field

from promises.api_client import TERMINAL_STATES
from promises.branch_reference import PARTITIONS_PER_SAMPLE
from promises.history import (
    CACHE_PREFIX,
    Call,
    Decision,
    ExportRead,
    Fault,
    FinalRetention,
    FinalState,
    History,
    Json,
    OutputRead,
    ProcessEvent,
    Settings,
    SignalEffect,
    StoreRequest,
    Submission,
    TaskEvent,
)
from promises.programs import is_program

DECISION_PREFIX = "cluster/state/decisions/"
CHECKPOINT_PREFIX = "cluster/state/checkpoints/"
# Marks a copy of one file, which shares a checkpoint's directory but is no part of it.
STORE_COPY_MARKER = "/copy-"
CACHE_ENTRY_ID = re.compile(r"/(?:entries|data)/([0-9a-f]+-[0-9a-f]+)")
STORE_DAMAGE_FAULTS = ("cache_damage", "checkpoint_corruption", "output_damage")
DELETE_OPERATIONS = ("DELETE_OBJECT", "DELETE_OBJECTS")
WRITE_OPERATIONS = ("PUT_OBJECT", "COPY_OBJECT", "COMPLETE_UPLOAD")
# The longest time from the start of a coordinator's process to its reading of the system clock.
COORDINATOR_START_SECONDS = 5


@dataclass
class LoggedRecord:
    """A record that entered the decision log between `earliest` and `latest`."""

    fields: Json
    earliest: float
    latest: float


@dataclass
class Job:
    submission: Submission
    # Empty if a worker has planned the job.
    stages: list[Json]
    # These are numbered after `stages`.
    branch_stages: list[Json]
    ids: set[str] = field(default_factory=set)
    calls: list[Call] = field(default_factory=list)
    observations: list[tuple[Call, Json]] = field(default_factory=list)
    records: list[LoggedRecord] = field(default_factory=list)
    task_events: list[TaskEvent] = field(default_factory=list)
    final_report: Json = field(default_factory=dict)
    # An upper bound of the leader's clock minus the clients' clock.
    clock_offset: float = 0
    # An upper bound of the entries of the job's cache that were damaged before the job ended.
    damaged_entry_count: float = 0

    def __str__(self) -> str:
        return f"job={self.submission.key} id={','.join(sorted(self.ids))} kind={self.submission.kind}"

    def get_final_state(self) -> str:
        return str(self.final_report.get("state", "absent"))

    def select_calls(self, operation: str, status: int | None = None) -> list[Call]:
        return [
            call
            for call in self.calls
            if call.operation == operation and status in (None, call.status)
        ]

    def find_record(self, kind: str, stage: int | None = None) -> LoggedRecord | None:
        for record in self.records:
            if record.fields["kind"] == kind and stage in (
                None,
                record.fields.get("stage"),
            ):
                return record
        return None

    def get_earliest_time(self, kind: str, stage: int | None = None) -> float:
        record = self.find_record(kind, stage)
        return record.earliest if record else math.inf

    def get_first_reply_time(self, *states: str) -> float:
        """Return when a client first saw the job in one of `states`, or in any state."""
        return min(
            (
                call.end
                for call, report in self.observations
                if not states or report["state"] in states
            ),
            default=math.inf,
        )

    def get_stage(self, stage_index: int) -> Json:
        return (self.stages + self.branch_stages)[stage_index]

    def find_exclusion(self, branch_name: str | None) -> LoggedRecord | None:
        for record in self.records:
            if (
                record.fields["kind"] == "branch_failed"
                and record.fields["name"] == branch_name
            ):
                return record
        return None

    def identify_cache(self) -> tuple[str, int]:
        """Return the name and the generation, which is -1 without a logged submission."""
        record = self.find_record("submitted")
        generation = record.fields.get("cache_generation", 0) if record else -1
        return self.submission.cache_name, generation

    def get_cache_prefix(self) -> str:
        name, generation = self.identify_cache()
        return f"{CACHE_PREFIX}{name}/{generation}/"

    def is_in_cache(self, stage_index: int) -> bool:
        """Whether the stage's branch had an entry, and has not run unless that can be damaged."""
        record = self.find_record("submitted")
        indexes = record.fields.get("found_branch_indexes", []) if record else []
        branch_index = self.get_stage(stage_index).get("branch_index")
        return branch_index in indexes and (
            self.damaged_entry_count > 0
            or all(
                self.get_stage(self.find_task_stage(event)).get("branch_index")
                != branch_index
                for event in self.task_events
            )
        )

    def list_reused_stages(self) -> set[int]:
        return {
            stage
            for _, report in self.observations
            for stage in report.get("reused_stages", [])
        }

    def get_expiry_time(self) -> float:
        """Return 0 if the job retained nothing."""
        time = float(self.final_report.get("retained_until_epoch_seconds", 0))
        return time - self.clock_offset if time else 0

    def get_release_time(self) -> float:
        """Return the earliest time at which the job's retention can have ended."""
        deletions = self.select_calls("delete_retained")
        return min([self.get_expiry_time(), *(call.start for call in deletions)])

    def get_deletion_reply_time(self) -> float:
        deletions = self.select_calls("delete_retained", 200)
        return min((call.end for call in deletions), default=math.inf)

    def is_checkpoint_object(self, path: str, stage: int) -> bool:
        prefixes = tuple(f"{CHECKPOINT_PREFIX}{job_id}/{stage}/" for job_id in self.ids)
        return path.startswith(prefixes) and STORE_COPY_MARKER not in path

    def list_consumers(self, stage_index: int) -> list[int]:
        # Of a partitioned table, only the stage that shuffles it reads any partition.
        unread_kinds = (
            ("INPUT_KIND_BROADCAST", "INPUT_KIND_CONDITION")
            if "partitioned" in self.submission.kind
            else ()
        )
        return [*self.get_stage(stage_index).get("gathering_stages", [])] + [
            index
            for index, stage in enumerate(self.stages + self.branch_stages)
            if not stage.get("is_template")
            and any(
                source.get("stage_index", 0) == stage_index
                and source.get("kind") not in unread_kinds
                for source in stage.get("inputs", [])
            )
        ]

    def find_stage(self, operator: str) -> int:
        """Ignore the conditional stages, which repeat operators that log nothing or are skipped."""
        return next(
            index
            for index, stage in enumerate(self.stages)
            if operator in stage["operator_names"]
            and all(
                source.get("kind") != "INPUT_KIND_CONDITION"
                for source in stage.get("inputs", [])
            )
        )

    def find_task_stage(self, event: TaskEvent) -> int:
        """Return the stage of the task's own branch instead of a template stage."""
        name = f"s{event.partition_index // PARTITIONS_PER_SAMPLE}"
        for index, stage in enumerate(self.branch_stages, len(self.stages)):
            if (
                stage["branch_name"] == name
                and event.operator in stage["operator_names"]
            ):
                return index
        return self.find_stage(event.operator)


class Timeline:
    def __init__(self, history: History) -> None:
        (self.settings,) = history.select_events(Settings)
        (self.final_state,) = history.select_events(FinalState)
        self.tolerance = self.settings.clock_tolerance
        self.calls = history.select_events(Call)
        self.faults = history.select_events(Fault)
        self.signal_effects = history.select_events(SignalEffect)
        self.output_reads = history.select_events(OutputRead)
        self.export_reads = history.select_events(ExportRead)
        self.final_retentions = history.select_events(FinalRetention)
        self.process_events = sorted(
            history.select_events(ProcessEvent), key=lambda event: event.time
        )
        self.start_times = {
            event.process: event.time
            for event in self.process_events
            if event.step == "start"
        }
        self.end_times = {
            event.process: event.time
            for event in reversed(self.process_events)
            if event.step != "start"
        }
        self.decisions = sorted(
            history.select_events(Decision), key=lambda decision: decision.number
        )
        self.requests = history.select_events(StoreRequest)
        self.writes: dict[str, list[StoreRequest]] = defaultdict(list)
        for request in self.requests:
            if request.operation in WRITE_OPERATIONS and request.status == 200:
                self.writes[request.path].append(request)
        self.decision_writes = {
            int(path.removeprefix(DECISION_PREFIX)): requests[0]
            for path, requests in self.writes.items()
            if path.startswith(DECISION_PREFIX)
        }
        self.deletions = [
            request
            for request in self.requests
            if request.operation in DELETE_OPERATIONS and request.status in (200, 204)
        ]
        jobs_by_key = {
            submission.key: Job(
                submission,
                []
                if is_program(submission.kind)
                else self.settings.stages[submission.kind],
                self.settings.branch_stages.get(submission.kind, []),
            )
            for submission in history.select_events(Submission)
        }
        self.jobs = list(jobs_by_key.values())
        for call in self.calls:
            if call.key:
                jobs_by_key[call.key].calls.append(call)
            for report in call.reports:
                job = jobs_by_key[call.key or report["name"]]
                job.ids.add(report["job_id"])
                job.observations.append((call, report))
        for report in self.final_state.reports:
            job = jobs_by_key[report["name"]]
            job.final_report = report
            if self.list_coordinator_clock_steps():
                job.clock_offset = (
                    report.get("submitted_epoch_seconds", 0) - job.submission.time
                )
        for event in history.select_events(TaskEvent):
            jobs_by_key[event.key].task_events.append(event)
        records = self.list_logged_records()
        self.cache_deletions = [
            record for record in records if record.fields["kind"] == "cache_deleted"
        ]
        for record in records:
            if record.fields["kind"] == "submitted":
                jobs_by_key[record.fields["key"]].ids.add(record.fields["job_id"])
        self.jobs_by_id = {job_id: job for job in self.jobs for job_id in job.ids}
        for record in records:
            if record.fields["job_id"] in self.jobs_by_id:
                self.jobs_by_id[record.fields["job_id"]].records.append(record)
        for job in self.jobs:
            job.damaged_entry_count = self.count_damaged_entries(job)

    def count_damaged_entries(self, job: Job) -> float:
        """An entry is a copy of its job's objects, so damage to those can reach any entry."""
        if not job.submission.cache_name:
            return 0
        source_ids = [
            job_id
            for job_id, other in self.jobs_by_id.items()
            if other.identify_cache() == job.identify_cache()
        ]
        end_time = job.get_first_reply_time(*TERMINAL_STATES)
        entry_ids = set()
        for fault in self.select_faults(*STORE_DAMAGE_FAULTS):
            for target in fault.targets if fault.time < end_time else ():
                if fault.name != "cache_damage":
                    if any(job_id in target for job_id in source_ids):
                        return math.inf
                elif target.startswith(job.get_cache_prefix()):
                    entry_ids.update(CACHE_ENTRY_ID.findall(target))
        return len(entry_ids)

    def list_logged_records(self) -> list[LoggedRecord]:
        """A killed store can apply a write without logging it; its neighbors then bound it."""
        writes = self.decision_writes
        records = []
        earliest = -math.inf
        for decision in self.decisions:
            if decision.number in writes:
                earliest = max(
                    earliest, get_earliest_effect_time(writes[decision.number])
                )
            latest = min(
                (
                    write.end
                    for number, write in writes.items()
                    if number >= decision.number
                ),
                default=math.inf,
            )
            records += [
                LoggedRecord(fields, earliest, latest) for fields in decision.records
            ]
        return records

    def select_faults(self, *names: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.name in names]

    def list_moves(self, path: str) -> list[Fault]:
        """Return the periods in which the user moved the object at `path`."""
        return [
            move for move in self.select_faults("output_move") if path in move.targets
        ]

    def list_coordinator_clock_steps(self) -> list[Fault]:
        return [
            step
            for step in self.select_faults("clock_step")
            if any(target.startswith("coordinator") for target in step.targets)
        ]

    def get_max_clock_error(self, end: float) -> float:
        """Bound the error of a duration up to `end`: a coordinator reads its system clock when it starts."""
        step_seconds = [
            abs(step.value)
            for step in self.list_coordinator_clock_steps()
            if any(
                get_node_name(process) in map(get_node_name, step.targets)
                and step.time - COORDINATOR_START_SECONDS < start < end
                for process, start in self.start_times.items()
            )
        ]
        # A stored offset from one step can add to an opposite step.
        return sum(sorted(step_seconds)[-2:])

    def was_store_stopped(self, start: float, end: float) -> bool:
        """A store that is killed can apply a write without logging it."""
        return any(
            process.startswith("store")
            and start - self.tolerance < time < end + self.tolerance
            for process, time in self.end_times.items()
        )

    def list_corrupted_paths(self, end: float) -> set[str]:
        return {
            path
            for fault in self.select_faults("checkpoint_corruption")
            if fault.time < end
            for path in fault.targets
        }

    def get_first_deletion_time(self, paths: set[str]) -> float:
        """Ignore a corrupt object, which its repair replaces."""
        return min(
            (
                deletion.end
                for deletion in self.deletions
                if deletion.path in paths
                and deletion.path not in self.list_corrupted_paths(deletion.end)
            ),
            default=math.inf,
        )


def get_node_name(process: str) -> str:
    return process.split("-")[0]


def get_earliest_effect_time(request: StoreRequest) -> float:
    """A held or delayed request takes effect in the last second before its end."""
    if request.fault in ("HOLD_BEFORE", "DELAY"):
        return max(request.start, request.end - 1)
    return request.start
