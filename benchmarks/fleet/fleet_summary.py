#!/usr/bin/env python3
"""Writes summary.txt and summary.json for all runs in a results directory, its only argument."""

import json
import statistics
import sys
from pathlib import Path
from typing import Any

# A job report, with the fields of the fleet script under "run".
Result = dict[str, Any]

COORDINATORS_PER_WORKER = 3 / 800
CAUSES = [
    "computing",
    "discarded",
    "rebuilding",
    "other_work",
    "fetching",
    "output",
    "lost_input",
    "tail",
    "tail_fetching",
    "barrier",
    "stalled",
    "absent",
    "leader_change",
]
CPU_FIELDS_BY_KIND = {
    "user": ["user", "nice"],
    "system": ["system", "irq", "softirq"],
    "steal": ["steal"],
    "idle": ["idle", "iowait"],
}


def get_workload(result: Result) -> list[Any]:
    """Runs with equal workloads differ in work only by their stage counts."""
    settings = result["run"]["settings"]
    names = ["job", "rows_per_slot", "round_count", "pair_count"]
    return [
        result["run"]["slot_count"],
        settings.get("wait_micros", 0),
        *(settings[name] for name in names),
    ]


def get_stage_count(result: Result) -> int:
    return int(result["run"]["settings"]["stage_count"])


def list_references(result: Result, results: list[Result]) -> list[Result]:
    """Returns the completed runs of the same workload that had no faults."""
    return [
        other
        for other in results
        if get_workload(other) == get_workload(result)
        and other.get("state") == "completed"
        and other["run"]["settings"]["trace"] == "none"
        and other["revocation_count"] == 0
    ]


def compute_ideal_seconds(result: Result, references: list[Result]) -> float | None:
    """A reference with another stage count is extended by its median stage."""
    given_seconds: float = result["run"]["settings"]["ideal_seconds"]
    candidates = [
        sum(stage_seconds := [stage["compute_seconds"] for stage in other["stages"]])
        + (get_stage_count(result) - get_stage_count(other))
        * statistics.median(stage_seconds)
        for other in references
    ]
    if given_seconds or not candidates:
        return given_seconds or None
    return float(min(candidates) / result["run"]["slot_count"])


def compute_baseline_worker_seconds(
    result: Result, references: list[Result]
) -> float | None:
    run = result["run"]
    if run["settings"]["baseline_seconds"]:
        worker_count = run["worker_count"] - len(run["missing_slots"])
        return float(run["settings"]["baseline_seconds"] * worker_count)
    candidates: list[float] = []
    for other in references:
        if (
            other["policy"] == "lineage"
            and other["run"]["settings"]["installation"]
            == run["settings"]["installation"]
            and other["run"]["time_scale"] == run["time_scale"]
        ):
            added_seconds = (
                get_stage_count(result) - get_stage_count(other)
            ) * statistics.median(
                stage["end_seconds"] - stage["start_seconds"]
                for stage in other["stages"]
            )
            candidates.append(
                other["billed_worker_seconds"]
                * (1 + added_seconds / other["wall_seconds"])
            )
    return min(candidates, default=None)


def summarize_machine(counters: dict[str, Any]) -> dict[str, float]:
    """A tunnel's bytes also pass another interface, so only the busiest one counts."""
    received_bytes = [
        value
        for name, value in counters.items()
        if name.endswith("_received_bytes") and not name.startswith("lo_")
    ]
    return {
        kind: sum(counters.get(f"{field}_seconds", 0) for field in fields)
        for kind, fields in CPU_FIELDS_BY_KIND.items()
    } | {"received_mb": max(received_bytes, default=0) / 1e6}


def summarize_machines(run: dict[str, Any]) -> dict[str, dict[str, float]]:
    """Returns each service machine, and the mean and the extremes of the workers."""
    machines = run.get("machines", [])
    first_worker_index = run["first_worker_index"]
    rows = {
        f"machine {index}": summarize_machine(counters)
        for index, counters in enumerate(machines[:first_worker_index])
        if counters
    }
    workers = [
        summarize_machine(item) for item in machines[first_worker_index:] if item
    ]
    if workers:
        for label, aggregate in [
            ("mean", statistics.fmean),
            ("min", min),
            ("max", max),
        ]:
            rows[f"workers, {label}"] = {
                name: aggregate([worker[name] for worker in workers])  # type: ignore[operator]
                for name in workers[0]
            }
    return rows


def summarize_run(result: Result, results: list[Result]) -> dict[str, Any]:
    run = result["run"]
    summary = {
        "name": run["settings"]["name"],
        "state": result.get("state", "not started"),
        "error": run.get("error"),
        "wall_seconds": result.get("wall_seconds"),
        "copied_gb": result.get("copied_bytes", 0) / 1e9,
        "revocation_count": result.get("revocation_count"),
        "leader_change_count": result.get("leader_change_count"),
        "join_seconds": run.get("join_seconds"),
        "missing_slots": run.get("missing_slots") or None,
        "failed_machines": [
            index
            for index, counters in enumerate(run.get("machines", []))
            if not counters or counters["has_failed"]
        ]
        or None,
        "output_digest": run.get("output_digest"),
        "is_output_correct": run.get("is_output_correct"),
    }
    if summary["output_digest"]:
        summary["has_digest_of_other_runs"] = all(
            other["run"].get("output_digest") in [None, summary["output_digest"]]
            for other in results
            if get_workload(other) == get_workload(result)
            and get_stage_count(other) == get_stage_count(result)
            and other["run"]["settings"]["installation"]
            == run["settings"]["installation"]
        )
    if summary["state"] == "completed":
        references = list_references(result, results)
        if ideal_seconds := compute_ideal_seconds(result, references):
            summary["ideal_seconds"] = ideal_seconds
            summary["wall_per_ideal"] = result["wall_seconds"] / ideal_seconds
        if baseline_seconds := compute_baseline_worker_seconds(result, references):
            summary["overhead"] = result["billed_worker_seconds"] / baseline_seconds
            coordinator_seconds = (
                COORDINATORS_PER_WORKER * run["worker_count"] * result["wall_seconds"]
            )
            # The driver of slot 0 sets the prices.
            if 0 not in run["missing_slots"]:
                summary["bill"] = (
                    result["price_weighted_worker_seconds"] + coordinator_seconds
                ) / baseline_seconds
    summary["is_successful"] = (
        summary["state"] == "completed"
        and not summary["error"]
        and summary["is_output_correct"] is not False
        and summary.get("has_digest_of_other_runs", True)
    )
    summary["stages"] = summarize_stages(result)
    summary["machines"] = summarize_machines(run)
    return summary


def summarize_stages(result: Result) -> dict[str, dict[str, float]]:
    breakdown = result.get("breakdown", {})
    times_by_label = {
        f"stage {stage['stage_index']}": stage["times"]
        for stage in breakdown.get("stages") or []
    } or {
        f"stage {stage['stage_index']}": stage
        for stage in result.get("stages", [])
        if stage["end_seconds"]
    }
    if "times" in breakdown:
        times_by_label["job"] = breakdown["times"]
    return {
        label: {"wall": times["end_seconds"] - times["start_seconds"]}
        | {cause: times[f"{cause}_seconds"] for cause in CAUSES if breakdown}
        for label, times in times_by_label.items()
    }


def format_headline(summary: dict[str, Any]) -> str:
    return " ".join(
        f"{name}={round(value, 3) if isinstance(value, float) else value}"
        for name, value in summary.items()
        if value is not None and not isinstance(value, dict)
    )


def format_table(values_by_label: dict[str, dict[str, float]]) -> str:
    if not values_by_label:
        return ""
    columns = list(next(iter(values_by_label.values())))
    rows = [["", *columns]] + [
        [label, *(f"{values[name]:.1f}" for name in columns)]
        for label, values in values_by_label.items()
    ]
    widths = [max(map(len, cells)) for cells in zip(*rows)]
    return "".join(
        " ".join(cell.rjust(width) for cell, width in zip(row, widths)) + "\n"
        for row in rows
    )


def write_summary(results_directory: Path) -> dict[str, dict[str, Any]]:
    """Returns the summaries by run name. The text starts with one line for each run."""
    paths = sorted(results_directory.glob("*.json"), key=lambda p: p.stat().st_mtime)
    results = [json.loads(path.read_text()) for path in paths]
    results = [result for result in results if "run" in result]
    summaries = [summarize_run(result, results) for result in results]
    text = "".join(format_headline(summary) + "\n" for summary in summaries)
    for summary in summaries:
        text += f"\n{summary['name']}: wall seconds by cause\n"
        text += format_table(summary["stages"])
        text += f"\n{summary['name']}: CPU seconds and traffic\n"
        text += format_table(summary["machines"])
    (results_directory / "summary.txt").write_text(text)
    (results_directory / "summary.json").write_text(json.dumps(summaries))
    return {summary["name"]: summary for summary in summaries}


if __name__ == "__main__":
    if len(sys.argv) != 2 or not Path(sys.argv[1]).is_dir():
        sys.exit(f"usage: {sys.argv[0]} RESULTS_DIRECTORY")
    write_summary(Path(sys.argv[1]))
