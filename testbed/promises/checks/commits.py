"""Promise 1: exact output that appears once and at once, and the commit invariant."""

import itertools
import math
from collections.abc import Iterator

from promises.api_client import TERMINAL_STATES
from promises.checks.timeline import DECISION_PREFIX, Job, Timeline
from promises.history import Call, StoreRequest
from promises.outputs import MANIFEST_NAME
from promises.programs import is_program


def check_output_bytes(timeline: Timeline) -> Iterator[str]:
    """Whatever a reader sees equals the reference and the failure-free run."""
    # A random program has no failure-free run, so its first output replaces that.
    expected_files = dict(timeline.settings.expected_files)
    for read in timeline.output_reads:
        for error in read.errors:
            yield f"output={read.uri}: {error}"
        if job := timeline.jobs_by_id.get(read.job_id):
            if is_program(job.submission.kind) and not read.errors:
                expected_files.setdefault(job.submission.kind, read.files)
            expected = expected_files.get(job.submission.kind, read.files)
            if differences := {
                path for path, _ in expected.items() ^ read.files.items()
            }:
                yield f"{job}: {len(differences)} files, such as {min(differences)}, differ from the failure-free run"


def check_output_visibility(timeline: Timeline) -> Iterator[str]:
    """Only a job that completes is visible: before it is reported so, and from then on."""
    for read in timeline.output_reads:
        job = timeline.jobs_by_id.get(read.job_id)
        if read.job_id and not (job and job.submission.output_uri == read.uri):
            yield f"output={read.uri} has a manifest of the foreign job_id={read.job_id}"
        elif job and job.get_final_state() != "completed":
            yield f"{job} has visible output, but its final state is {job.get_final_state()}"
    for job in timeline.jobs:
        reads = [
            read
            for read in timeline.output_reads
            if read.uri == job.submission.output_uri
        ]
        visible_time = min(
            [
                job.get_first_reply_time("completed"),
                *(read.end for read in reads if read.job_id in job.ids),
            ]
        )
        later_reads = [read for read in reads if read.start > visible_time]
        if any(read.job_id not in job.ids for read in later_reads):
            yield f"{job} was completed or visible at {visible_time:.3f}, and not visible later"
        if (
            len(
                {
                    str(sorted(read.files.items()))
                    for read in later_reads
                    if read.job_id in job.ids and not read.errors
                }
            )
            > 1
        ):
            yield f"{job}: the output changed after its publication"


def can_be_late(timeline: Timeline, job: Job, write: StoreRequest) -> bool:
    """Whether `write` arrived before the job's end, or the publication had a former leader."""
    leader_epochs = {
        decision.leader_epoch
        for decision in timeline.decisions
        for kind in ("commit", "ended")
        if (record := job.find_record(kind))
        and any(fields is record.fields for fields in decision.records)
    }
    return len(leader_epochs) > 1 or write.start < job.get_first_reply_time("completed")


def check_commit_protocol(timeline: Timeline) -> Iterator[str]:
    """The logged commit precedes the publication and lists its files, which then stay."""
    for job in timeline.jobs:
        uri = job.submission.output_uri
        reads = [read for read in timeline.output_reads if read.job_id in job.ids]
        if not reads:
            continue
        prefix = uri.removeprefix("s3://") + "/"
        manifest_writes = timeline.writes.get(prefix + MANIFEST_NAME, [])
        # A former leader's PUT can succeed after the manifest has moved.
        moves = timeline.list_moves(prefix + MANIFEST_NAME)
        write_count = sum(
            all(write.end < move.time for move in moves)
            or not can_be_late(timeline, job, write)
            for write in manifest_writes
        )
        if write_count > 1:
            yield f"{job}: the manifest was written {write_count} times"
        publication_time = min(
            [read.end + timeline.tolerance for read in reads]
            + [write.start for write in manifest_writes]
        )
        commit = job.find_record("commit")
        if not commit or commit.earliest > publication_time:
            yield f"{job} was published at {publication_time:.3f}, before its commit was logged"
            continue
        commits = {
            str(record.fields)
            for record in job.records
            if record.fields["kind"] == "commit"
        }
        if len(commits) > 1:
            yield f"{job} has {len(commits)} different commit records"
        if not uri.startswith("s3:"):
            continue
        objects = reads[0].objects
        file_list_ids = commit.fields.get("file_list_ids", {})
        # An object is _parts/JOB/OUTPUT/OBJECT_ID/FILE. One file list can name several.
        part_ids = [
            object_id
            for output_name, object_id in (name.split("/")[2:4] for name in objects)
            if object_id not in file_list_ids.get(output_name, [])
        ]
        if sorted(part_ids) != sorted(commit.fields["object_ids"]):
            yield f"{job}: the manifest's objects differ from those of the commit record"
        published = {prefix + name for name in [MANIFEST_NAME, *objects]}
        for deletion in timeline.deletions:
            if deletion.path in published and not any(
                move.time <= deletion.start <= move.time + move.value
                for move in timeline.list_moves(deletion.path)
            ):
                yield f"{job}: the published object {deletion.path} was deleted"


def contains_output(outer: Job, inner: Job) -> bool:
    """Return whether the output path of `outer` equals or contains that of `inner`."""
    return f"{inner.submission.output_uri}/".startswith(
        f"{outer.submission.output_uri}/"
    )


def can_have_output_data(timeline: Timeline, job: Job, time: float) -> bool:
    """Whether the output path of `job` can hold data at `time`. Only S3 has a request log."""
    uri = job.submission.output_uri
    if job.get_final_state() == "completed" or not uri.startswith("s3:"):
        return True
    prefix = uri.removeprefix("s3://") + "/"
    remaining_paths = [
        *(deletion.path for deletion in timeline.deletions if deletion.end > time),
        *timeline.final_state.temporary_objects,
    ]
    return any(
        path.startswith(prefix) for path in remaining_paths
    ) or timeline.was_store_stopped(time, math.inf)


def explains_refusal(timeline: Timeline, other: Job, job: Job, call: Call) -> bool:
    """Return whether `other` can have caused the status 409 of `job`'s submission `call`."""
    if other is job or other.submission.time >= call.end:
        return False
    if contains_output(job, other):
        # The attempts of an ended job inside the path are data until they are deleted.
        return other.get_first_reply_time("failed", "cancelled") > call.start or (
            call.code == "output_exists"
            and not contains_output(other, job)
            and can_have_output_data(timeline, other, call.start)
        )
    return (
        contains_output(other, job)
        and other.get_first_reply_time(*TERMINAL_STATES) > call.start
    )


def check_output_reservation(timeline: Timeline) -> Iterator[str]:
    """A path belongs to one job at a time, and is refused only if it has another job."""
    accepted_jobs = [job for job in timeline.jobs if job.ids]
    for first, second in itertools.combinations(accepted_jobs, 2):
        if not contains_output(first, second) and not contains_output(second, first):
            continue
        acceptance_time = max(
            first.get_first_reply_time(), second.get_first_reply_time()
        )
        # A completed output excludes a later job at or above its path, but not inside it.
        if all(
            (job.get_final_state() == "completed" and contains_output(other, job))
            or any(
                call.start > acceptance_time and report["state"] not in TERMINAL_STATES
                for call, report in job.observations
            )
            for job, other in ((first, second), (second, first))
        ):
            yield f"{first} and {second} held the same output path at the same time"
    for job in timeline.jobs:
        for call in job.select_calls("submit", 409):
            if call.code == "not_resumable" and job.submission.resumed_job_id:
                continue
            if not any(
                explains_refusal(timeline, other, job, call) for other in accepted_jobs
            ):
                yield f"{job} was refused with code={call.code}, although its output path was free"


def check_decision_log(timeline: Timeline) -> Iterator[str]:
    """Entries are consecutive, immutable and consistent, and no fenced leader appends."""
    for decision in timeline.decisions:
        if decision.error:
            yield f"entry number={decision.number} is unreadable: {decision.error}"
    for previous, decision in itertools.pairwise(timeline.decisions):
        if decision.number != previous.number + 1:
            yield f"entry number={previous.number + 1} is absent"
        if (
            decision.group_epoch < previous.group_epoch
            or 0 < decision.leader_epoch < previous.leader_epoch
        ):
            yield f"entry number={decision.number} is from an older epoch than its predecessor"
    for path, writes in timeline.writes.items():
        if path.startswith(DECISION_PREFIX) and len(writes) > 1:
            yield f"{path} was overwritten"
    for deletion in timeline.deletions:
        if deletion.path.startswith(DECISION_PREFIX):
            yield f"{deletion.path} was deleted"
    for job in timeline.jobs:
        for record in job.records:
            first = job.find_record(
                "stage_completed", record.fields.get("stage", math.inf)
            )
            if (
                first
                and record.fields["kind"] == "stage_completed"
                and first.fields != record.fields
            ):
                yield f"{job}: stage={record.fields['stage']} was logged with two sets of digests"
