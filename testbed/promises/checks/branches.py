"""Failed branches, the hits of caches, and the deletion of caches."""

import math
import re
from collections.abc import Iterator

from promises.branch_reference import (
    PARTITIONS_PER_SAMPLE,
    SHEETS,
    Sample,
    compute_rows,
    list_accepted_samples,
)
from promises.checks.timeline import Job, Timeline
from promises.history import FAULT_FREE_KEY_PREFIX

CACHE_OBJECT = re.compile(r"cluster/state/caches/([^/]+)/(\d+)/uses/")


def list_branch_jobs(timeline: Timeline) -> list[Job]:
    return [job for job in timeline.jobs if job.submission.kind in SHEETS]


def get_exclusion_time(job: Job, name: str) -> float:
    record = job.find_exclusion(name)
    return record.earliest if record else math.inf


def check_failed_branches(timeline: Timeline) -> Iterator[str]:
    """Only damaged samples are excluded: for good, once logged, and without a trace in the output."""
    for job in list_branch_jobs(timeline):
        kind = job.submission.kind
        damaged_names = [
            sample.get_name() for sample in SHEETS[kind] if sample.is_damaged()
        ]
        reports = [item for item in job.observations if item[0].operation == "get"]
        first_times: dict[str, float] = {}
        for call, report in sorted(reports, key=lambda item: item[0].end):
            for name in report.get("failed_branches", []):
                first_times.setdefault(name, call.end)
        for name, first_time in first_times.items():
            if name not in damaged_names:
                yield f"{job}: the intact branch={name} was excluded"
            # A job's end supersedes its other records.
            logged_time = min(
                get_exclusion_time(job, name), job.get_earliest_time("ended")
            )
            if first_time + timeline.tolerance < logged_time:
                yield f"{job}: the exclusion of branch={name} was reported before it was logged"
            if any(
                call.start > first_time
                and name not in report.get("failed_branches", [])
                for call, report in reports
            ):
                yield f"{job}: the exclusion of branch={name} was withdrawn"
        for event in job.task_events:
            if event.operator == "probe-cohort" and any(
                event.time + timeline.tolerance < get_exclusion_time(job, name)
                for name in damaged_names
            ):
                yield f"{job}: the cohort ran before all exclusions were logged"
        if job.get_final_state() == "completed":
            yield from find_traces_of_failures(timeline, job, damaged_names)


def find_traces_of_failures(
    timeline: Timeline, job: Job, damaged_names: list[str]
) -> Iterator[str]:
    if job.final_report.get("failed_branches", []) != damaged_names:
        yield f"{job}: the final report does not have failed_branches={damaged_names}"
    row_count = sum(
        len(compute_rows(sample))
        for sample in list_accepted_samples(job.submission.kind)
    )
    if int(job.final_report.get("counters", {}).get("rows", 0)) != row_count:
        yield f"{job}: counters={job.final_report.get('counters')}, expected rows={row_count}"
    for read in timeline.output_reads:
        if read.job_id not in job.ids:
            continue
        if read.failed_branches != damaged_names:
            yield f"{job}: the manifest has failedBranches={read.failed_branches}"
        if (
            damaged_names
            and read.files != timeline.settings.expected_files["branches_intact"]
        ):
            yield f"{job}: the files differ from those of a job without the failed samples"


def list_executed_samples(job: Job, operator: str, step: str) -> set[Sample]:
    numbers = {
        event.partition_index // PARTITIONS_PER_SAMPLE
        for event in job.task_events
        if (event.operator, event.step) == (operator, step)
    }
    return {
        sample for sample in SHEETS[job.submission.kind] if sample.number in numbers
    }


def check_cache_hits(timeline: Timeline) -> Iterator[str]:
    """A hit runs no task, was computed for that cache since its deletion, and is not deleted in use."""
    for job in timeline.jobs:
        misses = job.final_report.get("cache_misses", [])
        damaged_count = sum(
            miss["branch_count"] for miss in misses if "damaged" in miss["reason"]
        )
        if damaged_count > job.damaged_entry_count:
            yield f"{job} found {damaged_count} damaged entries, expected at most {job.damaged_entry_count}"
        if any("other records" in miss["reason"] for miss in misses):
            yield f"{job}: a spot check differed"
    jobs = list_branch_jobs(timeline)
    for job in jobs:
        if job.get_final_state() != "completed":
            continue
        samples = set(list_accepted_samples(job.submission.kind))
        skipped_samples = samples - list_executed_samples(job, "probe-read", "start")
        cached_count = job.final_report["branch_counts"].get("cached_count", 0)
        # A recovery can undo the start of a damaged hit's branch.
        if not 0 <= cached_count - len(skipped_samples) <= job.damaged_entry_count:
            yield f"{job} has cached_count={cached_count}, but {len(skipped_samples)} branches ran no task"
        for other in jobs:
            if (
                job.submission.cache_name
                and other.identify_cache() == job.identify_cache()
                and other.submission.time < job.get_first_reply_time()
            ):
                skipped_samples -= list_executed_samples(other, "probe-sorted", "end")
        for sample in sorted(skipped_samples):
            yield f"{job} took {sample}, which no job has computed for that generation of its cache"
        if (
            job.submission.key == f"{FAULT_FREE_KEY_PREFIX}night1"
            and cached_count != len(samples) - 1
        ):
            yield f"{job} has cached_count={cached_count}, expected all but one spot check"


def get_deletion_time(timeline: Timeline, name: str, generation: int) -> float:
    """Return the earliest time at which the end of `generation` was logged."""
    return min(
        (
            record.earliest
            for record in timeline.cache_deletions
            if record.fields["name"] == name
            and record.fields["generation"] > generation
        ),
        default=math.inf,
    )


def can_be_empty(timeline: Timeline, job: Job, time: float) -> bool:
    """The deletion of a cache without objects is not logged. Each job has written one to uses/."""
    return any(
        target.startswith(f"{job.get_cache_prefix()}uses/")
        for fault in timeline.select_faults("cache_damage")
        if fault.time < time
        for target in fault.targets
    )


def check_cache_deletions(timeline: Timeline) -> Iterator[str]:
    """A deletion is logged before its reply and its effect, and only while no job uses the cache."""
    for job in list_branch_jobs(timeline):
        name, generation = job.identify_cache()
        if not name or generation < 0:
            continue
        deletion_time = get_deletion_time(timeline, name, generation)
        if deletion_time < job.get_earliest_time("ended"):
            yield f"{job}: cache={name} was deleted while the job used it"
        for call in timeline.calls:
            if (
                (call.operation, call.status) == ("delete_cache", 200)
                and call.reply["name"] == name
                and job.get_first_reply_time() < call.start
                and call.end + timeline.tolerance < deletion_time
                and not can_be_empty(timeline, job, call.end)
            ):
                yield f"the deletion of cache={name} was acknowledged at {call.end:.3f}, before it was logged"
    for deletion in timeline.deletions:
        match = CACHE_OBJECT.match(deletion.path)
        if match and deletion.end < get_deletion_time(
            timeline, match[1], int(match[2])
        ):
            yield f"{deletion.path} was deleted before the deletion of its cache was logged"
