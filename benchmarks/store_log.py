"""Looks for a checkpoint storm in the request log of `spotline store`."""

import json
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CAPPED_BUCKET = "spotline"
# <stage index>/<partition index>-<object id>
CHECKPOINT_KEY = re.compile(r".*/[0-9]+/[0-9]+-[0-9a-f]{16}")


@dataclass(frozen=True)
class Request:
    start: float
    end: float
    key: str
    byte_count: int
    is_checkpoint_upload: bool


def read_requests(log_path: Path) -> list[Request]:
    requests = []
    # The store can be killed in the middle of its last line.
    for line in log_path.read_text().split("\n")[:-1]:
        entry = json.loads(line)
        if entry["bucket"] == CAPPED_BUCKET and entry["end"] > entry["start"]:
            is_upload = entry["method"] == "PUT" and bool(
                CHECKPOINT_KEY.fullmatch(entry["key"])
            )
            requests.append(
                Request(
                    entry["start"],
                    entry["end"],
                    entry["key"],
                    entry["bytes"],
                    is_upload,
                )
            )
    return requests


def analyze_store_log(
    log_path: Path, cap_bytes_per_second: float, report: dict[str, Any]
) -> dict[str, float | None]:
    """Summarize the checkpoint uploads of the job with this report.

    cap_utilization is the traffic under the cap while an upload is in flight, divided by what the
    cap allows while a checkpoint is pending. A request's bytes are spread evenly over its duration.
    wasted_share counts every uploaded byte that is not part of a saved checkpoint.
    """
    requests = read_requests(log_path)
    events = [(request.start, 1, request) for request in requests]
    events += [(request.end, -1, request) for request in requests]
    request_counts: Counter[str] = Counter()  # Of the checkpoint objects in flight.
    bytes_per_second = active_bytes = active_seconds = upload_seconds = (
        previous_time
    ) = 0.0
    max_upload_count = 0
    for event_time, change, request in sorted(events, key=lambda event: event[:2]):
        if request_counts:
            interval = event_time - previous_time
            active_seconds += interval
            active_bytes += interval * bytes_per_second
            upload_seconds += interval * len(request_counts)
        previous_time = event_time
        bytes_per_second += change * request.byte_count / (request.end - request.start)
        if request.is_checkpoint_upload:
            request_counts += Counter({request.key: change})  # Drops a count of 0.
            max_upload_count = max(max_upload_count, len(request_counts))
    uploaded_bytes = sum(
        request.byte_count for request in requests if request.is_checkpoint_upload
    )
    pending_seconds = max(report["checkpoint_pending_seconds"], active_seconds)
    has_uploads = uploaded_bytes > 0
    return {
        "uploaded_bytes": uploaded_bytes,
        "max_uploads_in_flight": max_upload_count,
        "mean_uploads_in_flight": upload_seconds / active_seconds
        if has_uploads
        else None,
        "cap_utilization": active_bytes / (cap_bytes_per_second * pending_seconds)
        if has_uploads
        else None,
        "wasted_share": max(0.0, 1 - report["saved_checkpoint_bytes"] / uploaded_bytes)
        if has_uploads
        else None,
    }
