#!/usr/bin/env python3
"""Compare Spotline's default policy with Spark on the nightly pipeline, without faults or caps."""

import sys

from harness import Benchmark, compare_runs, create_parser
from inputs import add_nightly_options, prepare_nightly_input
from spark_runs import start_spark
from spotline_runs import NIGHTLY_CLASS, start_spotline


def main() -> int:
    parser = create_parser(__doc__, ["24x1", "8x3"])
    add_nightly_options(parser)
    benchmark = Benchmark(parser)
    input_directory = prepare_nightly_input(benchmark)
    rows = []
    for fleet in benchmark.fleets:
        spotline_runs, spark_runs = [], []
        for _ in range(benchmark.options.rounds):
            with start_spotline(benchmark, fleet) as spotline:
                run = spotline.run_job(NIGHTLY_CLASS, input_directory)
            spotline_runs.append(
                benchmark.record_run(
                    run, input_directory, fleet=fleet, engine="spotline"
                )
            )
            with start_spark(benchmark, fleet) as spark:
                run = spark.run_job("nightly", input_directory)
            spark_runs.append(
                benchmark.record_run(run, input_directory, fleet=fleet, engine="spark")
            )
        slot_utilizations = [
            run.details["compute_seconds"] / run.details["billed_slot_seconds"]
            for run in spotline_runs
            if run.is_completed()
        ]
        rows.append(
            {
                "fleet": fleet,
                **compare_runs(spotline_runs, spark_runs),
                "slot_utilization": slot_utilizations,
            }
        )
    return benchmark.report_summary(rows)


if __name__ == "__main__":
    sys.exit(main())
