#!/usr/bin/env python3
"""Compare Spotline's SQL with Spark SQL and DuckDB on TPC-H, TPC-DS or an interval join, from Parquet."""

import csv
import dataclasses
import itertools
import math
import shutil
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from duckdb_runs import DuckDbProcess, quote_path, start_duckdb
from harness import Benchmark, Run, create_parser
from inputs import generate_once
from spark_runs import SparkCluster, start_spark
from spotline_runs import SpotlineCluster, start_spotline
from sql_inputs import (
    format_copy,
    format_views,
    list_tables,
    load_queries,
    translate_for_spark,
    write_interval_input,
    write_tpc_input,
)

DEFAULT_SCALES = {"tpch": 30, "tpcds": 10, "intervals": 100}
PEERS = ["spark", "duckdb"]
# A request comes from a running client, and a command starts a JVM. Both include the planning.
CLIENTS = ["request", "command"]
SPARK_PROPERTIES = {
    "spark.locality.wait": "0ms",
    "spark.sql.autoBroadcastJoinThreshold": "64m",
    "spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold": "128m",
    "spark.sql.join.preferSortMergeJoin": "false",
    "spark.sql.cbo.enabled": "true",
    "spark.sql.cbo.joinReorder.enabled": "true",
    "spark.sql.optimizer.runtime.bloomFilter.applicationSideScanSizeThreshold": "256m",
    "spark.sql.optimizer.runtime.bloomFilter.creationSideThreshold": "256m",
    "spark.sql.files.maxPartitionBytes": "64m",
}
Rows = list[list[str]]
# Of each round, by query and then by engine.
Seconds = dict[str, dict[str, list[float]]]


def read_rows(paths: Iterable[Path]) -> Rows:
    return [
        row
        for path in sorted(paths)
        for row in csv.reader(path.read_text().splitlines())
    ]


def normalize_rows(rows: Rows) -> list[list[tuple[float, str]]]:
    """Return the rows sorted, with each value as a number and a text."""

    def parse_value(text: str) -> tuple[float, str]:
        try:
            return (
                (float(text), "") if math.isfinite(float(text)) else (0, text.lower())
            )
        except ValueError:
            return 0, text.removesuffix(" 00:00:00")

    return sorted(
        ([parse_value(text) for text in row or [""]] for row in rows),
        key=lambda row: [(float(f"{number:.9g}"), text) for number, text in row],
    )


def has_equal_rows(actual: Rows, expected: Rows) -> bool:
    return len(actual) == len(expected) and all(
        text == expected_text
        and math.isclose(number, expected_number, rel_tol=1e-12, abs_tol=1e-9)
        for row, expected_row in zip(
            normalize_rows(actual), normalize_rows(expected), strict=True
        )
        for (number, text), (expected_number, expected_text) in zip(
            row, expected_row, strict=True
        )
    )


def run_spotline_query(
    cluster: SpotlineCluster,
    run_script: Callable[[str, Path], Run],
    views: str,
    query: str,
) -> tuple[Run, Rows]:
    output_directory = cluster.data_directory / f"output-{cluster.job_count}"
    run = run_script(views + format_copy(query, "result"), output_directory)
    rows = read_rows(output_directory.glob("result/part-*"))
    shutil.rmtree(output_directory, ignore_errors=True)
    return run, rows


def run_duckdb_query(duckdb: DuckDbProcess, query: str) -> tuple[Run, Rows]:
    path = duckdb.data_directory / "result.csv"
    seconds = duckdb.run_statement(
        f"COPY ({query}) TO {quote_path(path)} (HEADER false)"
    )
    return Run("completed", seconds), read_rows([path])


def run_spark_script(spark: SparkCluster, script: str) -> tuple[Run, Rows]:
    """Spark's rows are not compared: it rounds decimal quotients, and sorts null first."""
    path = spark.processes.data_directory / "script.sql"
    path.write_text(translate_for_spark(script))
    return spark.run_job("sql", path), []


def prepare_input(benchmark: Benchmark, duckdb: DuckDbProcess) -> Path:
    suite, seed = benchmark.options.suite, benchmark.options.seed
    scale = benchmark.options.scale or DEFAULT_SCALES[suite]
    return generate_once(
        benchmark.scratch_directory / "inputs" / f"{suite}-{scale:g}",
        lambda directory: (
            write_interval_input(directory, duckdb, int(scale * 1e6), seed)
            if suite == "intervals"
            else write_tpc_input(directory, suite, scale)
        ),
    )


def start_engines(
    benchmark: Benchmark, stack: ExitStack, duckdb: DuckDbProcess, directory: Path
) -> dict[str, Callable[[str], tuple[Run, Rows]]]:
    """Return a function per engine that runs a query. Spark gets statistics of all columns."""
    views = format_views(directory)
    duckdb.run_statement(
        f"SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'; {views}"
    )
    cluster = stack.enter_context(start_spotline(benchmark, benchmark.fleets[0]))
    engines: dict[str, Callable[[str], tuple[Run, Rows]]] = {
        "request": partial(run_spotline_query, cluster, cluster.request_script, views)
    }
    if not benchmark.options.skip_command:
        engines["command"] = partial(
            run_spotline_query, cluster, cluster.run_script, views
        )
    if benchmark.options.suite != "intervals":
        engines["duckdb"] = lambda query: run_duckdb_query(duckdb, query)
    if not benchmark.options.skip_spark:
        spark = stack.enter_context(
            start_spark(benchmark, benchmark.fleets[0], SPARK_PROPERTIES)
        )
        definitions = "".join(
            f"CREATE TABLE {table.name} USING parquet LOCATION {quote_path(table)};\n"
            f"ANALYZE TABLE {table.name} COMPUTE STATISTICS FOR ALL COLUMNS;\n"
            for table in list_tables(directory)
        )
        if not run_spark_script(spark, definitions + "SELECT 1")[0].is_completed():
            raise RuntimeError(
                f"Spark cannot analyze the tables; see {spark.processes.log_directory}"
            )
        engines["spark"] = lambda query: run_spark_script(spark, query)
    return engines


def summarize_runs(benchmark: Benchmark, seconds: Seconds) -> int:
    """Report the medians, and each round's geometric mean of Spotline's time over a peer's."""
    rows: list[dict[str, Any]] = [
        {"query": name}
        | {engine: statistics.median(times) for engine, times in by_engine.items()}
        for name, by_engine in seconds.items()
    ]
    totals: dict[str, Any] = {}
    for peer, column in itertools.product(PEERS, ["job", *CLIENTS]):
        if peer in rows[0] and column in rows[0]:
            totals[f"{column}_per_{peer}"] = [
                statistics.geometric_mean(
                    by_engine[column][index] / by_engine[peer][index]
                    for by_engine in seconds.values()
                )
                for index in range(benchmark.options.rounds)
            ]
            totals[f"worst_{column}_per_{peer}"] = list(
                max((row[column] / row[peer], row["query"]) for row in rows)
            )
    return benchmark.report_summary(rows, **totals)


def main() -> int:
    parser = create_parser(__doc__, ["1x24"])
    parser.set_defaults(heap_mb_per_core=1200)
    parser.add_argument(
        "--suite", choices=DEFAULT_SCALES, default="tpch", help="to run"
    )
    parser.add_argument(
        "--scale",
        type=float,
        help=f"the scale factor, or millions of reads: {DEFAULT_SCALES}",
    )
    parser.add_argument(
        "--queries", nargs="+", help="their names, such as q1; default: all"
    )
    parser.add_argument("--skip-spark", action="store_true", help="for a quicker run")
    parser.add_argument("--skip-command", action="store_true", help="for a quicker run")
    parser.add_argument("--warm-ups", type=int, default=1, help="untimed rounds")
    benchmark = Benchmark(parser)
    seconds: Seconds = defaultdict(lambda: defaultdict(list))
    with ExitStack() as stack:
        duckdb = stack.enter_context(start_duckdb(benchmark, benchmark.fleets[0]))
        directory = prepare_input(benchmark, duckdb)
        engines = start_engines(benchmark, stack, duckdb, directory)
        queries = load_queries(directory)
        for round_index in range(-benchmark.options.warm_ups, benchmark.options.rounds):
            for name in benchmark.options.queries or queries:
                results = {
                    engine: run_query(queries[name])
                    for engine, run_query in engines.items()
                }
                expected = (
                    read_rows(directory.glob("expected.csv")) or results["duckdb"][1]
                )
                if not has_equal_rows(results["request"][1], expected):
                    benchmark.problems.append(
                        f"{name}: the rows differ from the expected ones"
                    )
                for engine, (run, _) in results.items():
                    # Each engine has its own digests, and only Spotline's must repeat.
                    benchmark.record_run(
                        run
                        if engine in CLIENTS
                        else dataclasses.replace(run, digests={"": ""}),
                        directory
                        / name
                        / ("spotline" if engine in CLIENTS else engine),
                        query=name,
                        engine=engine,
                        round=round_index,
                    )
                    if round_index >= 0:
                        seconds[name][engine].append(
                            run.details.get(f"{engine}_seconds", run.wall_seconds)
                        )
                if round_index >= 0:
                    seconds[name]["job"].append(results["request"][0].wall_seconds)
    return summarize_runs(benchmark, seconds)


if __name__ == "__main__":
    sys.exit(main())
