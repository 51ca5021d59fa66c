#!/usr/bin/env python3
"""Divide the wall time of a warm suite job into the phases of its stages."""

import json
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from compare_suite import WORKLOADS, Case, prepare_case
from harness import Benchmark, Run, create_parser
from profile_nightly import (
    DUMP_SECONDS,
    download_profiler,
    format_profiler_option,
    merge_profiles,
    sum_category_seconds,
)
from spotline_runs import SpotlineCluster, start_spotline

Attempt = dict[str, Any]


def list_attempts(cluster: SpotlineCluster, job_id: str) -> list[Attempt]:
    attempts: list[Attempt] = []
    query = ""
    while True:
        page = json.loads(cluster.send_request(f"/v1/jobs/{job_id}/attempts{query}"))
        attempts += page["attempts"]
        if not page["has_more"]:
            return attempts
        query = f"?since_epoch_seconds={page['next_epoch_seconds']:.6f}"


def sum_phase_seconds(attempts: list[Attempt], slot_count: int) -> dict[str, float]:
    """Divide the time up to the last attempt's end. Stages that overlap count once."""
    attempts_by_stage: dict[int, list[Attempt]] = defaultdict(list)
    for attempt in attempts:
        if attempt["outcome"] == "succeeded":
            attempts_by_stage[attempt["stage_index"]].append(attempt)
    seconds: dict[str, float] = defaultdict(float)
    previous_end = 0.0
    for stage in sorted(
        attempts_by_stage.values(), key=lambda stage: stage[-1]["end_seconds"]
    ):
        first_wave = sorted(stage, key=lambda attempt: attempt["lease_seconds"])[
            :slot_count
        ]
        lease = max(previous_end, first_wave[0]["lease_seconds"])
        start = max(
            lease,
            statistics.mean(attempt["slot_start_seconds"] for attempt in first_wave),
        )
        end = max(attempt["end_seconds"] for attempt in stage)
        busy_seconds = sum(
            attempt["end_seconds"] - attempt["slot_start_seconds"] for attempt in stage
        )
        seconds["before the first lease"] += lease - previous_end
        seconds["first fetch"] += start - lease
        seconds["in a slot"] += busy_seconds / slot_count
        seconds["idle slots"] += end - start - busy_seconds / slot_count
        previous_end = end
    return seconds


def measure_job(benchmark: Benchmark, case: Case, profiler: Path | None) -> Run:
    """Run the warm-up jobs and the measured one on a new cluster."""
    fleet = case.workload.fleet or benchmark.fleets[0]
    directory = benchmark.create_log_directory("profiles")
    options = [format_profiler_option(profiler, directory)] if profiler else []
    job = (case.workload.class_name, case.input_directory, case.row_count)
    with start_spotline(benchmark, fleet, *options) as cluster:
        for _ in range(benchmark.options.warm_ups):
            cluster.run_job(*job)
        time.sleep(2 * DUMP_SECONDS)
        earlier_profiles = set(directory.iterdir())
        start_cpu_seconds = cluster.read_worker_cpu_seconds()
        run = cluster.run_job(*job)
        cpu_seconds = cluster.read_worker_cpu_seconds() - start_cpu_seconds
        attempts = list_attempts(cluster, run.details["job_id"])
        time.sleep(DUMP_SECONDS)
    figures = {
        "wall seconds": run.wall_seconds,
        **sum_phase_seconds(attempts, fleet.worker_count * fleet.core_count),
        "worker CPU seconds": cpu_seconds,
    }
    if profiler:
        figures |= sum_category_seconds(merge_profiles(directory, earlier_profiles))
    run.details["figures"] = figures
    return run


def main() -> int:
    parser = create_parser(__doc__, ["8x3"])
    parser.add_argument(
        "--workloads", nargs="+", choices=WORKLOADS, required=True, help="to run"
    )
    parser.add_argument(
        "--warm-ups", type=int, default=1, help="jobs before the measured one"
    )
    parser.add_argument(
        "--profile",
        action="store_true",
        help="divide the CPU seconds into categories with async-profiler",
    )
    benchmark = Benchmark(parser)
    profiler = (
        download_profiler(benchmark.scratch_directory / "profiler")
        if benchmark.options.profile
        else None
    )
    rows = []
    for name in benchmark.options.workloads:
        case = prepare_case(benchmark, name, 1)
        values_by_figure: dict[str, list[float]] = defaultdict(list)
        for _ in range(benchmark.options.rounds):
            run = measure_job(benchmark, case, profiler)
            benchmark.record_run(run, case.input_directory, workload=name)
            for figure, value in run.details["figures"].items():
                values_by_figure[figure].append(value)
        rows += [
            {"workload": name, "figure": figure, "values": values}
            for figure, values in values_by_figure.items()
        ]
    return benchmark.report_summary(rows)


if __name__ == "__main__":
    sys.exit(main())
