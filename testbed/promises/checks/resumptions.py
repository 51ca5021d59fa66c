"""What a resumed job reuses, and how long an ended job's data stays."""

import math
from collections.abc import Iterator

from promises.api_client import TERMINAL_STATES
from promises.checks.checkpoints import (
    get_cover_time,
    list_object_paths,
    list_saved_records,
)
from promises.checks.timeline import Job, Timeline
from promises.counting_reference import FAILING_RESUMABLE_JOB_KINDS, KEY_OFFSETS

EXPIRY_TOLERANCE_SECONDS = 1


def find_first_changed_stage(job: Job, source: Job) -> int | None:
    kinds = [job.submission.kind, source.submission.kind]
    if "resumable_failing_mutable" in kinds:
        return job.find_stage("probe-read")
    if len({KEY_OFFSETS.get(kind, 0) for kind in kinds}) > 1:
        return job.find_stage("changed-map")
    if job.submission.rerun_stages or set(kinds) & set(FAILING_RESUMABLE_JOB_KINDS):
        return job.find_stage("throwing-filter")
    return None


def list_dependent_stages(job: Job, stage: int) -> set[int]:
    return {stage}.union(
        *(list_dependent_stages(job, index) for index in job.list_consumers(stage))
    )


def has_completed_first_stage(job: Job) -> bool:
    """Return true only if that is certain: a job fails in its last stage."""
    return job.get_final_state() in ("failed", "completed")


def check_resumption(timeline: Timeline) -> Iterator[str]:
    """No changed stage is reused, an unchanged one is, and each refusal has a cause."""
    for job in timeline.jobs:
        source = timeline.jobs_by_id.get(job.submission.resumed_job_id)
        if not source:
            if job.list_reused_stages():
                yield f"{job} reuses stages, although it resumes no job"
            continue
        for call in job.select_calls("submit", 409):
            if (
                call.code == "not_resumable"
                and call.end < source.get_release_time() - EXPIRY_TOLERANCE_SECONDS
            ):
                yield f"{job} was refused, although {source} retained data: {call.message}"
        if not job.ids:
            continue
        if job.submission.time > source.get_deletion_reply_time():
            yield f"{job} was accepted after the deletion of the data of {source}"
        changed_stage = find_first_changed_stage(job, source)
        changed_stages = (
            set()
            if changed_stage is None
            else list_dependent_stages(job, changed_stage)
        )
        if stale_stages := changed_stages & job.list_reused_stages():
            yield f"{job} reuses stages={sorted(stale_stages)} of {source} after a change"
        first_stage = job.find_stage("probe-read")
        if (
            has_completed_first_stage(source)
            and job.get_final_state() == "completed"
            and first_stage not in changed_stages | job.list_reused_stages()
        ):
            yield f"{job} does not reuse the unchanged stage={first_stage} of {source}"


def get_last_use_time(timeline: Timeline, job: Job, stage: int) -> float:
    """Return until when `job`, or a job that reuses its `stage`, is unfinished or retains it."""
    return max(
        min(job.get_earliest_time("ended"), job.get_earliest_time("commit")),
        job.get_release_time() - EXPIRY_TOLERANCE_SECONDS,
        *(
            get_last_use_time(timeline, other, stage)
            for other in timeline.jobs
            if other.submission.resumed_job_id in job.ids
            and stage in other.list_reused_stages()
        ),
    )


def find_listing_errors(timeline: Timeline, job: Job) -> Iterator[str]:
    end_time = job.get_first_reply_time(*TERMINAL_STATES)
    release_time = job.get_release_time() - EXPIRY_TOLERANCE_SECONDS
    deletion_time = job.get_deletion_reply_time()
    for call in timeline.calls:
        if call.operation != "list_retained" or call.status != 200:
            continue
        if not any(entry["job_id"] in job.ids for entry in call.reply.get("jobs", [])):
            if call.start > end_time and call.end < release_time:
                yield f"{job} retains data, and is absent from a list at {call.address}"
        elif not job.get_expiry_time():
            yield f"{job} retains no data, and is listed at {call.address}"
        elif call.start > deletion_time:
            yield f"{job} is listed at {call.address} after its deletion was acknowledged"


def find_lost_reused_objects(timeline: Timeline, job: Job) -> Iterator[str]:
    """The objects that a submission takes over exist until the job and its retention end."""
    for record in job.records:
        if record.fields["kind"] != "reused":
            continue
        paths = set(record.fields["paths"])
        end_time = get_last_use_time(timeline, job, record.fields["stage"])
        for deletion in timeline.deletions:
            if deletion.path in paths and deletion.end < end_time:
                yield f"{job} reuses {deletion.path}, which was deleted at {deletion.end:.3f}"
        if not timeline.was_store_stopped(-math.inf, record.latest):
            for path in paths - timeline.writes.keys():
                yield f"{job} reuses {path}, which was never stored"


def check_retention(timeline: Timeline) -> Iterator[str]:
    """Data stays while it is retained or reused. `check_cleanup` covers the store afterwards."""
    for job in timeline.jobs:
        submission, state = job.submission, job.get_final_state()
        may_retain = submission.retention_seconds and (
            state != "completed" or submission.retains_completed
        )
        yield from find_listing_errors(timeline, job)
        yield from find_lost_reused_objects(timeline, job)
        if not job.get_expiry_time():
            if may_retain and has_completed_first_stage(job):
                yield f"{job} has state={state}, and retains nothing"
            continue
        end_time = job.get_expiry_time() - submission.retention_seconds
        if (
            not may_retain
            or end_time < submission.time - EXPIRY_TOLERANCE_SECONDS
            or end_time > job.get_first_reply_time(state) + EXPIRY_TOLERANCE_SECONDS
        ):
            yield f"{job} retains data until {job.get_expiry_time():.3f}, with retention_seconds={submission.retention_seconds}"
        for record in list_saved_records(job):
            stage = record.fields["stage"]
            # A covered checkpoint can be released while its job runs.
            if math.isfinite(
                get_cover_time(job, stage, lambda covering: covering.earliest)
            ):
                continue
            paths = set(list_object_paths(job, record))
            use_time = get_last_use_time(timeline, job, stage)
            if timeline.get_first_deletion_time(paths) < use_time:
                yield f"{job}: checkpoint stage={stage} was deleted, while it was retained or reused until {use_time:.3f}"
    for remainder in timeline.final_retentions:
        for job_id in remainder.job_ids:
            yield f"job_id={job_id} still retains data after its expiry or deletion"
        if paths := set(remainder.worker_files):
            yield f"{len(paths)} files, such as {min(paths)}, remain on workers after their retention"
