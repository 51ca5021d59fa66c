"""Promise 4, cleanup, and the absence of internal errors."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

from promises.api_client import TERMINAL_STATES
from promises.checks.timeline import Job, Timeline, get_node_name
from promises.history import CACHE_PREFIX, ProcessEvent

# The default worker timeout of 3 s, and 1 s of slack.
STALL_DETECTION_SECONDS = 4
# The leader probes the store for 3.5 s, and 1.5 s of slack.
OUTAGE_DETECTION_SECONDS = 5
# The leader reports a job without progress after 60 s, and 15 s of slack.
MAX_IDLE_SECONDS = 75
PROGRESS_FIELDS = (
    "compute_seconds",
    "restored_partition_count",
    "saved_checkpoint_count",
    "leader_change_count",
)
WALL_TIME_TOLERANCE_SECONDS = 1
# The leader deletes an ended job's objects at once, after this delay, and after 10 minutes.
SECOND_CLEANUP_SECONDS = 10
# The fault `resume` is recorded after the signal.
RESUME_SLACK_SECONDS = 0.5


class WorkerChange(NamedTuple):
    """From `time` on, `cause` applies to `process` or does not."""

    time: float
    process: str
    cause: str
    is_absent: bool


def list_worker_changes(
    timeline: Timeline, includes_silence: bool
) -> list[WorkerChange]:
    changes = [
        WorkerChange(event.time, event.process, "process", event.step != "start")
        for event in timeline.process_events
    ]
    if includes_silence:
        for fault in timeline.select_faults("worker_pause", "resume"):
            is_resume = fault.name == "resume"
            time = fault.time - RESUME_SLACK_SECONDS * is_resume
            changes += [
                WorkerChange(time, target, "process", not is_resume)
                for target in fault.targets
            ]
        changes += [
            WorkerChange(time, target, "network", is_absent)
            for fault in timeline.select_faults("coordinators_unreachable")
            for target in fault.targets
            for time, is_absent in (
                (fault.time, True),
                (fault.time + fault.value, False),
            )
        ]
    return sorted(change for change in changes if change.process.startswith("worker"))


def list_shortages(
    timeline: Timeline, min_worker_count: int, includes_silence: bool
) -> list[tuple[float, float]]:
    """Return the periods in which fewer than `min_worker_count` workers were available."""
    periods: list[tuple[float, float]] = []
    # A node has one process at a time, so a start after a power loss replaces it.
    absences_by_node: dict[str, dict[str, bool]] = defaultdict(dict)
    start, was_short = -math.inf, True
    for change in list_worker_changes(timeline, includes_silence):
        absences_by_node[get_node_name(change.process)][change.cause] = change.is_absent
        worker_count = sum(
            not any(absences.values()) for absences in absences_by_node.values()
        )
        if was_short and worker_count >= min_worker_count:
            periods.append((start, change.time))
        elif not was_short:
            start = change.time
        was_short = worker_count < min_worker_count
    return [*periods, (start, math.inf)] if was_short else periods


def list_coordinator_resume_times(timeline: Timeline) -> list[float]:
    return [
        fault.time
        for fault in timeline.select_faults("resume")
        if any(target.startswith("coordinator") for target in fault.targets)
    ]


def get_last_finish_time(job: Job) -> float:
    """Return the time by which each task had ended once, or that of the submission."""
    finish_times: dict[tuple[str, int], float] = {}
    for event in job.task_events:
        if event.step == "end" and event.time < job.get_earliest_time("commit"):
            task = (event.operator, event.partition_index)
            finish_times[task] = min(event.time, finish_times.get(task, math.inf))
    return max([job.submission.time, *finish_times.values()])


def check_stalls(timeline: Timeline) -> Iterator[str]:
    """In a shortage of workers a job is stalled with a reason, and completes only if its tasks had ended."""
    resume_times = list_coordinator_resume_times(timeline)
    for job in timeline.jobs:
        count = job.submission.min_worker_count
        shortages = set(list_shortages(timeline, count, includes_silence=False))
        # Only a timeout reveals a silent worker, and it restarts when a coordinator resumes.
        for start, end in list_shortages(timeline, count, includes_silence=True):
            restart_times = sorted(time for time in resume_times if start < time < end)
            end_times = [time - RESUME_SLACK_SECONDS for time in restart_times]
            shortages.update(
                zip([start, *restart_times], [*end_times, end], strict=True)
            )
        finish_time = get_last_finish_time(job)
        for start, end in sorted(shortages):
            detection_time = start + STALL_DETECTION_SECONDS
            for call, report in job.observations:
                if call.start < detection_time or call.end > end - timeline.tolerance:
                    continue
                if report["state"] == "running":
                    yield f"{job} was running with fewer than min_worker_count={count} workers, by {call.operation}"
                elif report["state"] == "completed" and finish_time > detection_time:
                    yield f"{job} completed with fewer than min_worker_count={count} workers"
        for call, report in job.observations:
            if (
                call.operation == "get"
                and report["state"] == "stalled"
                and not report.get("stall_reason")
            ):
                yield f"{job} was stalled without a reason"
        yield from find_idle_running_periods(job)


def find_idle_running_periods(job: Job) -> Iterator[str]:
    """A job whose counters stand still for MAX_IDLE_SECONDS is not reported as running."""
    observations = [item for item in job.observations if item[0].operation == "get"]
    for (state, *_), group in groupby(
        observations,
        lambda item: [item[1].get(name) for name in ("state", *PROGRESS_FIELDS)],
    ):
        calls = [call for call, _ in group]
        idle_seconds = calls[-1].start - calls[0].end
        if state == "running" and idle_seconds > MAX_IDLE_SECONDS:
            yield f"{job} was running without progress for idle_seconds={idle_seconds:.0f}"


def check_store_outages(timeline: Timeline) -> Iterator[str]:
    """While the store is unreachable, a job is stalled unless its end was logged before."""
    resume_times = list_coordinator_resume_times(timeline)
    for outage in timeline.select_faults("store_unreachable"):
        for job in timeline.jobs:
            for call, report in job.observations:
                if call.start < outage.time or call.end > outage.time + outage.value:
                    continue
                # A paused coordinator cannot detect an outage.
                start = max(
                    [
                        outage.time,
                        *(time for time in resume_times if time < call.end + 1),
                    ]
                )
                state = report["state"]
                if state in TERMINAL_STATES:
                    if job.get_earliest_time("ended") > call.end:
                        yield f"{job} became {state} during the store outage from {outage.time:.3f}"
                elif (
                    state != "stalled" and call.start > start + OUTAGE_DETECTION_SECONDS
                ):
                    yield f"{job} was still {state} during the store outage from {outage.time:.3f}, by {call.operation}"


def check_cleanup(timeline: Timeline) -> Iterator[str]:
    """An ended job leaves no object in the store, except uploads that arrived after its second cleanup."""
    remainders = [
        (path, timeline.writes.get(path, []))
        for path in timeline.final_state.temporary_objects
    ]
    for path in timeline.final_state.unfinished_uploads:
        if path.startswith(CACHE_PREFIX):
            yield f"the multipart upload of {path} remains after the collection of caches"
            continue
        creations = [
            request
            for request in timeline.requests
            if (request.operation, request.path) == ("CREATE_UPLOAD", path)
        ]
        remainders.append((f"the multipart upload of {path}", creations))
    if count := timeline.final_state.hanging_command_count:
        yield f"{count} hanging commands have outlived their jobs"
    for path, writes in remainders:
        job = next(
            (job for job_id, job in timeline.jobs_by_id.items() if job_id in path), None
        )
        if job is None:
            yield f"{path} belongs to no job"
            continue
        ended = (
            job.find_record("ended")
            if job.get_final_state() in TERMINAL_STATES
            else None
        )
        if not ended:
            continue
        cleanup_time = max(ended.earliest, job.get_release_time())
        if not timeline.get_max_clock_error(cleanup_time + SECOND_CLEANUP_SECONDS):
            cleanup_time += SECOND_CLEANUP_SECONDS - WALL_TIME_TOLERANCE_SECONDS
        upload_times = [write.end for write in writes]
        if path in timeline.final_state.file_times:
            upload_times.append(timeline.final_state.file_times[path])
        if max(upload_times, default=-math.inf) < cleanup_time and (
            upload_times or not timeline.was_store_stopped(cleanup_time, math.inf)
        ):
            yield f"{job} has ended, and {path} remains"


def is_exit_excused(timeline: Timeline, event: ProcessEvent) -> bool:
    """Whether a worker's files were corrupted before `event`, or the node's disk was full during the process."""
    full_until = -math.inf
    for fault in sorted(timeline.faults, key=lambda fault: fault.time):
        if fault.time > event.time or get_node_name(event.process) not in map(
            get_node_name, fault.targets
        ):
            continue
        if fault.name == "partition_corruption":
            return True
        if fault.name in ("full_disk", "free_disk"):
            full_until = math.inf if fault.name == "full_disk" else fault.time
    return timeline.start_times[event.process] < full_until


def check_internal_errors(timeline: Timeline) -> Iterator[str]:
    """Without a fault of a disk, no process exits and nothing reports an error or corruption."""
    for event in timeline.process_events:
        if event.step == "exit" and not is_exit_excused(timeline, event):
            yield f"{event.process} exited: {event.detail}"
    for effect in timeline.signal_effects:
        if not effect.is_effective:
            yield f"the JVM of {effect.process} still ran after a {effect.action}"
    for call in timeline.calls:
        if call.code == "internal_error":
            yield f"{call.operation} got internal_error at {call.address}: {call.message}"
    for key, lines in timeline.final_state.job_logs.items():
        for line in lines:
            if "scheduler" in line.lower() and "Exception" in line:
                yield f"job={key}: {line[:500]}"
    corruptions = timeline.select_faults(
        "partition_corruption", "checkpoint_corruption"
    )
    for job in timeline.jobs:
        end_time = job.get_first_reply_time(*TERMINAL_STATES)
        if (
            any(name.startswith("corrupt_") for name in job.final_report)
            and not job.damaged_entry_count
            and all(fault.time > end_time for fault in corruptions)
        ):
            yield f"{job} reports corrupt data, although none was corrupted"
