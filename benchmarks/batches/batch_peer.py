"""Generates inputs, and runs PySpark or a plain loop. Each line of the input is a JSON request."""

# mypy: disable-error-code="import-not-found, import-untyped"

import functools
import json
import sys
import time
from pathlib import Path
from typing import Any

import batch_functions
import numpy
import pyarrow
import pyarrow.parquet
from pyspark.sql import SparkSession

ROWS_PER_FILE = 2_500_000
ROWS_PER_GROUP = 500_000
READ_LENGTH = 100


def create_table(kind: str, ids: Any, generator: Any) -> Any:
    if kind == "points":
        x, y = generator.random((2, len(ids)))
        return pyarrow.table({"id": ids, "x": x, "y": y})
    letters = numpy.frombuffer(b"ACGT", numpy.uint8)
    bases = letters[generator.integers(0, 4, len(ids) * READ_LENGTH, numpy.uint8)]
    return pyarrow.table(
        {
            "name": numpy.char.add("run7:lane3:", ids.astype(str)),
            "bases": pyarrow.array(bases.view(f"S{READ_LENGTH}")).cast("string"),
        }
    )


def write_input(directory: str, kind: str, row_count: int, seed: int) -> None:
    Path(directory).mkdir(parents=True)
    generator = numpy.random.default_rng(seed)
    for first_id in range(0, row_count, ROWS_PER_FILE):
        ids = numpy.arange(first_id, min(row_count, first_id + ROWS_PER_FILE))
        pyarrow.parquet.write_table(
            create_table(kind, ids, generator),
            f"{directory}/part-{first_id:010}.parquet",
            row_group_size=ROWS_PER_GROUP,
        )


@functools.cache
def start_spark(core_count: int, heap_mb: int) -> Any:
    session = (
        SparkSession.builder.master(f"local[{core_count}]")
        .config("spark.driver.memory", f"{heap_mb}m")
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.driver.bindAddress", "127.0.0.1")
        .config("spark.ui.enabled", "false")
        .config("spark.sql.shuffle.partitions", core_count)
        .config("spark.sql.files.maxPartitionBytes", "64m")
        .getOrCreate()
    )
    session.sparkContext.addPyFile(batch_functions.__file__)
    return session


def run_spark(
    directory: str,
    function_name: str,
    schema: str,
    query: str,
    output: str,
    batch_row_count: int,
    **fleet: int,
) -> float:
    session = start_spark(**fleet)
    session.conf.set("spark.sql.execution.arrow.maxRecordsPerBatch", batch_row_count)
    function = getattr(batch_functions, function_name)
    start_time = time.monotonic()
    scores = session.read.parquet(directory).mapInArrow(
        lambda batches: map(function, batches), schema
    )
    scores.createOrReplaceTempView("scores")
    session.sql(query).write.parquet(output)
    return time.monotonic() - start_time


def measure_limit(directory: str, function_name: str) -> float:
    """Return the CPU seconds in which one process reads the files and calls the function."""
    start_time = time.process_time()
    for path in Path(directory).glob("part-*"):
        for batch in pyarrow.parquet.ParquetFile(path).iter_batches(use_threads=False):
            getattr(batch_functions, function_name)(batch)
    return time.process_time() - start_time


def sum_columns(directory: str) -> list[int]:
    """Return the row count, and a sum of each column's bits that is independent of the order."""
    table = pyarrow.parquet.read_table(sorted(Path(directory).glob("part-*.parquet")))
    sums = [int(column.to_numpy().view(numpy.uint64).sum()) for column in table.columns]
    return [table.num_rows, *sums]


def main() -> None:
    handlers: list[Any] = [write_input, run_spark, measure_limit, sum_columns]
    handlers_by_name = {handler.__name__: handler for handler in handlers}
    for line in sys.stdin:
        request = json.loads(line)
        print(
            json.dumps(handlers_by_name[request.pop("action")](**request)), flush=True
        )


if __name__ == "__main__":
    main()
