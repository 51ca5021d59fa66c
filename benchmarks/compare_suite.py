#!/usr/bin/env python3
"""Compare Spotline with Spark and DuckDB on the suite's workloads, at two sizes 10 times apart."""

import statistics
import sys
from collections import defaultdict
from collections.abc import Generator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from duckdb_runs import QUERIES, start_duckdb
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

PEERS = ["spark", "duckdb"]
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
    name: str  # A key of WORKLOADS.
    workload: Workload
    row_count: int
    input_directory: Path


CaseRuns = Generator[tuple[Case, Run], None, None]
RunsByEngineAndCase = dict[tuple[str, Case], list[Run]]
TRIVIAL = Workload("trivial", "suite.TrivialJob", 1)
WORKLOADS = {
    "sort": Workload("sort", "suite.SortJob", 40_000_000),
    "skewed-join": Workload("skewed-join", "suite.SkewedJoinJob", 100_000_000),
    "multi-join": Workload("multi-join", "suite.MultiJoinJob", 60_000_000),
    "aggregation": Workload("aggregation", "suite.AggregationJob", 100_000_000),
    "iterative": Workload("iterative", "suite.IterativeJob", 500_000),
    "iterative-join": Workload("iterative-join", "suite.IterativeJoinJob", 40_000_000),
    "small-files": Workload("small-files", "suite.SmallFilesJob", 1_000_000),
    "trivial": TRIVIAL,
    "sort-spill": Workload("sort", "suite.SortJob", 40_000_000, SMALL_MEMORY_FLEET),
}


def prepare_case(benchmark: Benchmark, name: str, divisor: int) -> Case:
    workload = WORKLOADS[name]
    row_count = max(1, workload.row_count // divisor)
    return Case(
        name,
        workload,
        row_count,
        prepare_suite_input(benchmark, workload.name, row_count),
    )


def run_spotline_cases(
    benchmark: Benchmark, fleet: Fleet, cases: list[Case]
) -> CaseRuns:
    warm_up = prepare_case(benchmark, "trivial", 1)
    with start_spotline(benchmark, fleet) as spotline:
        spotline.run_job(TRIVIAL.class_name, warm_up.input_directory, 1)
        for case in cases:
            class_name = case.workload.class_name
            yield (
                case,
                spotline.run_job(class_name, case.input_directory, case.row_count),
            )


def run_duckdb_cases(benchmark: Benchmark, fleet: Fleet, cases: list[Case]) -> CaseRuns:
    with start_duckdb(benchmark, fleet) as duckdb:
        for case in cases:
            yield (
                case,
                duckdb.run_job(
                    case.workload.name, case.input_directory, case.row_count
                ),
            )


def run_spark_cases(benchmark: Benchmark, fleet: Fleet, cases: list[Case]) -> CaseRuns:
    warm_up = prepare_case(benchmark, "trivial", 1)
    remaining_cases = list(cases)
    while remaining_cases:
        with start_spark(benchmark, fleet, SPARK_PROPERTIES) as spark:
            run = spark.run_job(TRIVIAL.name, warm_up.input_directory, 1)
            if not run.is_completed():
                raise RuntimeError(
                    f"Spark's trivial job ended as {run.state}: {run.details['logs']}"
                )
            while remaining_cases and run.is_completed():
                case = remaining_cases.pop(0)
                run = spark.run_job(
                    case.workload.name, case.input_directory, case.row_count
                )
                yield case, run


def run_round(
    benchmark: Benchmark, fleet: Fleet, cases: list[Case], runs: RunsByEngineAndCase
) -> None:
    """Each engine runs all of its cases on one new cluster."""
    runners = {
        "spotline": run_spotline_cases,
        "spark": run_spark_cases,
        "duckdb": run_duckdb_cases,
    }
    for engine in ("spotline", *benchmark.options.peers):
        repeated_cases = [
            case
            for case in cases
            if engine != "duckdb" or case.name in QUERIES
            for _ in range(benchmark.options.warm_ups + 1)
        ]
        if not repeated_cases:
            continue
        with closing(runners[engine](benchmark, fleet, repeated_cases)) as results:
            for index, (case, run) in enumerate(results, start=1):
                is_timed = index % (benchmark.options.warm_ups + 1) == 0
                benchmark.record_run(
                    run,
                    case.input_directory,
                    workload=case.name,
                    rows=case.row_count,
                    engine=engine,
                    timed=is_timed,
                )
                if is_timed:
                    runs[engine, case].append(run)


def summarize_cases(
    cases: list[Case], peer: str, runs: RunsByEngineAndCase
) -> list[dict[str, Any]]:
    """time_growth is Spotline's median time divided by that at a tenth of the size."""
    rows = []
    smaller_seconds: dict[str, float] = {}
    for case in cases:
        if not runs[peer, case]:
            continue
        seconds = statistics.median(run.wall_seconds for run in runs["spotline", case])
        previous_seconds = smaller_seconds.get(case.name)
        smaller_seconds[case.name] = seconds
        rows.append(
            {
                "workload": case.name,
                "rows": case.row_count,
                "peer": peer,
                **compare_runs(runs["spotline", case], runs[peer, case], "peer"),
                "time_growth": previous_seconds and seconds / previous_seconds,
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
    parser.add_argument(
        "--peers", nargs="+", choices=PEERS, default=PEERS, help="the other engines"
    )
    parser.add_argument(
        "--warm-ups",
        type=int,
        choices=range(10),
        default=0,
        help="untimed runs before each timed one",
    )
    benchmark = Benchmark(parser)
    options = benchmark.options
    if "spark" not in options.peers and not QUERIES.keys() & set(options.workloads):
        parser.error(f"DuckDB runs only these --workloads: {', '.join(QUERIES)}")
    cases_by_fleet: dict[Fleet, list[Case]] = defaultdict(list)
    for name in options.workloads:
        workload = WORKLOADS[name]
        for divisor in (1,) if workload is TRIVIAL else (10, 1):
            case = prepare_case(benchmark, name, divisor * options.size_divisor)
            cases_by_fleet[workload.fleet or benchmark.fleets[0]].append(case)
    runs: RunsByEngineAndCase = defaultdict(list)
    for _ in range(options.rounds):
        for fleet, cases in cases_by_fleet.items():
            run_round(benchmark, fleet, cases, runs)
    all_cases = [case for cases in cases_by_fleet.values() for case in cases]
    rows = []
    geometric_means = {}
    for peer in options.peers:
        peer_rows = summarize_cases(all_cases, peer, runs)
        rows += peer_rows
        speedups = [row["median_speedup"] for row in peer_rows]
        geometric_means[f"geometric_mean_speedup_over_{peer}"] = (
            statistics.geometric_mean(speedups) if speedups and all(speedups) else None
        )
    return benchmark.report_summary(rows, **geometric_means)


if __name__ == "__main__":
    sys.exit(main())
