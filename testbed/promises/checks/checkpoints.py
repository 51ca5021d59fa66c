"""Promises 2 and 3: what a saved checkpoint consists of, and that progress stays."""

import math
import re
from collections.abc import Callable, Iterator

from promises.checks.timeline import (
    CHECKPOINT_PREFIX,
    STORE_COPY_MARKER,
    Job,
    LoggedRecord,
    Timeline,
    get_earliest_effect_time,
)

# Dependency records and what is known about inputs share a job's directory with its checkpoints.
METADATA_OBJECT = re.compile(
    rf"{CHECKPOINT_PREFIX}\w+/(access-points|dependencies|input-\w+)/"
)


def list_object_paths(job: Job, record: LoggedRecord) -> list[str]:
    """A task that has runs has one object for each, and all are named after the task."""
    stage, object_ids = record.fields["stage"], record.fields["object_ids"]
    completed = job.find_record("stage_completed", stage)
    task_indexes = completed.fields.get("task_indexes") if completed else None
    if not task_indexes or len(task_indexes) != len(object_ids):
        task_indexes = range(len(object_ids))
    directory = f"{CHECKPOINT_PREFIX}{record.fields['job_id']}/{stage}"
    return [
        f"{directory}/{index}-{object_id}"
        for index, object_id in zip(task_indexes, object_ids, strict=True)
    ]


def list_saved_records(job: Job) -> list[LoggedRecord]:
    """Include the stages of branches."""
    return [
        record
        for record in job.records
        if record.fields["kind"] == "saved"
        and record is job.find_record("saved", record.fields["stage"])
    ]


def get_cover_time(
    job: Job, stage: int, get_time: Callable[[LoggedRecord], float]
) -> float:
    """Return when saved checkpoints, finished sinks and exclusions covered all consumers of `stage`."""
    if not job.stages:
        return -math.inf
    branch_name = job.get_stage(stage).get("branch_name")
    consumer_times = []
    for consumer in job.list_consumers(stage):
        if branch_name is None and job.is_in_cache(consumer):
            consumer_times.append(-math.inf)
            continue
        is_sink = not job.list_consumers(consumer)
        record = job.find_record("stage_completed" if is_sink else "saved", consumer)
        own_time = get_time(record) if record else math.inf
        consumer_times.append(min(own_time, get_cover_time(job, consumer, get_time)))
    exclusion = job.find_exclusion(branch_name)
    return min(
        max(consumer_times, default=math.inf),
        get_time(exclusion) if exclusion else math.inf,
    )


def check_checkpoint_durability(timeline: Timeline) -> Iterator[str]:
    """The store has acknowledged an object for every partition before the record."""
    for job in timeline.jobs:
        for record in list_saved_records(job):
            stage = record.fields["stage"]
            paths = list_object_paths(job, record)
            completed = job.find_record("stage_completed", stage)
            if (
                not completed
                or completed.earliest > record.earliest
                or len(completed.fields["digests"]) != len(paths)
            ):
                yield f"{job}: checkpoint stage={stage} lacks a digest or an object per partition"
            for path in paths:
                write_times = [
                    get_earliest_effect_time(write)
                    for write in timeline.writes.get(path, [])
                ]
                is_unlogged = not write_times and (
                    timeline.settings.has_directory_store
                    or timeline.was_store_stopped(job.submission.time, record.latest)
                )
                if (
                    min(write_times, default=math.inf) > record.latest
                    and not is_unlogged
                ):
                    yield f"{job}: {path} was not stored when its checkpoint was saved"


def check_checkpoint_reads(timeline: Timeline) -> Iterator[str]:
    """Only objects of a saved checkpoint are read, and they exist until its release."""
    for request in timeline.requests:
        if (
            request.operation != "GET_OBJECT"
            or not request.path.startswith(CHECKPOINT_PREFIX)
            or STORE_COPY_MARKER in request.path
            or METADATA_OBJECT.match(request.path)
        ):
            continue
        job_id, stage_name, _ = request.path.removeprefix(CHECKPOINT_PREFIX).split("/")
        job, stage = timeline.jobs_by_id.get(job_id), int(stage_name)
        record = job.find_record("saved", stage) if job else None
        if not job or not record or record.earliest > request.start:
            yield f"{request.path} was read at {request.start:.3f}, before its checkpoint was saved"
            continue
        corrupted_paths = timeline.list_corrupted_paths(request.end)
        # An object is TASK_INDEX-OBJECT_ID, and its replacement has the same task index.
        is_replacement = any(
            path.rsplit("-", 1)[0] == request.path.rsplit("-", 1)[0]
            for path in corrupted_paths
        )
        if request.path not in list_object_paths(job, record) and not is_replacement:
            yield f"{job}: {request.path} was read, but its checkpoint does not list it"
        release_time = min(
            job.get_earliest_time("released", stage), job.get_earliest_time("ended")
        )
        if (
            request.status == 404
            and request.end < release_time
            and request.path not in corrupted_paths
        ):
            yield f"{job}: {request.path} of a saved checkpoint was absent"


def check_checkpoint_retention(timeline: Timeline) -> Iterator[str]:
    """A saved checkpoint is deleted only when later ones cover it, or the job is decided."""
    for job in timeline.jobs:
        for record in list_saved_records(job):
            stage = record.fields["stage"]
            release_time = max(
                job.get_earliest_time("released", stage),
                get_cover_time(job, stage, lambda covering: covering.earliest),
            )
            allowed_time = min(
                release_time,
                job.get_earliest_time("ended"),
                job.get_earliest_time("commit"),
            )
            deletion_time = timeline.get_first_deletion_time(
                set(list_object_paths(job, record))
            )
            if deletion_time < allowed_time:
                yield f"{job}: checkpoint stage={stage} was deleted at {deletion_time:.3f}, while it was needed"


def get_saving_time(job: Job, stage: int) -> float:
    """A reused stage is saved from the submission on if it has an object for each partition."""
    reused = job.find_record("reused", stage)
    completed = job.find_record("stage_completed", stage)
    if (
        reused
        and completed
        and len(reused.fields["paths"]) == len(completed.fields["digests"])
    ):
        return reused.earliest
    return job.get_earliest_time("saved", stage)


def check_checkpoint_reports(timeline: Timeline) -> Iterator[str]:
    """A checkpoint is reported as saved only once it is logged, and never withdrawn."""
    for job in timeline.jobs:
        reports = [
            (call, report)
            for call, report in job.observations
            if "checkpoints" in report
        ]
        stage_counts = {len(report["checkpoints"]) for _, report in reports}
        stage_count = len(job.stages) or max(stage_counts, default=0)
        if stage_counts - {stage_count}:
            yield f"{job}: a report lists only some of the stages"
            continue
        for stage in range(stage_count):
            saved_time = min(
                (
                    call.end
                    for call, report in reports
                    if report["checkpoints"][stage] == "saved"
                ),
                default=math.inf,
            )
            if saved_time + timeline.tolerance < get_saving_time(job, stage):
                yield f"{job}: checkpoint stage={stage} was reported as saved before it was logged"
            for call, report in reports:
                state = report["checkpoints"][stage]
                if call.start > saved_time and state not in ("saved", "released"):
                    yield f"{job}: the saved checkpoint stage={stage} went back to state={state}"
        if (
            job.get_final_state() == "completed"
            and job.find_record("repaired")
            and not job.final_report.get("corrupt_checkpoint_partition_count")
        ):
            yield f"{job}: a checkpoint was repaired, but the report shows no corruption"


def get_corruption_time(timeline: Timeline, job: Job, stage: int) -> float:
    """Return when the first object was corrupted whose repair can need tasks of `stage`."""
    paths: set[str] = set()
    if reused := job.find_record("reused", stage):
        paths.update(reused.fields["paths"])
    return min(
        [
            *(
                fault.time
                for fault in timeline.select_faults("checkpoint_corruption")
                for path in fault.targets
                if path in paths or job.is_checkpoint_object(path, stage)
            ),
            *(
                fault.time
                for fault in timeline.select_faults("output_damage")
                if fault.targets[0] in job.ids
                and job.get_stage(stage).get("output_name") in fault.targets[1:]
            ),
            *(
                get_corruption_time(timeline, job, consumer)
                for consumer in job.list_consumers(stage)
            ),
        ],
        default=math.inf,
    )


def is_sample_input(job: Job, stage: int) -> bool:
    """docs/guide/resume.md: a reused stage that is no output can have a sample, which needs its inputs."""
    return job.find_record("reused", stage) is not None and any(
        job.find_record("reused", consumer) and job.list_consumers(consumer)
        for consumer in job.list_consumers(stage)
    )


def check_no_rollback(timeline: Timeline) -> Iterator[str]:
    """No task of a saved stage, or of one that saved stages cover, is leased again.

    A task can start long after its lease. The lease is certainly later than the record
    if the task's worker process is younger than the record.
    """
    for job in timeline.jobs:
        sample_indexes: dict[int, int] = {}
        for event in job.task_events:
            stage = job.find_task_stage(event)
            record = job.find_record("saved", stage)
            safe_time = min(
                record.latest if record else math.inf,
                get_cover_time(job, stage, lambda covering: covering.latest),
            )
            if (
                timeline.start_times[event.process] <= safe_time + timeline.tolerance
                or event.time > get_corruption_time(timeline, job, stage)
                or is_sample_input(job, stage)
            ):
                continue
            # A reused stage has at most one sample.
            if job.find_record("reused", stage) and (
                sample_indexes.setdefault(stage, event.partition_index)
                == event.partition_index
            ):
                continue
            yield f"{job}: stage={stage} was saved or covered at {safe_time:.3f}, and ran on the later {event.process}"
