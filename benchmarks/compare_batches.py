#!/usr/bin/env python3
"""Compare Python batch functions with PySpark's mapInArrow, warm, from Parquet to Parquet."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from check_sql_bytes import run_script
from duckdb_runs import quote_path
from harness import (
    FULL_SIZE_SECONDS,
    Benchmark,
    Fleet,
    Run,
    compare_runs,
    create_parser,
)
from inputs import generate_once, prepare_trace
from spotline_runs import SpotlineCluster, start_spotline

SOURCE_DIRECTORY = Path(__file__).resolve().parent / "batches"
# No value depends on the order of the rows, so both engines must give the same bits.
SUMMARY_QUERY = (
    "SELECT count(*) AS row_count, max(score) AS max_score,"
    " CAST(sum({}) AS BIGINT) AS total FROM scores"
)


@dataclass(frozen=True)
class Case:
    kind: str
    row_count: int
    query: str

    def get_schema(self, text_type: str) -> str:
        key = "id BIGINT" if self.kind == "points" else f"name {text_type}"
        return f"{key}, score DOUBLE"


CASES = {
    "numbers": Case("points", 100_000_000, SUMMARY_QUERY.format("id")),
    "numbers-written": Case("points", 100_000_000, "SELECT * FROM scores"),
    "strings": Case("reads", 20_000_000, SUMMARY_QUERY.format("length(name)")),
    "medium": Case("points", 1_000_000, SUMMARY_QUERY.format("id")),
    "small": Case("points", 1_000, SUMMARY_QUERY.format("id")),
}


@dataclass(frozen=True)
class Peer:
    process: subprocess.Popen[str]

    def call_action(self, action: str, **arguments: object) -> Any:
        assert self.process.stdin and self.process.stdout
        request = json.dumps({"action": action, **arguments}, default=str)
        print(request, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())


@contextmanager
def start_peer(benchmark: Benchmark) -> Iterator[Peer]:
    python = str(benchmark.options.python)
    variables = {
        "JAVA_HOME": str(benchmark.options.spark_java_home),
        "PYSPARK_PYTHON": python,
        "OMP_NUM_THREADS": "1",
        "SPARK_LOCAL_IP": "127.0.0.1",
    }
    log_directory = benchmark.create_log_directory("pyspark")
    with (
        (log_directory / "peer.log").open("w") as log,
        subprocess.Popen(
            [python, "-B", SOURCE_DIRECTORY / "batch_peer.py"],
            cwd=log_directory,
            env=os.environ | variables,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        ) as process,
    ):
        yield Peer(process)


def prepare_input(benchmark: Benchmark, peer: Peer, case: Case) -> Path:
    seed = benchmark.options.seed
    return generate_once(
        benchmark.scratch_directory / "inputs" / f"{case.kind}-{case.row_count}-{seed}",
        lambda directory: peer.call_action(
            "write_input",
            directory=directory,
            kind=case.kind,
            row_count=case.row_count,
            seed=seed,
        ),
    )


def format_script(benchmark: Benchmark, case: Case, directory: Path) -> str:
    return f"""
        CREATE VIEW scores AS SELECT * FROM map_batches(
            (SELECT * FROM read_parquet({quote_path(directory / "*.parquet")})),
            'batch_functions:score_{case.kind}',
            schema => '{case.get_schema("VARCHAR")}',
            python => {quote_path(benchmark.options.python)},
            side_files => {quote_path(SOURCE_DIRECTORY / "batch_functions.py")});
        COPY ({case.query}) TO 'result' (FORMAT parquet)"""


def run_round(
    benchmark: Benchmark, cluster: SpotlineCluster, peer: Peer, case: Case
) -> dict[str, Run]:
    """Run Spotline, and then Spark with each batch size. All must write the same values."""
    directory = prepare_input(benchmark, peer, case)
    fleet = benchmark.fleets[0]
    output = cluster.data_directory / f"output-{time.monotonic_ns()}"
    runs = {
        "spotline": cluster.run_script(
            format_script(benchmark, case, directory), output
        )
    }
    sums = peer.call_action("sum_columns", directory=output / "result")
    shutil.rmtree(output)
    for batch_row_count in benchmark.options.spark_batch_rows:
        seconds = peer.call_action(
            "run_spark",
            directory=directory,
            function_name=f"score_{case.kind}",
            schema=case.get_schema("STRING"),
            query=case.query,
            output=output,
            batch_row_count=batch_row_count,
            core_count=fleet.worker_count * fleet.core_count,
            heap_mb=fleet.worker_count * fleet.heap_mb,
        )
        runs[f"spark-{batch_row_count}"] = Run("completed", seconds, {"": ""})
        if peer.call_action("sum_columns", directory=output) != sums:
            benchmark.problems.append(f"{case}: Spark's values differ from Spotline's")
        shutil.rmtree(output)
    return runs


def compare_case(
    benchmark: Benchmark, cluster: SpotlineCluster, peer: Peer, name: str
) -> dict[str, Any]:
    """Spark's time is that of its better batch size."""
    case, fleet = CASES[name], benchmark.fleets[0]
    directory = prepare_input(benchmark, peer, case)
    runs: dict[str, list[Run]] = defaultdict(list)
    for round_index in range(-1, benchmark.options.rounds):
        for engine, run in run_round(benchmark, cluster, peer, case).items():
            labels = {"case": name, "engine": engine, "round": round_index}
            benchmark.record_run(run, directory / name / engine, False, **labels)
            if round_index >= 0:
                runs[engine].append(run)
    spotline_runs = runs.pop("spotline")
    spark_runs = min(runs.values(), key=lambda r: sum(run.wall_seconds for run in r))
    cpu_seconds = peer.call_action(
        "measure_limit", directory=directory, function_name=f"score_{case.kind}"
    )
    return {
        "case": name,
        **compare_runs(spotline_runs, spark_runs),
        "command_seconds": [run.details["command_seconds"] for run in spotline_runs],
        "limit_seconds": cpu_seconds / (fleet.worker_count * fleet.core_count),
    }


def check_crash(benchmark: Benchmark, peer: Peer) -> int:
    """Return the revocations of a run that must write the bytes of the runs without faults."""
    name = "numbers-written"
    directory = prepare_input(benchmark, peer, CASES[name])
    script = format_script(benchmark, CASES[name], directory)
    fleet = Fleet(
        benchmark.options.crash_workers, 1, benchmark.options.heap_mb_per_core
    )
    calm = run_script(benchmark, script, fleet)
    crash = run_script(
        benchmark,
        script,
        fleet,
        f"--trace={prepare_trace(benchmark, 'crash', benchmark.options.seed)}",
        f"--time-scale={FULL_SIZE_SECONDS / calm.wall_seconds:.1f}",
    )
    for trace, run in (("none", calm), ("crash", crash)):
        benchmark.record_run(run, directory / name / "spotline", case=name, trace=trace)
    return int(crash.details["revocation_count"])


def main() -> int:
    parser = create_parser(__doc__, ["1x8"])
    parser.set_defaults(heap_mb_per_core=600)
    parser.add_argument(
        "--python", required=True, type=Path, help="with pyspark, pyarrow and numpy"
    )
    parser.add_argument("--spark-java-home", required=True, help="a JDK 17 or 21")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument(
        "--spark-batch-rows",
        nargs="*",
        type=int,
        default=[10_000, 100_000],
        help="to try",
    )
    parser.add_argument(
        "--crash-workers", type=int, default=6, help="0 skips the run under crash"
    )
    benchmark = Benchmark(parser)
    with start_peer(benchmark) as peer:
        with start_spotline(benchmark, benchmark.fleets[0]) as cluster:
            rows = [
                compare_case(benchmark, cluster, peer, name)
                for name in benchmark.options.cases
            ]
        revocation_count = benchmark.options.crash_workers and check_crash(
            benchmark, peer
        )
    return benchmark.report_summary(rows, revocation_count=revocation_count)


if __name__ == "__main__":
    sys.exit(main())
