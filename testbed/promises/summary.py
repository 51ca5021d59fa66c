"""Verifies recorded histories, and counts what they exercised."""

import json
from collections import Counter
from pathlib import Path

from promises.checks import find_violations
from promises.checks.timeline import CHECKPOINT_PREFIX, Timeline
from promises.history import Json, read_history
from promises.programs import get_kind_prefix

MAX_PRINTED_MESSAGE_COUNT = 3


def count_events(timeline: Timeline) -> Counter[str]:
    counts = Counter(f"fault.{fault.name}" for fault in timeline.faults)
    counts["calls"] = len(timeline.calls)
    counts["output_reads"] = len(timeline.output_reads)
    counts["store_requests"] = len(timeline.requests)
    counts["decisions"] = len(timeline.decisions)
    counts["process_starts"] = len(timeline.start_times)
    counts["checkpoint_reads"] = sum(
        request.operation == "GET_OBJECT" and request.path.startswith(CHECKPOINT_PREFIX)
        for request in timeline.requests
    )
    counts.update(
        f"multipart.{request.operation.lower()}.{request.path.split('/')[0]}"
        for request in timeline.requests
        if request.operation.endswith("_UPLOAD") and request.status in (200, 204)
    )
    counts.update(
        f"refusal.{call.code}" for call in timeline.calls if call.status == 409
    )
    for effect in timeline.signal_effects:
        counts[f"signaled_jvms.{effect.action}"] += effect.jvm_count
    for job in timeline.jobs:
        kind = get_kind_prefix(job.submission.kind)
        counts["cached_branches"] += job.final_report.get("branch_counts", {}).get(
            "cached_count", 0
        )
        counts.update(
            f"job_code.{event.step.lower()}"
            for event in job.task_events
            if event.step.startswith("crash_")
        )
        counts["quarantines"] += sum(
            "quarantining" in line
            for line in timeline.final_state.job_logs.get(job.submission.key, [])
        )
        if job.get_final_state() == "completed" and job.final_report.get("split_count"):
            counts[f"divided.{kind}"] += 1
            counts["divided_jobs"] += 1
        counts[f"job.{job.get_final_state()}"] += 1
        counts[f"kind.{kind}.{job.get_final_state()}"] += 1
        counts["reused_stages"] += len(job.list_reused_stages())
        counts["retaining_jobs"] += bool(job.get_expiry_time())
        if job.submission.resumed_job_id:
            counts[f"resumed.{kind}.{job.get_final_state()}"] += 1
        if exports := job.select_calls("export"):
            counts["exports"] += 1
            counts["interrupted_exports"] += len(exports) > 1
        counts["task_attempts"] += sum(
            event.step == "start" for event in job.task_events
        )
        counts["stalled_jobs"] += any(
            report["state"] == "stalled" for _, report in job.observations
        )
        counts.update(
            {
                name: value
                for name, value in job.final_report.items()
                if name.endswith("_count")
            }
        )
    return counts


def verify_run(directories: list[Path]) -> Json:
    history = read_history(directories)
    timeline = Timeline(history)
    return {
        "seed": timeline.settings.seed,
        "violations": find_violations(history),
        "counts": count_events(timeline),
    }


def format_result(result: Json) -> str:
    counts = result["counts"]
    fault_names = [
        name.removeprefix("fault.") for name in counts if name.startswith("fault.")
    ]
    verdict = "FAILED" if result["violations"] else "passed"
    lines = [
        f"seed={result['seed']} {verdict}: "
        + f"{counts.get('job.completed', 0)} jobs completed, {counts.get('divided_jobs', 0)} of them divided; "
        + f"faults: {' '.join(fault_names)}"
    ]
    for name, messages in result["violations"].items():
        lines += [
            f"  {name} ({len(messages)}): {message}"
            for message in messages[:MAX_PRINTED_MESSAGE_COUNT]
        ]
    return "\n".join(lines)


def print_totals(results: list[Json]) -> int:
    """Print the sums over `results`. Return the exit code."""
    totals: Counter[str] = sum(
        (Counter(result["counts"]) for result in results), Counter()
    )
    failed_count = sum(bool(result["violations"]) for result in results)
    print(json.dumps(totals, sort_keys=True))
    print(f"{len(results) - failed_count} passed, {failed_count} failed")
    return 1 if failed_count else 0
