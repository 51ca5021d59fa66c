"""Runs suite workloads on DuckDB, in one process with the cores and memory of a whole fleet."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import REPOSITORY, Benchmark, Fleet, Run, download_jar, get_java_path
from spotline_runs import digest_outputs

ARTIFACT = "org.duckdb:duckdb_jdbc:2.0.0.1"
RUNNER_SOURCE = REPOSITORY / "benchmarks" / "duckdb" / "RunStatements.java"
TSV_OPTIONS = "delim '\t', header false, quote '', escape ''"
KEY_VALUE_COLUMNS = {"key": "BIGINT", "value": "BIGINT"}
PRODUCT_COLUMNS = {"id": "BIGINT", "category": "BIGINT", "price": "BIGINT"}
# The columns of each input table, and the query, by workload.
QUERIES = {
    # DuckDB's sort need not be stable. Two of 40M keys are equal for 1 seed in 1,400.
    "sort": (
        {"rows": {"key": "VARCHAR", "payload": "VARCHAR"}},
        "SELECT * FROM {rows} ORDER BY key",
    ),
    "skewed-join": (
        {"rows": KEY_VALUE_COLUMNS, "products": PRODUCT_COLUMNS},
        (
            "SELECT category, count(*), sum(value * price) "
            "FROM {rows} JOIN {products} ON key = id GROUP BY 1 ORDER BY 1"
        ),
    ),
    "aggregation": (
        {"rows": KEY_VALUE_COLUMNS},
        (
            "SELECT row_count, count(*), sum(xor(key, total)) FROM "
            "(SELECT key, count(*) AS row_count, sum(value)::BIGINT AS total "
            "FROM {rows} GROUP BY key) GROUP BY 1 ORDER BY 1"
        ),
    ),
    "multi-join": (
        {
            "rows": {
                "order_id": "BIGINT",
                "product_id": "BIGINT",
                "quantity": "BIGINT",
            },
            "products": PRODUCT_COLUMNS,
            "orders": KEY_VALUE_COLUMNS,
            "customers": KEY_VALUE_COLUMNS,
        },
        (
            "SELECT customers.value, count(*), sum(quantity * price) "
            "FROM {rows} JOIN {products} ON product_id = id AND category < 100 "
            "JOIN {orders} orders ON order_id = orders.key "
            "JOIN {customers} customers ON orders.value = customers.key GROUP BY 1 ORDER BY 1"
        ),
    ),
    "iterative": (
        {"rows": KEY_VALUE_COLUMNS},
        (
            "WITH RECURSIVE ranks AS (SELECT 0 AS round, * FROM {rows} UNION ALL "
            "SELECT round + 1, target, sum(75 + value * 7 // 16)::BIGINT FROM (SELECT round, value, "
            "unnest([key + 1, key * key + 7]) % {row_count} AS target "
            "FROM ranks WHERE round < 100) GROUP BY round, target) "
            "SELECT key, value FROM ranks WHERE round = 100 ORDER BY 1"
        ),
    ),
    "iterative-join": (
        {"rows": KEY_VALUE_COLUMNS, "edges": KEY_VALUE_COLUMNS},
        (
            "WITH RECURSIVE edges AS MATERIALIZED (SELECT * FROM {edges}), "
            "ranks AS (SELECT 0 AS round, * FROM {rows} UNION ALL "
            "SELECT round + 1, edges.value, sum(20 + ranks.value * 7 // 64)::BIGINT "
            "FROM edges JOIN ranks ON edges.key = ranks.key WHERE round < 10 GROUP BY round, edges.value) "
            "SELECT key, value FROM ranks WHERE round = 10 ORDER BY 1"
        ),
    ),
    "small-files": (
        {"rows": KEY_VALUE_COLUMNS},
        "SELECT key, sum(value) FROM {rows} GROUP BY 1 ORDER BY 1",
    ),
}


def quote_path(path: Path) -> str:
    return "'" + str(path).replace("'", "''") + "'"


@dataclass
class DuckDbProcess:
    process: "subprocess.Popen[str]"
    data_directory: Path

    def run_statement(self, statement: str) -> float:
        """Return the statement's wall time in seconds."""
        assert self.process.stdin and self.process.stdout
        print(statement, file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        if not line:
            raise RuntimeError(f"DuckDB exited during: {statement}")
        return float(line)

    def run_job(self, workload: str, input_directory: Path, row_count: int) -> Run:
        columns_by_table, query = QUERIES[workload]
        scans = {
            table: f"read_csv({quote_path(input_directory / table / '*')}, delim='\t', "
            f"header=false, quote='', escape='', auto_detect=false, columns={columns})"
            for table, columns in columns_by_table.items()
        }
        output_directory = self.data_directory / "output"
        part = output_directory / "result" / "part-0"
        part.parent.mkdir(parents=True)
        seconds = self.run_statement(
            f"COPY ({query.format(row_count=row_count, **scans)}) TO {quote_path(part)} (format csv, {TSV_OPTIONS})"
        )
        run = Run("completed", seconds, digest_outputs(output_directory))
        shutil.rmtree(output_directory)
        return run


@contextmanager
def start_duckdb(benchmark: Benchmark, fleet: Fleet) -> Iterator[DuckDbProcess]:
    jar = download_jar(ARTIFACT, benchmark.scratch_directory / "libraries")
    command = [get_java_path(), "--enable-native-access=ALL-UNNAMED", "-cp", jar]
    with (
        benchmark.create_data_directory() as data_directory,
        subprocess.Popen(
            [*map(str, command), str(RUNNER_SOURCE)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as process,
    ):
        duckdb = DuckDbProcess(process, data_directory)
        try:
            for setting in (
                "autoinstall_known_extensions = false",
                "autoload_known_extensions = false",
                f"threads = {fleet.worker_count * fleet.core_count}",
                f"memory_limit = '{fleet.worker_count * fleet.heap_mb}MiB'",
                f"temp_directory = {quote_path(data_directory / 'spill')}",
            ):
                duckdb.run_statement(f"SET {setting}")
            yield duckdb
        finally:
            process.kill()
