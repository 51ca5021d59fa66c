"""Promises 4 and 5, cleanup, and the absence of internal errors."""

import math
from collections import deque
from collections.abc import Iterator
from itertools import groupby, pairwise

from promises.api_client import TERMINAL_STATES
from promises.checks.timeline import Job, Timeline
from promises.clients import SLOTS_PER_WORKER
from promises.decision_log import FILE_LIST_SUFFIX
from promises.history import TaskEvent
from promises.reference import compute_row_delay_seconds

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
# The leader replicates each job's accounting at this interval.
ACCOUNTING_INTERVAL_SECONDS = 1
# The leader deletes an ended job's objects at once, after this delay, and after 10 minutes.
SECOND_CLEANUP_SECONDS = 10
# The fault `resume` is recorded after the signal.
RESUME_SLACK_SECONDS = 0.5
ROUNDING_SECONDS = 1e-6
DISK_FAULTS = ("full_disk", "corrupt_disk", "partition_corruption")


def list_worker_changes(
    timeline: Timeline, includes_pauses: bool
) -> list[tuple[float, str, bool]]:
    """Return the time, the node's name, and whether its worker is available from then on."""
    changes = [
        (event.time, event.process, event.step == "start")
        for event in timeline.process_events
    ]
    if includes_pauses:
        for fault in timeline.select_faults("worker_pause", "resume"):
            is_resume = fault.name == "resume"
            time = fault.time - RESUME_SLACK_SECONDS * is_resume
            changes += [(time, target, is_resume) for target in fault.targets]
    # A node has one process at a time, so a start after a power loss replaces it.
    return [
        (time, process.split("-")[0], is_available)
        for time, process, is_available in sorted(changes, key=lambda change: change[0])
        if process.startswith("worker")
    ]


def list_shortages(
    timeline: Timeline, min_worker_count: int, includes_pauses: bool
) -> list[tuple[float, float]]:
    """Return the periods in which fewer than `min_worker_count` workers were available."""
    periods: list[tuple[float, float]] = []
    nodes: set[str] = set()
    start = -math.inf
    for time, node, is_available in list_worker_changes(timeline, includes_pauses):
        was_short = len(nodes) < min_worker_count
        if is_available:
            nodes.add(node)
        else:
            nodes.discard(node)
        if was_short and len(nodes) >= min_worker_count:
            periods.append((start, time))
        elif not was_short:
            start = time
    return [*periods, (start, math.inf)] if len(nodes) < min_worker_count else periods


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
        shortages = set(list_shortages(timeline, count, includes_pauses=False))
        # Only a timeout reveals a paused worker, and it restarts when a coordinator resumes.
        shortages |= {
            (max([start, *(time for time in resume_times if time < end)]), end)
            for start, end in list_shortages(timeline, count, includes_pauses=True)
        }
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


def find_decreasing_time(job: Job, name: str) -> Iterator[str]:
    """Compare the field `name` of each report with those received before its request."""
    reports = [
        (call, report.get(name, 0))
        for call, report in job.observations
        if call.operation != "list"
    ]
    received = deque(sorted(reports, key=lambda report: report[0].end))
    max_value, max_address = 0, ""
    for call, value in sorted(reports, key=lambda report: report[0].start):
        while received and received[0][0].end < call.start:
            earlier_call, earlier_value = received.popleft()
            if earlier_value >= max_value:
                max_value, max_address = earlier_value, earlier_call.address
        if value < max_value - ROUNDING_SECONDS:
            yield f"{job}: {name} fell from {max_value} at {max_address} to {value} at {call.address}, by {call.operation} at {call.start:.3f}"
            return


def check_monotonic_times(timeline: Timeline) -> Iterator[str]:
    """No leader reports less wall or compute time for a job than was reported before."""
    for job in timeline.jobs:
        yield from find_decreasing_time(job, "wall_seconds")
        yield from find_decreasing_time(job, "compute_seconds")


def list_leader_outages(timeline: Timeline) -> list[tuple[float, float]]:
    """Return the periods without job reports from a coordinator's end to the next leader epoch."""
    takeover_times = [
        timeline.decision_writes[decision.number].start
        for previous, decision in pairwise(timeline.decisions)
        if decision.leader_epoch > previous.leader_epoch
        and decision.number in timeline.decision_writes
    ]
    outages = []
    for process, start in timeline.end_times.items():
        end = min((time for time in takeover_times if time > start), default=None)
        if (
            process.startswith("coordinator")
            and end is not None
            and not any(
                call.reports and start < call.start and call.end < end
                for call in timeline.calls
            )
        ):
            outages.append((start, end))
    return outages


def is_compute_time_lost(
    timeline: Timeline, job: Job, event: TaskEvent, outages: list[tuple[float, float]]
) -> bool:
    """Whether the leader died before replicating `event`, and its worker before the next leader."""
    # The record of a completed stage has the compute time of each of its tasks.
    if job.get_final_state() == "completed" or job.find_record(
        "stage_completed", job.find_stage(event.operator)
    ):
        return False
    return any(
        start - ACCOUNTING_INTERVAL_SECONDS < event.time
        and timeline.end_times.get(event.process, math.inf) < end
        and start < job.get_earliest_time("ended")
        for start, end in outages
    )


def count_repeated_executions(timeline: Timeline, job: Job) -> int:
    """Count the finished executions of each task beyond its first, on workers that outlived the job.

    An execution that overlaps the previous one is a duplicate. It is left out, because its
    cancellation ends its accounting.
    """
    end_time = job.get_first_reply_time("completed")
    start_times: dict[tuple[str, int, str], float] = {}
    finish_times: dict[tuple[str, int], float] = {}
    repetition_count = 0
    for event in sorted(job.task_events, key=lambda event: event.time):
        task = (event.operator, event.partition_index)
        if event.step == "start":
            start_times[*task, event.process] = event.time
        elif (
            event.step == "end"
            and event.time < job.get_earliest_time("commit")
            and timeline.end_times.get(event.process, math.inf) > end_time
        ):
            start_time = start_times.get((*task, event.process), -math.inf)
            repetition_count += start_time > finish_times.get(task, math.inf)
            finish_times[task] = event.time
    return repetition_count


def compute_max_slot_seconds(
    timeline: Timeline, start_time: float, end_time: float
) -> float:
    """Return the slot time of the fleet, with each ended worker's until its loss is detected."""
    loss_count = sum(
        process.startswith("worker")
        and start_time - STALL_DETECTION_SECONDS < time < end_time
        for process, time in timeline.end_times.items()
    )
    return (
        timeline.settings.slot_count * (end_time - start_time)
        + loss_count * SLOTS_PER_WORKER * STALL_DETECTION_SECONDS
    )


def check_accounting(timeline: Timeline) -> Iterator[str]:
    """Wall time agrees with the clients' clock, and compute time with the task log."""
    clock_steps = [abs(fault.value) for fault in timeline.select_faults("clock_step")]
    tolerance = WALL_TIME_TOLERANCE_SECONDS + 2 * max(clock_steps, default=0)
    outages = list_leader_outages(timeline)
    for job in timeline.jobs:
        state = job.get_final_state()
        if state not in TERMINAL_STATES:
            continue
        max_wall_seconds = job.get_first_reply_time(state) - job.submission.time
        # The tasks of a cancelled or failed job can outlast it.
        cutoff_time = max(
            (
                call.start
                for call, report in job.observations
                if report["state"] == "running"
            ),
            default=-math.inf,
        )
        finish_times: dict[tuple[int, int], float] = {}
        accounted_tasks: set[tuple[int, int]] = set()
        for event in job.task_events:
            task = (job.find_stage(event.operator), event.partition_index)
            if event.step == "end" and (
                state == "completed" or event.time < cutoff_time
            ):
                finish_times[task] = min(event.time, finish_times.get(task, math.inf))
                if not is_compute_time_lost(timeline, job, event, outages):
                    accounted_tasks.add(task)
        min_wall_seconds = (
            max(finish_times.values(), default=0) - job.get_first_reply_time()
        )
        wall_seconds = job.final_report.get("wall_seconds", 0)
        if (
            wall_seconds <= 0
            or not min_wall_seconds - tolerance
            <= wall_seconds
            <= max_wall_seconds + tolerance
        ):
            yield f"{job}: wall_seconds={wall_seconds}, expected {min_wall_seconds:.2f} to {max_wall_seconds:.2f}"
        min_compute_seconds = len(accounted_tasks) * job.submission.delay_millis / 1000
        if state == "completed":
            min_compute_seconds += compute_row_delay_seconds(
                job.submission.kind, job.submission.delay_millis
            )
            min_compute_seconds += (
                count_repeated_executions(timeline, job)
                * job.submission.delay_millis
                / 1000
            )
        max_compute_seconds = compute_max_slot_seconds(
            timeline, job.submission.time, job.get_first_reply_time(state)
        )
        compute_seconds = job.final_report.get("compute_seconds", 0)
        if not min_compute_seconds <= compute_seconds <= max_compute_seconds:
            yield f"{job}: compute_seconds={compute_seconds}, expected {min_compute_seconds:.2f} to {max_compute_seconds:.2f}"


def is_committed_file_list(job: Job, path: str) -> bool:
    """docs/storage.md: a committed part stays on S3, also one that only lists named files."""
    commit = job.find_record("commit")
    if not commit or not path.endswith(FILE_LIST_SUFFIX):
        return False
    output_name, object_id = path.split("/")[-3:-1]
    return job.get_final_state() == "completed" and object_id in commit.fields[
        "file_list_ids"
    ].get(output_name, [])


def check_cleanup(timeline: Timeline) -> Iterator[str]:
    """An ended job leaves no object in the store, except uploads that arrived after its second cleanup."""
    remainders = [
        (path, timeline.writes.get(path, []))
        for path in timeline.final_state.temporary_objects
    ]
    for path in timeline.final_state.unfinished_uploads:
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
        if is_committed_file_list(job, path):
            continue
        ended = (
            job.find_record("ended")
            if job.get_final_state() in TERMINAL_STATES
            else None
        )
        if not ended:
            continue
        cleanup_time = max(ended.earliest, job.get_release_time())
        # A step of the leader's clock can shorten the delay.
        if not timeline.select_faults("clock_step"):
            cleanup_time += SECOND_CLEANUP_SECONDS - WALL_TIME_TOLERANCE_SECONDS
        upload_times = [write.end for write in writes]
        if path in timeline.final_state.file_times:
            upload_times.append(timeline.final_state.file_times[path])
        if max(upload_times, default=-math.inf) < cleanup_time and (
            upload_times or not timeline.was_store_stopped(cleanup_time, math.inf)
        ):
            yield f"{job} has ended, and {path} remains"


def check_internal_errors(timeline: Timeline) -> Iterator[str]:
    """Without a fault of a disk, no process exits and nothing reports an error or corruption."""
    damaged_nodes = {
        target.split("-")[0]
        for fault in timeline.select_faults(*DISK_FAULTS)
        for target in fault.targets
    }
    for event in timeline.process_events:
        if event.step == "exit" and event.process.split("-")[0] not in damaged_nodes:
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
    if not timeline.select_faults("partition_corruption", "checkpoint_corruption"):
        for job in timeline.jobs:
            if any(name.startswith("corrupt_") for name in job.final_report):
                yield f"{job} reports corrupt data, although none was corrupted"
