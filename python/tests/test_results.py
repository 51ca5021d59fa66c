"""What a batch function returns arrives unchanged, or fails the job."""

import datetime
import decimal
import math
from typing import Any

import numpy
import pandas
import polars
import pyarrow
import pytest

import spotline

NANOSECOND_TIME = pandas.Timestamp("2026-01-01 00:00:00.123456789", tz="UTC")
TIMESTAMP = pyarrow.timestamp("us", "UTC")


def convert_result(
    session: spotline.Session, result: Any, types: dict[str, Any]
) -> dict[str, Any]:
    frame = session.sql("SELECT 1 AS i").map_batches(
        lambda _: result, schema=pyarrow.schema(types)
    )
    return dict(frame.to_arrow().to_pydict())


def test_values_that_fit_are_converted(session: spotline.Session) -> None:
    pair = pyarrow.struct({"a": "int32", "b": "string"})
    categories = polars.Series([["a"], None], dtype=polars.List(polars.Categorical))
    cases = {
        "decimal": (pyarrow.decimal128(10, 2), [5, None], [5, None]),
        "integer": (pyarrow.int32(), [decimal.Decimal("5.0"), None], [5, None]),
        "real": (pyarrow.float32(), [0.5, math.inf], [0.5, math.inf]),
        "struct": (pair, [{"b": "x", "a": 1}, None], [{"a": 1, "b": "x"}, None]),
        "nulls": (pyarrow.string(), pandas.Categorical([None, None]), [None, None]),
        "categories": (
            pyarrow.list_(pyarrow.string()),
            categories.to_arrow(),
            [["a"], None],
        ),
        "slice": (
            pyarrow.list_(pyarrow.int32()),
            pyarrow.array([[1], None, [2, 3]])[1:],
            [None, [2, 3]],
        ),
    }

    assert convert_result(
        session,
        {name: case[1] for name, case in cases.items()},
        {name: case[0] for name, case in cases.items()},
    ) == {name: case[2] for name, case in cases.items()}


def test_numpy_strings_keep_their_nul_characters(session: spotline.Session) -> None:
    blobs, texts = numpy.array([b"a\0b"]), numpy.array(["a\0b"])
    types = {
        "blob": "binary",
        "text": "string",
        "list": pyarrow.list_(pyarrow.binary()),
    }

    assert convert_result(
        session, {"blob": blobs, "text": texts, "list": [blobs]}, types
    ) == {
        "blob": [b"a\0b"],
        "text": ["a\0b"],
        "list": [[b"a\0b"]],
    }


def test_mixed_numpy_values_keep_their_fractions_and_masks(
    session: spotline.Session,
) -> None:
    half = numpy.float16(0.75)
    masked = numpy.ma.masked_array([1, -9], [False, True])
    cases: dict[str, tuple[Any, Any, Any]] = {
        "halves": ("double", [half, 0], [0.75, 0]),
        "series": ("double", pandas.Series([half, 0], dtype=object), [0.75, 0]),
        "list": (pyarrow.list_(pyarrow.float64()), [[half], [0]], [[0.75], [0]]),
        "struct": (
            pyarrow.struct({"a": "double"}),
            [{"a": half}, {"a": 0}],
            [{"a": 0.75}, {"a": 0}],
        ),
        "masked": (pyarrow.list_(pyarrow.int64()), [masked, None], [[1, None], None]),
    }

    assert convert_result(
        session,
        {name: case[1] for name, case in cases.items()},
        {name: case[0] for name, case in cases.items()},
    ) == {name: case[2] for name, case in cases.items()}


def test_pandas_keeps_its_missing_values(session: spotline.Session) -> None:
    day = datetime.date(2026, 1, 1)
    frame = pandas.DataFrame(
        {"day": [day, math.nan, pandas.NaT], "score": [0.5, math.nan, 1]},
        index=[3, 1, 1],
    )

    assert convert_result(session, frame, {"day": "date32", "score": "double"}) == {
        "day": [day, None, None],
        "score": [0.5, None, 1],
    }


def test_pandas_arrays_keep_their_missing_dates(session: spotline.Session) -> None:
    day = datetime.date(2026, 1, 1)
    columns = {
        "categorical": pandas.Categorical([day, None]),
        "index": pandas.Index([day, math.nan], dtype=object),
        "arrow": pandas.arrays.ArrowExtensionArray(pyarrow.array([day, None])),
    }

    assert convert_result(session, columns, dict.fromkeys(columns, "date32")) == {
        name: [day, None] for name in columns
    }


@pytest.mark.parametrize(
    ("arrow_type", "column", "message"),
    [
        (TIMESTAMP, [NANOSECOND_TIME], "has nanoseconds"),
        (pyarrow.list_(TIMESTAMP), [[NANOSECOND_TIME]], "has nanoseconds"),
        (
            pyarrow.date32(),
            [NANOSECOND_TIME.date(), pandas.Timestamp("2026-01-01 23:59")],
            "has a time",
        ),
        (pyarrow.string(), pyarrow.array([b"a\xffb"]).view(pyarrow.string()), "UTF8"),
        (pyarrow.float32(), [0.1], "0.1 would be rounded"),
    ],
)
def test_value_that_would_change_fails(
    session: spotline.Session, arrow_type: Any, column: Any, message: str
) -> None:
    with pytest.raises(
        spotline.JobError, match=f'column "x" .* does not fit.*{message}'
    ):
        convert_result(session, {"x": column}, {"x": arrow_type})
