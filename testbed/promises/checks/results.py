"""Counters, and the exports of outputs."""

import math
from collections.abc import Iterator

from promises.checks.timeline import Job, Timeline, get_earliest_effect_time
from promises.counting_reference import (
    COUNTING_JOB_KINDS,
    EXPECTED_COUNTERS,
    REJECTED_IDS,
)
from promises.history import EXPORT_PREFIX, SUCCESS_MARKER_NAME
from promises.outputs import MANIFEST_NAME

EXPORT_METADATA_NAMES = (".spotline-export", MANIFEST_NAME, SUCCESS_MARKER_NAME)
STAGED_MARKER_PREFIX = ".spotline-export-"


def check_counters(timeline: Timeline) -> Iterator[str]:
    """No report counts a record twice, and that of a completed job counts each once."""
    expected = EXPECTED_COUNTERS | {"rejected_record_count": len(REJECTED_IDS)}
    for job in timeline.jobs:
        if job.submission.kind not in COUNTING_JOB_KINDS:
            continue
        for call, report in job.observations:
            if call.operation != "get":
                continue
            for name, expected_value in expected.items():
                value = int(report.get("counters", {}).get(name, report.get(name, 0)))
                min_value = expected_value if report["state"] == "completed" else 0
                if not min_value <= value <= expected_value:
                    yield f"{job}: {name}={value} in state={report['state']}, expected {expected_value}"


def find_early_marker(timeline: Timeline, job: Job, names: list[str]) -> Iterator[str]:
    """A file without a logged write is left to the reads, as a killed store can omit it."""

    def get_write_time(name: str) -> float:
        path = f"{EXPORT_PREFIX}{job.submission.key}/{name}"
        writes = timeline.writes.get(path, [])
        return min(map(get_earliest_effect_time, writes), default=-math.inf)

    marker_path = f"{EXPORT_PREFIX}{job.submission.key}/{SUCCESS_MARKER_NAME}"
    if not timeline.was_store_stopped(job.submission.time, math.inf) and any(
        write.end < get_write_time(name)
        for write in timeline.writes.get(marker_path, [])
        for name in names
    ):
        yield f"{job}: the export's marker was written before one of its files"


def is_late_staged_marker(timeline: Timeline, job: Job, name: str) -> bool:
    """A former leader can stage a marker after its successor has deleted those of the export."""
    prefix = f"{EXPORT_PREFIX}{job.submission.key}/"
    staged_writes = timeline.writes.get(prefix + name, [])
    marker_writes = timeline.writes.get(prefix + SUCCESS_MARKER_NAME, [])
    if not (staged_writes and marker_writes):
        return timeline.was_store_stopped(job.submission.time, math.inf)
    return max(write.end for write in staged_writes) > min(
        map(get_earliest_effect_time, marker_writes)
    )


def check_exports(timeline: Timeline) -> Iterator[str]:
    """An export has only files of its output, all of them before its marker, and completes."""
    for job in timeline.jobs:
        if not (calls := job.select_calls("export")):
            continue
        output_files = next(
            (read.files for read in timeline.output_reads if read.job_id in job.ids), {}
        )
        reads = [
            read for read in timeline.export_reads if read.key == job.submission.key
        ]
        completion_times = [call.end for call in calls if call.reply.get("is_complete")]
        if not completion_times:
            yield f"{job}: the export did not complete: status={calls[-1].status} {calls[-1].message}"
        marker_time = min(
            completion_times + [read.end for read in reads if read.has_marker],
            default=math.inf,
        )
        names = [*output_files, MANIFEST_NAME]
        yield from find_early_marker(timeline, job, names)
        for read in reads:
            for name, digest in read.files.items():
                if name.startswith(STAGED_MARKER_PREFIX):
                    if read.start > min(
                        completion_times, default=math.inf
                    ) and not is_late_staged_marker(timeline, job, name):
                        yield f"{job}: the completed export has the staged marker={name}"
                elif (
                    name not in EXPORT_METADATA_NAMES
                    and output_files.get(name) != digest
                ):
                    yield f"{job}: the exported file={name} differs from the output"
            if read.has_marker and (absent_names := set(names) - read.files.keys()):
                yield f"{job}: the export has its marker, but lacks file={min(absent_names)}"
            if read.start > marker_time and not read.has_marker:
                yield f"{job}: the export was complete at {marker_time:.3f}, and had no marker later"
