#!/usr/bin/env python3
"""Compare Spotline with Spark's better mode under the same trace, time scale and store cap."""

import sys
from pathlib import Path
from typing import Any

from harness import (
    Benchmark,
    Conditions,
    Run,
    create_parser,
    list_seconds,
    scale_conditions,
)
from inputs import (
    add_nightly_options,
    measure_uncompressed_bytes,
    prepare_nightly_input,
    prepare_trace,
)
from spark_runs import run_spark_nightly
from spotline_runs import measure_failure_free_runs, run_spotline_nightly

ENGINES = ["spark", "spotline"]
SPARK_MODES = ["lineage", "checkpoints"]


def measure_t0(benchmark: Benchmark, input_directory: Path, engine: str) -> float:
    """Return the engine's fastest time without a trace or a cap, unless an option gives it."""
    given_seconds: float | None = getattr(benchmark.options, f"{engine}_t0")
    if given_seconds is not None:
        return given_seconds
    fleet = benchmark.fleets[0]
    if engine == "spotline":
        return measure_failure_free_runs(
            benchmark, fleet, input_directory, Conditions(), "t0"
        ).wall_seconds
    runs = []
    for _ in range(benchmark.options.rounds):
        run = run_spark_nightly(
            benchmark,
            fleet,
            input_directory,
            Conditions(),
            "lineage",
            benchmark.options.timeout_seconds,
        )
        runs.append(
            benchmark.record_run(run, input_directory, case="t0", engine="spark")
        )
        if not run.is_completed():
            raise RuntimeError(
                f"a failure-free run ended as {run.state}: {run.details['logs']}"
            )
    return min(run.wall_seconds for run in runs)


def compute_speedup(spotline_run: Run, spark_runs: list[Run]) -> float | None:
    """The result is a lower bound if Spark was stopped, and None if every Spark run failed."""
    spark_seconds = [run.wall_seconds for run in spark_runs if run.state != "failed"]
    if not spotline_run.is_completed() or not spark_seconds:
        return None
    return min(spark_seconds) / spotline_run.wall_seconds


def compare_trace(
    benchmark: Benchmark, input_directory: Path, limits: Conditions, profile: str
) -> dict[str, Any]:
    """Each round has its own trace seed, and Spotline starts without a history."""
    options, fleet = benchmark.options, benchmark.fleets[0]
    runs: dict[str, list[Run]] = {
        name: [] for name in ["spotline", *options.spark_modes]
    }
    speedups = []
    for seed in range(options.seed, options.seed + options.rounds):
        conditions = limits.add_trace(prepare_trace(benchmark, profile, seed))
        labels: dict[str, Any] = {
            "trace": profile,
            "seed": seed,
            "time_scale": round(limits.time_scale, 1),
        }
        spotline_run = run_spotline_nightly(
            benchmark, fleet, input_directory, conditions
        )
        runs["spotline"].append(
            benchmark.record_run(
                spotline_run, input_directory, engine="spotline", **labels
            )
        )
        timeout_seconds = min(
            options.timeout_seconds, options.stop_factor * spotline_run.wall_seconds
        )
        for mode in options.spark_modes:
            run = run_spark_nightly(
                benchmark, fleet, input_directory, conditions, mode, timeout_seconds
            )
            runs[mode].append(
                benchmark.record_run(
                    run,
                    input_directory,
                    may_be_incomplete=True,
                    engine="spark",
                    mode=mode,
                    **labels,
                )
            )
        speedups.append(
            compute_speedup(
                spotline_run, [runs[mode][-1] for mode in options.spark_modes]
            )
        )
    return {
        "trace": profile,
        "time_scale": limits.time_scale,
        "cap_mb_per_second": limits.store_megabytes_per_second,
        "spotline_seconds": list_seconds(runs["spotline"]),
        **{
            f"spark_{mode}_seconds": list_seconds(runs[mode])
            for mode in options.spark_modes
        },
        "speedups": speedups,
        "worst_speedup": min(filter(None, speedups)) if all(speedups) else None,
    }


def main() -> int:
    parser = create_parser(__doc__, ["24x1"])
    add_nightly_options(parser)
    parser.add_argument(
        "--traces", nargs="+", default=["peak", "crash"], help="profiles or CSV files"
    )
    parser.add_argument(
        "--time-scales",
        nargs="+",
        choices=ENGINES,
        default=ENGINES,
        help="whose T0 sets S",
    )
    parser.add_argument(
        "--spark-modes",
        nargs="+",
        choices=SPARK_MODES,
        default=SPARK_MODES,
        help="to run",
    )
    parser.add_argument(
        "--stop-factor",
        type=float,
        default=4.0,
        help="stops Spark at this multiple of Spotline's time",
    )
    for engine in ENGINES:
        parser.add_argument(
            f"--{engine}-t0",
            type=float,
            metavar="SECONDS",
            help="instead of measuring it",
        )
    benchmark = Benchmark(parser)
    input_directory = prepare_nightly_input(benchmark)
    input_bytes = measure_uncompressed_bytes(input_directory)
    rows = []
    for engine in benchmark.options.time_scales:
        limits = scale_conditions(
            measure_t0(benchmark, input_directory, engine), input_bytes
        )
        for profile in benchmark.options.traces:
            rows.append(
                {
                    "t0_of": engine,
                    **compare_trace(benchmark, input_directory, limits, profile),
                }
            )
    return benchmark.report_summary(rows)


if __name__ == "__main__":
    sys.exit(main())
