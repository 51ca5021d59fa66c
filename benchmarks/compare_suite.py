#!/usr/bin/env python3
"""Compare Spotline with Spark on the suite's workloads, each at two sizes 10 times apart."""

import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import (
    Benchmark,
    Fleet,
    Run,
    compare_runs,
    create_parser,
    parse_positive_count,
)
from inputs import prepare_suite_input
from spark_runs import start_spark
from spotline_runs import start_spotline

# The larger sort input is 4 GB, 3.3 times the heap of this whole fleet.
SMALL_MEMORY_FLEET = Fleet(worker_count=2, core_count=4, heap_mb=600)
SPARK_PROPERTIES = {
    # No suite job caches data, so waiting for locality would only leave cores idle.
    "spark.locality.wait": "0ms",
    # An inferred null check on a join key would parse that key a second time.
    "spark.sql.constraintPropagation.enabled": "false",
}


@dataclass(frozen=True)
class Workload:
    name: str
    class_name: str
    row_count: int  # Of the larger size.
    fleet: Fleet | None = None  # Replaces --shape.


@dataclass(frozen=True)
class Case:
    workload: Workload
    row_count: int
    input_directory: Path


TRIVIAL = Workload("trivial", "suite.TrivialJob", 1)
WORKLOADS = {
    "sort": Workload("sort", "suite.SortJob", 40_000_000),
    "skewed-join": Workload("skewed-join", "suite.SkewedJoinJob", 100_000_000),
    "aggregation": Workload("aggregation", "suite.AggregationJob", 100_000_000),
    "iterative": Workload("iterative", "suite.IterativeJob", 500_000),
    "small-files": Workload("small-files", "suite.SmallFilesJob", 1_000_000),
    "trivial": TRIVIAL,
    "sort-spill": Workload("sort", "suite.SortJob", 40_000_000, SMALL_MEMORY_FLEET),
}


def prepare_case(benchmark: Benchmark, workload: Workload, divisor: int) -> Case:
    row_count = max(1, workload.row_count // divisor)
    return Case(
        workload, row_count, prepare_suite_input(benchmark, workload.name, row_count)
    )


def run_round(
    benchmark: Benchmark,
    fleet: Fleet,
    cases: list[tuple[str, Case]],
    runs: dict[tuple[str, Case], list[Run]],
) -> None:
    """Each engine runs all cases on one new cluster, after an untimed trivial job."""
    warm_up = prepare_case(benchmark, TRIVIAL, 1)

    def record_run(engine: str, name: str, case: Case, run: Run) -> None:
        benchmark.record_run(
            run, case.input_directory, workload=name, rows=case.row_count, engine=engine
        )
        runs[engine, case].append(run)

    with start_spotline(benchmark, fleet) as spotline:
        spotline.run_job(TRIVIAL.class_name, warm_up.input_directory, 1)
        for name, case in cases:
            run = spotline.run_job(
                case.workload.class_name, case.input_directory, case.row_count
            )
            record_run("spotline", name, case, run)
    remaining_cases = list(cases)
    while remaining_cases:
        with start_spark(benchmark, fleet, SPARK_PROPERTIES) as spark:
            run = spark.run_job(TRIVIAL.name, warm_up.input_directory, 1)
            if not run.is_completed():
                raise RuntimeError(
                    f"Spark's trivial job ended as {run.state}: {run.details['logs']}"
                )
            while remaining_cases and run.is_completed():
                name, case = remaining_cases.pop(0)
                run = spark.run_job(
                    case.workload.name, case.input_directory, case.row_count
                )
                record_run("spark", name, case, run)


def summarize_cases(
    cases: list[tuple[str, Case]], runs: dict[tuple[str, Case], list[Run]]
) -> list[dict[str, Any]]:
    """time_growth is Spotline's median time divided by that at a tenth of the size."""
    rows = []
    smaller_seconds: dict[str, float] = {}
    for name, case in cases:
        seconds = statistics.median(run.wall_seconds for run in runs["spotline", case])
        growth = seconds / smaller_seconds[name] if name in smaller_seconds else None
        smaller_seconds[name] = seconds
        comparison = compare_runs(runs["spotline", case], runs["spark", case])
        rows.append(
            {
                "workload": name,
                "rows": case.row_count,
                **comparison,
                "time_growth": growth,
            }
        )
    return rows


def main() -> int:
    parser = create_parser(__doc__, ["8x3"])
    parser.add_argument(
        "--workloads",
        nargs="+",
        choices=WORKLOADS,
        default=list(WORKLOADS),
        help="to run",
    )
    parser.add_argument(
        "--size-divisor", type=parse_positive_count, default=1, help="for a quick check"
    )
    benchmark = Benchmark(parser)
    cases_by_fleet: dict[Fleet, list[tuple[str, Case]]] = defaultdict(list)
    for name in benchmark.options.workloads:
        workload = WORKLOADS[name]
        for divisor in (1,) if workload is TRIVIAL else (10, 1):
            case = prepare_case(
                benchmark, workload, divisor * benchmark.options.size_divisor
            )
            cases_by_fleet[workload.fleet or benchmark.fleets[0]].append((name, case))
    runs: dict[tuple[str, Case], list[Run]] = defaultdict(list)
    for _ in range(benchmark.options.rounds):
        for fleet, cases in cases_by_fleet.items():
            run_round(benchmark, fleet, cases, runs)
    rows = [
        row for cases in cases_by_fleet.values() for row in summarize_cases(cases, runs)
    ]
    speedups = [row["median_speedup"] for row in rows]
    geometric_mean = statistics.geometric_mean(speedups) if all(speedups) else None
    return benchmark.report_summary(rows, geometric_mean_speedup=geometric_mean)


if __name__ == "__main__":
    sys.exit(main())
