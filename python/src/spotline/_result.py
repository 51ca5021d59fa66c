"""Streams the result of a SELECT, which the leader relays as ranges of Parquet files."""

import collections
import concurrent.futures
import contextlib
import os
import tempfile
from collections.abc import Callable, Generator, Iterator

import pyarrow
import pyarrow.parquet

from spotline._connection import LeaderConnection
from spotline._errors import SpotlineError

_RANGE_BYTES = 4 << 20
_CONCURRENT_RANGE_COUNT = 4
# A larger file is buffered on disk.
_MAX_BUFFER_BYTES = 128 << 20


def _download_ranges(
    connection: LeaderConnection, paths: list[str]
) -> Generator[bytes]:
    executor = concurrent.futures.ThreadPoolExecutor(_CONCURRENT_RANGE_COUNT)
    downloads: collections.deque[concurrent.futures.Future[bytes]] = collections.deque()
    try:
        for path in paths:
            downloads.append(executor.submit(connection.request_bytes, "GET", path))
            if len(downloads) > _CONCURRENT_RANGE_COUNT:
                yield downloads.popleft().result()
        while downloads:
            yield downloads.popleft().result()
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def _read_files(
    connection: LeaderConnection, path: str, file_lengths: list[int]
) -> Generator[pyarrow.parquet.ParquetFile]:
    range_paths = [
        f"{path}/{file_index}?offset={offset}"
        for file_index, file_length in enumerate(file_lengths)
        for offset in range(0, file_length, _RANGE_BYTES)
    ]
    with contextlib.closing(_download_ranges(connection, range_paths)) as ranges:
        for file_length in file_lengths:
            with tempfile.SpooledTemporaryFile(_MAX_BUFFER_BYTES) as buffer:
                for _ in range(0, file_length, _RANGE_BYTES):
                    buffer.write(next(ranges))
                if buffer.tell() != file_length:
                    raise SpotlineError(
                        f"a file of {path} has {buffer.tell()} bytes, expected {file_length}"
                    )
                yield pyarrow.parquet.ParquetFile(buffer)


class _BatchIterator:
    """Repeats a failure. A generator that has raised would report a normal end instead."""

    def __init__(self, batches: Iterator[pyarrow.RecordBatch]) -> None:
        self._batches = batches
        self._failure: str | None = None
        self._owner_pid = os.getpid()

    def __iter__(self) -> "_BatchIterator":
        return self

    def __next__(self) -> pyarrow.RecordBatch:
        # A child lacks the download threads, and shares the offset of the buffer's file.
        if os.getpid() != self._owner_pid:
            raise SpotlineError(
                "a forked process cannot use its parent's reader; call to_batches in it"
            )
        if self._failure:
            raise SpotlineError(
                f"the result is incomplete after {self._failure}; run the query again"
            )
        try:
            return next(self._batches)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = repr(error)
            raise


def open_result(
    connection: LeaderConnection, job_id: str, release_result: Callable[[], object]
) -> pyarrow.RecordBatchReader:
    """Calls `release_result` once the reader is exhausted or collected, or has failed."""

    def generate_schema_and_batches() -> Iterator[pyarrow.Schema | pyarrow.RecordBatch]:
        try:
            path = f"/v1/jobs/{job_id}/result"
            result = connection.request_json("GET", path)
            # The files name their columns by position, because a SELECT can repeat a name.
            names = [column["name"] for column in result["columns"]]
            file_lengths = [int(length) for length in result["file_lengths"]]
            schema = None
            for file in _read_files(connection, path, file_lengths):
                if schema is None:
                    schema = pyarrow.schema(
                        zip(names, file.schema_arrow.types, strict=True)
                    )
                    yield schema
                for batch in file.iter_batches():
                    yield pyarrow.RecordBatch.from_arrays(batch.columns, schema=schema)
        finally:
            release_result()

    # A generator that has started runs its `finally` block even if no batch is read.
    items = generate_schema_and_batches()
    return pyarrow.RecordBatchReader.from_batches(next(items), _BatchIterator(items))
