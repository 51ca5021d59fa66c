"""Promise 3 for submissions, and the life cycle of a job."""

import math
from collections import Counter
from collections.abc import Iterator

from promises.api_client import TERMINAL_STATES
from promises.checks.timeline import Job, Timeline
from promises.counting_reference import FAILING_RESUMABLE_JOB_KINDS
from promises.history import FAULT_FREE_KEY_PREFIX
from promises.reference import (
    JVM_ORDER_JOB_KINDS,
    VARYING_JOB_KINDS,
)
from promises.workload import CHANGED_INPUT_PATH

# What the failure of a job that may fail has to name.
EXPECTED_FAILURES = {
    "throwing": "throwing-filter",
    **dict.fromkeys(FAILING_RESUMABLE_JOB_KINDS, "injected failure at id=4242"),
    "branches_excess": "--max-failed-branches 1",
    "exiting": "crashing-filter",
    "killed": "crashing-filter",
    "salted": "salted-filter",
    "nondeterministic": "random-tag",
    "changed_input": CHANGED_INPUT_PATH,
    **dict.fromkeys(VARYING_JOB_KINDS, "varying-function"),
}
# Allows for the time from a task's last operator to the leader's receipt of its result.
TASK_REPORT_SECONDS = 1
# These lose no worker, no file of a worker and no replicated record.
FAILOVER_FAULTS = {
    "coordinator_kill",
    "coordinator_pause",
    "former_leader",
    "resume",
    "empty_disk",
}


def check_submissions(timeline: Timeline) -> Iterator[str]:
    """An acknowledged job is logged and exists from then on, once. A refused one never does."""
    listings = [
        call
        for call in timeline.calls
        if call.operation == "list" and call.status == 200
    ]
    for job in timeline.jobs:
        if len(job.ids) > 1:
            yield f"{job}: one idempotency key has several jobs"
        calls = job.select_calls("submit")
        acknowledgement_time = min(
            (call.end for call in calls if call.status == 200), default=math.inf
        )
        if acknowledgement_time + timeline.tolerance < job.get_earliest_time(
            "submitted"
        ):
            yield f"{job} was acknowledged before it was in the decision log"
        for call in calls:
            if 400 <= call.status < 500 and call.code not in (
                "output_exists",
                "output_reserved",
                *(["not_resumable"] if job.submission.resumed_job_id else []),
            ):
                yield f"{job}: a valid submission got code={call.code}: {call.message}"
        if (
            job.ids
            and all(400 <= call.status < 500 or call.status == 200 for call in calls)
            and calls[0].status != 200
            and acknowledgement_time == math.inf
        ):
            yield f"{job} exists, although every submission was refused"
        for call in job.calls:
            is_unknown = call.status == 404 or (call.operation, call.status) == (
                "submit",
                409,
            )
            if call.start > acknowledgement_time and is_unknown:
                yield f"{job} was acknowledged, and a later {call.operation} got code={call.code}"
        for call in listings:
            if call.start > acknowledgement_time and not any(
                report["job_id"] in job.ids for report in call.reports
            ):
                yield f"{job} was acknowledged, and is absent from a later list at {call.address}"


def check_cancellations(timeline: Timeline) -> Iterator[str]:
    """An acknowledged cancellation is logged and final; a refused one has no effect."""
    for job in timeline.jobs:
        state = job.get_final_state()
        if state == "cancelled" and not job.select_calls("cancel"):
            yield f"{job} was cancelled without a request"
        for call in job.select_calls("cancel", 200):
            if state != "cancelled":
                yield f"{job}: the cancellation was acknowledged, but the final state is {state}"
            if call.end + timeline.tolerance < job.get_earliest_time("ended"):
                yield f"{job}: the cancellation was acknowledged before it was logged"
        if state == "cancelled" and job.select_calls("cancel", 409):
            yield f"{job} was cancelled after not_cancellable"


def check_final_states(timeline: Timeline) -> Iterator[str]:
    """Once a client has seen a job end, nobody sees another state or another report."""
    for job in timeline.jobs:
        end_time = job.get_first_reply_time(*TERMINAL_STATES)
        states = {
            report["state"]
            for call, report in job.observations
            if call.start > end_time or report["state"] in TERMINAL_STATES
        }
        if len(states) > 1:
            yield f"{job} ended at {end_time:.3f}, and then had states={sorted(states)}"
        elif (
            len(
                {
                    report["sha256"]
                    for _, report in job.observations
                    if "sha256" in report
                }
            )
            > 1
        ):
            yield f"{job}: the final report changed"


def is_failure_expected(job: Job) -> bool:
    if job.submission.kind in JVM_ORDER_JOB_KINDS and job.submission.key.startswith(
        FAULT_FREE_KEY_PREFIX
    ):
        return False
    if job.submission.kind == "nondeterministic":
        source_attempts = Counter(
            event.partition_index
            for event in job.task_events
            if (event.operator, event.step) == ("probe-read", "start")
        )
        if max(source_attempts.values(), default=0) < 2:
            return False
    failure = job.final_report.get("failure", "")
    if "filter_partitioned" in job.submission.kind and "did not request" in failure:
        # The engine cannot tell which of the repeated operators differs, and names the lookup.
        return '"operator_name": "slow-function"' in failure
    cause = EXPECTED_FAILURES.get(job.submission.kind)
    return cause is not None and cause in failure


def check_completion(timeline: Timeline) -> Iterator[str]:
    """After the faults every job ends and the cluster is whole. No fault fails a job."""
    for job in timeline.jobs:
        state = job.get_final_state()
        if not job.ids and not job.select_calls("submit", 409):
            yield f"{job}: the submission got no answer"
        elif job.ids and state not in TERMINAL_STATES:
            yield f"{job} is still {state}: {job.final_report.get('stall_reason', '')}"
        elif state == "failed" and not is_failure_expected(job):
            yield f"{job} failed: {job.final_report.get('failure', '')[:700]}"
    yield from timeline.final_state.cluster_errors


def check_failover(timeline: Timeline) -> Iterator[str]:
    """If only coordinators were killed or paused, no finished task runs again."""
    fault_names = {fault.name for fault in timeline.faults}
    if not fault_names or not fault_names <= FAILOVER_FAULTS:
        return
    for job in timeline.jobs:
        if job.submission.kind in (
            "throwing",
            "changed_input",
            *FAILING_RESUMABLE_JOB_KINDS,
        ):
            continue
        end_times: dict[tuple[str, int], float] = {}
        for event in sorted(job.task_events, key=lambda event: event.time):
            task = (event.operator, event.partition_index)
            if event.step == "end":
                end_times.setdefault(task, event.time)
            elif event.time > end_times.get(task, math.inf) + TASK_REPORT_SECONDS:
                yield f"{job}: task={task} ran again at {event.time:.3f}, without the loss of a worker"
