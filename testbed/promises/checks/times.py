"""Promise 5: wall and compute times are within their bounds, and never decrease."""

import math
from bisect import bisect
from collections import deque
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

from promises.api_client import TERMINAL_STATES
from promises.checks.reports import STALL_DETECTION_SECONDS, WALL_TIME_TOLERANCE_SECONDS
from promises.checks.timeline import Job, Timeline
from promises.clients import SLOTS_PER_WORKER
from promises.history import TaskEvent
from promises.reference import compute_row_delay_seconds

# The leader replicates each job's accounting at this interval.
ACCOUNTING_INTERVAL_SECONDS = 1
ROUNDING_SECONDS = 1e-6
# The resolution of the store's clock, and the latency of the two writes that read it.
STORE_CLOCK_ERROR_SECONDS = 2
# The leader counts an attempt as running until its result arrives.
RESULT_DELAY_SECONDS = 0.25
# The mean slot time of a task of the kind long_tasks outside its probe.
MAX_TASK_OVERHEAD_SECONDS = 1.5
# These delay no result, because the leader notices them at once.
IMMEDIATE_FAULTS = ("worker_kill", "coordinator_kill")


class Execution(NamedTuple):
    operator: str
    partition_index: int
    start: float


def find_decreasing_time(job: Job, name: str) -> Iterator[str]:
    """Compare the field `name` of each report with those received before its request."""
    reports = [(call, report.get(name, 0)) for call, report in job.observations]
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
    """No leader reports less wall, compute or billed time for a job than was reported before."""
    for job in timeline.jobs:
        yield from find_decreasing_time(job, "wall_seconds")
        yield from find_decreasing_time(job, "compute_seconds")
        yield from find_decreasing_time(job, "billed_worker_seconds")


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


def list_accounted_executions(timeline: Timeline, job: Job) -> list[Execution]:
    """Return the finished executions of tasks on workers that outlived the completed `job`.

    An execution that overlaps the previous one is a duplicate. It is left out, because its
    cancellation ends its accounting.
    """
    end_time = job.get_first_reply_time("completed")
    commit_time = job.get_earliest_time("commit")
    start_times: dict[tuple[str, int, str], float] = {}
    finish_times: dict[tuple[str, int], float] = {}
    executions = []
    for event in sorted(job.task_events, key=lambda event: event.time):
        task = (event.operator, event.partition_index)
        if event.step == "start":
            start_times[*task, event.process] = event.time
        elif (
            event.step == "end"
            and event.time < commit_time
            and timeline.end_times.get(event.process, math.inf) > end_time
        ):
            start_time = start_times.get((*task, event.process), -math.inf)
            if start_time >= finish_times.get(task, -math.inf):
                executions.append(Execution(*task, start_time))
            finish_times[task] = event.time
    return executions


def count_repeated_executions(job: Job, executions: list[Execution]) -> int:
    """Count the `executions` of tasks that had finished before, on whichever worker."""
    first_end_times: dict[tuple[str, int], float] = {}
    for event in sorted(job.task_events, key=lambda event: event.time):
        if event.step == "end":
            first_end_times.setdefault(
                (event.operator, event.partition_index), event.time
            )
    counted_tasks: set[tuple[str, int]] = set()
    repetition_count = 0
    for operator, partition_index, start in executions:
        task = (operator, partition_index)
        # Only the stage's record shows that a result of a lost worker has reached a leader.
        record = job.find_record("stage_completed", job.find_stage(operator))
        repetition_count += task in counted_tasks or (
            record is not None and first_end_times[task] < record.latest < start
        )
        counted_tasks.add(task)
    return repetition_count


def extrapolate_reports(
    timeline: Timeline, job: Job, executions: list[Execution]
) -> float:
    """Return the largest sum of a reported compute time and the delays of later `executions`.

    Unlike the task log, a report includes the attempts that have failed or are lost later.
    """
    end_time = min(
        (fault.time for fault in timeline.faults if fault.name not in IMMEDIATE_FAULTS),
        default=math.inf,
    )
    start_times = sorted(execution.start for execution in executions)
    delay_seconds = job.submission.delay_millis / 1000
    return -timeline.settings.slot_count * RESULT_DELAY_SECONDS + max(
        (
            float(report.get("compute_seconds", 0))
            + delay_seconds
            * (len(start_times) - bisect(start_times, call.end + timeline.tolerance))
            for call, report in job.observations
            if call.end < end_time and report["state"] not in TERMINAL_STATES
        ),
        default=0,
    )


def compute_max_slot_seconds(
    timeline: Timeline, start_time: float, end_time: float
) -> float:
    """Return the slot time of the fleet, with each ended worker's until its loss is detected."""
    fleet_seconds = timeline.settings.slot_count * (end_time - start_time)
    undetected_seconds = SLOTS_PER_WORKER * sum(
        max(0, min(time + STALL_DETECTION_SECONDS, end_time) - max(time, start_time))
        for process, time in timeline.end_times.items()
        if process.startswith("worker")
    )
    return fleet_seconds + min(fleet_seconds, undetected_seconds)


def sum_logged_seconds(timeline: Timeline, job: Job, end_time: float) -> float:
    """Bound the compute time of a job that has one probe in each stage."""
    end_times: dict[tuple[str, int, str], float] = {}
    seconds = 0.0
    for event in sorted(job.task_events, key=lambda event: -event.time):
        attempt = (event.operator, event.partition_index, event.process)
        if event.step == "end":
            end_times[attempt] = event.time
        else:
            loss_time = min(timeline.end_times.get(event.process, math.inf), end_time)
            seconds += (
                end_times.pop(attempt, loss_time)
                - event.time
                + MAX_TASK_OVERHEAD_SECONDS
            )
    return seconds


def find_excess_compute_time(timeline: Timeline) -> Iterator[str]:
    """At no time have all jobs together reported more compute time than the slots have had."""
    start_time = min(job.submission.time for job in timeline.jobs)
    seconds_by_job_id: dict[str, float] = {}
    for call in sorted(timeline.calls, key=lambda call: call.end):
        for report in call.reports:
            seconds_by_job_id[report["job_id"]] = report.get("compute_seconds", 0)
        total_seconds = sum(seconds_by_job_id.values())
        max_seconds = compute_max_slot_seconds(timeline, start_time, call.end)
        if call.reports and total_seconds > max_seconds:
            yield f"all jobs had compute_seconds={total_seconds:.2f} at {call.end:.3f}, expected at most {max_seconds:.2f}"
            return


def check_accounting(timeline: Timeline) -> Iterator[str]:
    """Wall time agrees with the clients' clock, and compute time with the task log."""
    yield from find_excess_compute_time(timeline)
    outages = list_leader_outages(timeline)
    for job in timeline.jobs:
        state = job.get_final_state()
        if state not in TERMINAL_STATES:
            continue
        clock_error = timeline.get_max_clock_error(job.get_first_reply_time(state))
        tolerance = WALL_TIME_TOLERANCE_SECONDS + clock_error
        # A backward step hides downtime, but the store's clock corrects a forward step.
        upper_tolerance = WALL_TIME_TOLERANCE_SECONDS + min(
            clock_error, STORE_CLOCK_ERROR_SECONDS
        )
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
            <= max_wall_seconds + upper_tolerance
        ):
            yield f"{job}: wall_seconds={wall_seconds}, expected {min_wall_seconds:.2f} to {max_wall_seconds:.2f}"
        min_compute_seconds = len(accounted_tasks) * job.submission.delay_millis / 1000
        if state == "completed":
            min_compute_seconds += compute_row_delay_seconds(
                job.submission.kind, job.submission.delay_millis
            )
            executions = list_accounted_executions(timeline, job)
            min_compute_seconds += (
                count_repeated_executions(job, executions)
                * job.submission.delay_millis
                / 1000
            )
            min_compute_seconds = max(
                min_compute_seconds,
                extrapolate_reports(timeline, job, executions),
            )
        max_compute_seconds = compute_max_slot_seconds(
            timeline, job.submission.time, job.get_first_reply_time(state)
        )
        if job.submission.kind == "long_tasks":
            max_compute_seconds = min(
                max_compute_seconds,
                sum_logged_seconds(timeline, job, job.get_first_reply_time(state)),
            )
        compute_seconds = job.final_report.get("compute_seconds", 0)
        if not min_compute_seconds <= compute_seconds <= max_compute_seconds:
            yield f"{job}: compute_seconds={compute_seconds}, expected {min_compute_seconds:.2f} to {max_compute_seconds:.2f}"
