import datetime
import decimal
import math
from pathlib import Path
from typing import Any

import numpy
import pandas
import polars
import pyarrow
import pyarrow.parquet
import pytest

import spotline
from spotline._connection import LeaderConnection

UTC_TIME = datetime.datetime(2026, 3, 1, 12, 30, 1, 123456, datetime.UTC)
ALL_TYPES = pyarrow.table(
    {
        "flag": [True, None],
        "small": pyarrow.array([-(2**31), None], pyarrow.int32()),
        "big": [2**62 + 1, None],
        "single": pyarrow.array([1.5, None], pyarrow.float32()),
        "double": [-math.inf, None],
        "price": pyarrow.array(
            [decimal.Decimal("-1.25"), None], pyarrow.decimal128(9, 2)
        ),
        "wide": pyarrow.array(
            [decimal.Decimal(10**25), None], pyarrow.decimal128(38, 10)
        ),
        "text with 'quotes\"": ["ä😀\0", None],
        "bytes": [b"\xff\0", None],
        "day": [datetime.date(1969, 12, 31), None],
        "time": pyarrow.array([UTC_TIME, None], pyarrow.timestamp("us", "UTC")),
        "list": [[1, None], None],
        "struct": [{"a": 1, "b": ["x"]}, None],
    }
)


@pytest.fixture
def all_types(session: spotline.Session, tmp_path: Path) -> spotline.Frame:
    path = tmp_path / "it's $a -- table.parquet"
    pyarrow.parquet.write_table(ALL_TYPES, path)
    return session.read_parquet(path)


def test_path_with_brackets_selects_no_other_file(
    session: spotline.Session, tmp_path: Path
) -> None:
    for name in ("run1", "run[1]"):
        (tmp_path / name).mkdir()
        pyarrow.parquet.write_table(
            pyarrow.table({"name": [name]}), tmp_path / name / "a.parquet"
        )

    with pytest.raises(spotline.RequestError, match="whose name has brackets"):
        session.read_parquet(tmp_path / "run[1]/a.parquet").to_arrow()
    table = session.read_parquet(tmp_path / r"run\[1]/a.parquet").to_arrow()

    assert table["name"].to_pylist() == ["run[1]"]


def test_keeps_types_and_nulls(all_types: spotline.Frame) -> None:
    table = all_types.to_arrow()

    assert table.schema == ALL_TYPES.schema
    assert table == ALL_TYPES


def test_empty_result_has_schema(
    session: spotline.Session, all_types: spotline.Frame
) -> None:
    table = session.sql("SELECT * FROM t WHERE big < 0", t=all_types).to_arrow()

    assert table == ALL_TYPES.schema.empty_table()


def test_converts_to_pandas_without_rounding_integers(
    all_types: spotline.Frame,
) -> None:
    frame = all_types.to_pandas()

    assert frame["big"].tolist() == [2**62 + 1, pandas.NA]
    assert frame["list"][0].tolist() == [1, None]
    assert frame["time"][0] == UTC_TIME
    assert list(frame.columns) == ALL_TYPES.column_names


def test_converts_to_polars(all_types: spotline.Frame) -> None:
    assert all_types.to_polars().equals(polars.DataFrame(ALL_TYPES))


def test_keeps_repeated_column_names(session: spotline.Session) -> None:
    frame = session.sql("SELECT 1 AS a, 'x' AS a")

    assert frame.to_arrow().column_names == ["a", "a"]
    assert frame.to_pandas().values.tolist() == [[1, "x"]]


def test_parameters_keep_their_values(session: spotline.Session) -> None:
    values = {
        "text": "'; COPY (SELECT $text) TO 'x'; -- \\\n😀",
        "flag": False,
        "small": -7,
        "big": numpy.int64(-(2**63)),
        "huge": 10**30,
        "ratio": 0.1,
        "tiny": 1e-300,
        "infinite": -math.inf,
        "price": decimal.Decimal("1.50"),
        "day": datetime.date(2026, 3, 1),
        "time": UTC_TIME.astimezone(datetime.timezone(datetime.timedelta(hours=9))),
        "missing": None,
    }
    text = "SELECT " + ", ".join(f'${name} AS "{name}"' for name in values)

    assert session.sql(text, **values).to_arrow().to_pylist() == [values]  # type: ignore[arg-type]


def test_each_frame_has_its_own_names(session: spotline.Session) -> None:
    frame = session.sql("SELECT n FROM generate_series(1, $n) n; -- comment", n=3)
    for step in range(1, 41):
        frame = session.sql("SELECT n + $n AS n FROM t", t=frame, n=step)
    joined = session.sql(
        "SELECT sum(a.n * b.n) AS s FROM a JOIN b USING (n)", a=frame, b=frame
    )

    assert joined.to_arrow()["s"].to_pylist() == [821**2 + 822**2 + 823**2]


def test_streams_large_result_in_order(session: spotline.Session) -> None:
    row_count = 600_000
    reader = session.sql(
        "SELECT n, md5(n::text) AS digest FROM generate_series(1, $count) n ORDER BY n DESC",
        count=row_count,
    ).to_batches()

    batches = [batch["n"].to_numpy() for batch in reader]

    assert len(batches) > 1
    assert numpy.array_equal(numpy.concatenate(batches), numpy.arange(row_count, 0, -1))


def test_writes_parquet_to_relative_path(
    session: spotline.Session, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    frame = session.sql("SELECT n FROM generate_series(1, 1000) n ORDER BY n DESC")

    assert frame.write_parquet("it's", name="numbers").report["name"] == "numbers"

    expected = list(range(1000, 0, -1))
    assert pyarrow.parquet.read_table("it's/data")["n"].to_pylist() == expected
    assert session.read_parquet("it's/data").to_arrow()["n"].to_pylist() == expected
    with pytest.raises(spotline.RequestError) as raised:
        frame.write_parquet("it's")
    assert raised.value.code == "output_exists"


def test_explains_without_running(session: spotline.Session) -> None:
    assert (
        "rows"
        in session.sql("SELECT 1 / (n - 1) FROM generate_series(1, 9) n").explain()
    )


def test_error_names_table_and_position(session: spotline.Session) -> None:
    frame = session.sql("SELECT * FROM scores", scores=session.sql("SELECT\n  nothing"))

    with pytest.raises(spotline.RequestError, match="table scores, line 2, column 3"):
        frame.to_arrow()


def test_failed_job_raises_its_cause(session: spotline.Session) -> None:
    with pytest.raises(spotline.JobError, match="by zero"):
        session.sql("SELECT 1 / (n - 5) FROM generate_series(1, 9) n").to_arrow()


def test_refuses_unsupported_value(session: spotline.Session) -> None:
    with pytest.raises(TypeError, match="rows has the type .*DataFrame"):
        session.sql("SELECT * FROM rows", rows=pandas.DataFrame())  # type: ignore[arg-type]
    # The server would replace a lone surrogate with a question mark.
    with pytest.raises(UnicodeEncodeError):
        session.sql("SELECT $text", text="\ud800").to_arrow()


def test_decimal_parameter_is_no_integer(session: spotline.Session) -> None:
    table = session.sql(
        "SELECT 5 / $rate AS quotient", rate=decimal.Decimal(2)
    ).to_arrow()

    assert table["quotient"].to_pylist() == [2.5]


def test_refuses_parameter_with_nanoseconds(session: spotline.Session) -> None:
    with pytest.raises(ValueError, match="does not fit a TIMESTAMP"):
        session.sql("SELECT $time", time=pandas.Timestamp(1))


def test_reader_repeats_its_failure(
    session: spotline.Session, monkeypatch: pytest.MonkeyPatch
) -> None:
    request_bytes = LeaderConnection.request_bytes

    def fail_second_file(
        connection: LeaderConnection,
        method: str,
        path: str,
        *arguments: Any,
        **options: Any,
    ) -> bytes:
        if "/result/1?" in path:
            raise spotline.ClusterUnavailableError("outage")
        return request_bytes(connection, method, path, *arguments, **options)

    monkeypatch.setattr(LeaderConnection, "request_bytes", fail_second_file)
    reader = session.sql("SELECT * FROM generate_series(1, 10)").to_batches()

    for _ in range(2):
        with pytest.raises(spotline.SpotlineError, match="outage"):
            reader.read_all()
