"""Generates the tables and queries of the SQL comparison, as tables/NAME/ and queries/NAME.sql."""

import math
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from duckdb_runs import DuckDbProcess, quote_path
from harness import REPOSITORY, get_java_path

READS_PER_PART = 2_000_000
FEATURE_COUNT = 1_000_000
CONTIG_COUNT = 24
CONTIG_LENGTH = 125_000_000
READ_LENGTH = 150
BIN_LENGTH = 4096
READ_TABLES = ["reads", "sorted_reads"]
OVERLAP = "r.contig = f.contig AND r.start_position < f.end_position AND f.start_position < r.end_position"
INTERVAL_QUERY = f"SELECT f.id, count(*) AS read_count, sum(r.id) AS id_sum FROM {{reads}} r JOIN features f ON {OVERLAP} GROUP BY f.id"
BINS = f"explode(sequence(start_position div {BIN_LENGTH}, (end_position - 1) div {BIN_LENGTH})) AS bin"
# A pair counts only in the bin in which its overlap starts.
BINNED_INTERVAL_QUERY = f"""
SELECT /*+ BROADCAST(f) */ f.id, count(*) AS read_count, sum(r.id) AS id_sum
FROM (SELECT *, {BINS} FROM {{reads}}) r JOIN (SELECT *, {BINS} FROM features) f
ON r.bin = f.bin AND {OVERLAP}
AND r.bin = greatest(r.start_position, f.start_position) div {BIN_LENGTH} GROUP BY f.id"""


def translate_for_spark(script: str) -> str:
    for table in READ_TABLES:
        if script == INTERVAL_QUERY.format(reads=table):
            return BINNED_INTERVAL_QUERY.format(reads=table)
    return script.replace('"', "`")


def write_tpc_input(directory: Path, suite: str, scale: float) -> None:
    """The tests of the sql module have the generators."""
    target = REPOSITORY / "sql" / "target"
    build = [
        "mvn",
        "-q",
        "-B",
        "-Dquick",
        "-DskipTests",
        "-pl",
        "sql",
        "-am",
        "package",
    ]
    build += ["dependency:build-classpath", "-Dmdep.outputFile=target/class-path"]
    subprocess.run(build, cwd=REPOSITORY, check=True)
    class_path = [target / "test-classes", target / "classes"]
    command = [str(get_java_path()), "--enable-native-access=ALL-UNNAMED", "-cp"]
    command += [
        os.pathsep.join([*map(str, class_path), (target / "class-path").read_text()])
    ]
    command += ["io.spotline.sql.BenchmarkSuite", suite, str(scale), str(directory)]
    subprocess.run(command, check=True)


def select_intervals(first_id: int, end_id: int, seed: int, length: str) -> str:
    """The intervals are in random order. length is an expression of id."""
    return (
        f"SELECT contig, start_position, start_position + ({length})::BIGINT AS end_position, id FROM "
        f"(SELECT 'chr' || (1 + hash(range, {seed}, 1) % {CONTIG_COUNT}) AS contig, range AS id, "
        f"(hash(hash(range), {seed}, 2) % {CONTIG_LENGTH})::BIGINT AS start_position FROM range({first_id}, {end_id}))"
    )


def write_interval_input(
    directory: Path, duckdb: DuckDbProcess, read_count: int, seed: int
) -> None:
    """Also writes expected.csv, from the pairs that bedtools finds."""
    # Most features are as long as exons, and 2% as long as genes.
    feature_length = "50 + hash(id, 3) % CASE WHEN id % 50 = 0 THEN 200000 ELSE 500 END"
    parts = {
        "features/part-0": select_intervals(0, FEATURE_COUNT, -seed, feature_length)
    }
    for index in range(math.ceil(read_count / READS_PER_PART)):
        end_id = min(read_count, (index + 1) * READS_PER_PART)
        parts[f"reads/part-{index:04}"] = select_intervals(
            index * READS_PER_PART, end_id, seed, str(READ_LENGTH)
        )
    for name, query in parts.items():
        path = directory / "tables" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        duckdb.run_statement(
            f"COPY ({query}) TO {quote_path(path.with_suffix('.parquet'))}"
        )
        duckdb.run_statement(
            f"COPY ({query}) TO {quote_path(path.with_suffix('.bed'))} (FORMAT csv, DELIM '\t', HEADER false)"
        )
    features, *reads = sorted(directory.glob("tables/*/*.bed"))
    with ThreadPoolExecutor(min(16, os.cpu_count() or 1)) as executor:
        list(executor.map(lambda part: intersect_intervals(part, features), reads))
    features.unlink()
    pairs = quote_path(directory / "tables" / "reads" / "*.bed")
    duckdb.run_statement(
        f"COPY (SELECT column7, count(*), sum(column3) FROM read_csv({pairs}, header = false) GROUP BY 1) "
        f"TO {quote_path(directory / 'expected.csv')} (HEADER false)"
    )
    for path in reads:
        path.unlink()
    sorted_path = directory / "tables" / "sorted_reads" / "part-0.parquet"
    sorted_path.parent.mkdir()
    duckdb.run_statement(
        f"COPY (FROM {pairs.replace('*.bed', '*.parquet')} ORDER BY contig, start_position, id) TO {quote_path(sorted_path)}"
    )
    (directory / "queries").mkdir()
    for table in READ_TABLES:
        (directory / "queries" / f"{table}.sql").write_text(
            INTERVAL_QUERY.format(reads=table)
        )


def intersect_intervals(reads: Path, features: Path) -> None:
    """Replace the file reads with its overlapping pairs."""
    with reads.with_suffix(".pairs").open("w") as output:
        command = [
            "bedtools",
            "intersect",
            "-wa",
            "-wb",
            "-a",
            str(reads),
            "-b",
            str(features),
        ]
        subprocess.run(command, stdout=output, check=True)
    reads.with_suffix(".pairs").replace(reads)


def load_queries(directory: Path) -> dict[str, str]:
    """Return each query on one line, in the order of their numbers."""
    paths = sorted(
        (directory / "queries").iterdir(),
        key=lambda path: (int("0" + re.sub(r"\D", "", path.stem)), path),
    )
    return {
        path.stem: " ".join(re.sub("--.*", "", path.read_text()).split()).rstrip("; ")
        for path in paths
    }


def list_tables(directory: Path) -> list[Path]:
    return sorted((directory / "tables").iterdir())


def format_views(directory: Path) -> str:
    """Return the views of the tables, for Spotline and DuckDB."""
    return " ".join(
        f"CREATE VIEW {table.name} AS SELECT * FROM read_parquet({quote_path(table / '*.parquet')});"
        for table in list_tables(directory)
    )


def format_copy(query: str, output_name: str) -> str:
    return f"COPY ({query}) TO '{output_name}' (FORMAT csv, HEADER false);\n"
