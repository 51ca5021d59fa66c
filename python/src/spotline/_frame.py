"""Lazy tables."""

import os
import sys
from typing import TYPE_CHECKING, Any, Unpack

import pyarrow

from spotline._batch_functions import BatchFunction, BatchOptions, create_batch_query
from spotline._job import JobClient, JobOptions, JobStatus
from spotline._query import Query, create_query, encode_query
from spotline._result import open_result

if TYPE_CHECKING:
    import pandas
    import polars


class Frame:
    """A query that has not run. Each `to_*` or `write_*` call runs it as one job."""

    def __init__(self, client: JobClient, query: Query) -> None:
        self._client = client
        self._query = query

    def __repr__(self) -> str:
        return f"Frame({self._query.text!r})"

    def map_batches(
        self,
        function: BatchFunction,
        *,
        schema: pyarrow.Schema,
        **options: Unpack[BatchOptions],
    ) -> "Frame":
        """Returns the rows that `function` makes of each `pyarrow.RecordBatch`, on the workers.

        The function is serialized now, with the present values of the variables that it uses.
        """
        if self._client.is_cluster_temporary and not options.get("environment"):
            options.setdefault("python", sys.executable)
        text, parameters = create_batch_query(
            "SELECT * FROM frame", function, schema, **options
        )
        return Frame(
            self._client, create_query(text, parameters, {"frame": self._query})
        )

    def explain(self) -> str:
        """Returns the plan with estimated rows, without running it."""
        return self._client.explain_query({"sql": encode_query(self._query)})

    def to_batches(self) -> pyarrow.RecordBatchReader:
        """Waits for the job, and then streams its rows. The session must stay open."""
        client = self._client
        job = client.submit_job(
            {"sql": encode_query(self._query)},
            {"retention_seconds": 0},
            has_result=True,
        )
        try:
            job.wait()
        except BaseException:
            client.tracker.release_job(job.job_id)
            raise
        return open_result(
            client.connection,
            job.job_id,
            lambda: client.tracker.release_job(job.job_id),
        )

    def to_arrow(self) -> pyarrow.Table:
        return self.to_batches().read_all()

    def to_pandas(self) -> "pandas.DataFrame":
        """Integers and booleans get pandas' nullable types, so a null turns none into a float."""
        import pandas

        nullable_types = {
            pyarrow.bool_(): pandas.BooleanDtype(),
            pyarrow.int32(): pandas.Int32Dtype(),
            pyarrow.int64(): pandas.Int64Dtype(),
        }
        table = self.to_arrow()
        # pyarrow looks up these types by column name, which a SELECT can repeat.
        unique_names = [str(index) for index in range(table.num_columns)]
        frame: pandas.DataFrame = table.rename_columns(unique_names).to_pandas(
            types_mapper=nullable_types.get, integer_object_nulls=True
        )
        frame.columns = table.column_names
        return frame

    def to_polars(self) -> "polars.DataFrame":
        import polars

        return polars.DataFrame(self.to_arrow())

    def write_parquet(
        self, output: str | os.PathLike[str], **options: Unpack[JobOptions]
    ) -> JobStatus:
        """Commits the rows atomically to `output/data/`. `output` must hold no data."""
        query = create_query(
            "COPY (SELECT * FROM frame) TO 'data' (FORMAT parquet)",
            {},
            {"frame": self._query},
        )
        request: dict[str, Any] = {
            "sql": encode_query(query),
            "output_uri": os.fspath(output),
        }
        return self._client.submit_job(request, options).wait()
