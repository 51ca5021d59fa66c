#!/usr/bin/env python3
"""Compare this checkout with another one on the nightly pipeline and the suite, without faults."""

import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from compare_suite import TRIVIAL, WORKLOADS, Case, Workload, prepare_case
from harness import (
    EXAMPLES_JAR,
    REPOSITORY,
    SPOTLINE,
    Benchmark,
    Fleet,
    Run,
    create_parser,
    list_seconds,
)
from inputs import add_nightly_options, prepare_nightly_input
from spotline_runs import NIGHTLY_CLASS, start_spotline

NIGHTLY = Workload("nightly", NIGHTLY_CLASS, 0)


def run_case(benchmark: Benchmark, checkout: Path, fleet: Fleet, case: Case) -> Run:
    """Run checkout's own job on a new cluster. A suite job follows an untimed trivial one."""
    launcher = checkout / SPOTLINE.relative_to(REPOSITORY)
    with start_spotline(benchmark, fleet, launcher=launcher) as cluster:
        cluster.examples_jar = checkout / EXAMPLES_JAR.relative_to(REPOSITORY)
        if case.workload is not NIGHTLY:
            warm_up = prepare_case(benchmark, "trivial", 1)
            cluster.run_job(TRIVIAL.class_name, warm_up.input_directory, 1)
        return cluster.run_job(
            case.workload.class_name, case.input_directory, case.row_count
        )


def main() -> int:
    parser = create_parser(__doc__, ["24x1", "8x3"])
    add_nightly_options(parser)
    parser.add_argument(
        "--baseline", required=True, type=Path, help="the checkout to compare with"
    )
    names = [NIGHTLY.name, *WORKLOADS]
    parser.add_argument(
        "--workloads", nargs="+", choices=names, default=names, help="to run"
    )
    benchmark = Benchmark(parser)
    checkouts = {"baseline": benchmark.options.baseline.resolve(), "new": REPOSITORY}
    # Builds the baseline if it has changed.
    subprocess.run(
        [checkouts["baseline"] / SPOTLINE.relative_to(REPOSITORY), "--help"],
        stdout=subprocess.DEVNULL,
        check=True,
    )
    rows = []
    for name in benchmark.options.workloads:
        case = (
            Case(name, NIGHTLY, 0, prepare_nightly_input(benchmark))
            if name == NIGHTLY.name
            else prepare_case(benchmark, name, 1)
        )
        for fleet in [case.workload.fleet] if case.workload.fleet else benchmark.fleets:
            runs: dict[str, list[Run]] = defaultdict(list)
            for _ in range(benchmark.options.rounds):
                for release, checkout in checkouts.items():
                    run = run_case(benchmark, checkout, fleet, case)
                    labels = {"workload": name, "fleet": fleet, "release": release}
                    benchmark.record_run(run, case.input_directory, False, **labels)
                    runs[release].append(run)
            baseline_seconds, new_seconds = (
                statistics.median(run.wall_seconds for run in runs[release])
                for release in checkouts
            )
            rows.append(
                {
                    "workload": name,
                    "fleet": fleet,
                    "baseline_seconds": list_seconds(runs["baseline"]),
                    "new_seconds": list_seconds(runs["new"]),
                    "median_speedup": baseline_seconds / new_seconds,
                }
            )
    return benchmark.report_summary(rows)


if __name__ == "__main__":
    sys.exit(main())
