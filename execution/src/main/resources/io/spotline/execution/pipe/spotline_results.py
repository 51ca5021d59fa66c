"""Converts what a batch function returns to tables of its schema. No value changes."""

from __future__ import annotations

import datetime
import itertools
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

MAX_DECIMAL_DIGITS = 38


class ResultError(Exception):
    """The result does not fit the schema."""


class TypeMismatchError(Exception):
    """No value of the actual type converts to the expected type."""


def is_castable(actual: Any, expected: Any) -> bool:
    """Returns whether pyarrow's cast of a scalar type keeps each value or fails."""
    kinds = pa.types
    if kinds.is_string(expected) or kinds.is_binary(expected):
        return str(expected) in str(actual) and actual.num_fields == 0
    if kinds.is_integer(actual):
        return bool(kinds.is_integer(expected) or kinds.is_floating(expected))
    if kinds.is_decimal(actual):
        return bool(kinds.is_decimal(expected) or kinds.is_integer(expected))
    return any(
        is_kind(actual) and is_kind(expected)
        for is_kind in (kinds.is_floating, kinds.is_timestamp, kinds.is_date)
    )


def convert_array(array: Any, expected: Any) -> Any:
    kinds, actual = pa.types, array.type
    if actual == expected:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), expected)
    if kinds.is_dictionary(actual):
        # An unused category need not fit, and pyarrow cannot decode the string_view of Polars.
        used_indexes = pc.unique(array.indices).drop_null()
        categories = convert_views(array.dictionary).take(used_indexes)
        return convert_array(categories, expected).take(
            pc.index_in(array.indices, used_indexes)
        )
    if kinds.is_list(expected) and hasattr(actual, "value_field"):
        lengths = pc.list_value_length(array).fill_null(0).cast(pa.int32())
        offsets = pc.cumulative_sum_checked(
            pa.concat_arrays([pa.array([0], pa.int32()), lengths])
        )
        values = convert_array(array.flatten(), expected.value_type)
        return pa.ListArray.from_arrays(
            offsets, values, type=expected, mask=array.is_null()
        )
    if kinds.is_struct(expected) and kinds.is_struct(actual):
        names = [field.name for field in actual]
        if sorted(names) != sorted(field.name for field in expected):
            raise TypeMismatchError
        children = dict(zip(names, array.flatten(), strict=True))
        return pa.StructArray.from_arrays(
            [convert_array(children[field.name], field.type) for field in expected],
            fields=list(expected),
            mask=array.is_null(),
        )
    if kinds.is_integer(actual) and kinds.is_decimal(expected):
        # A direct cast requires the digits of the type's largest integer.
        return array.cast(pa.decimal128(MAX_DECIMAL_DIGITS, 0)).cast(expected)
    if not is_castable(actual, expected):
        raise TypeMismatchError
    converted = convert_views(array).cast(expected)
    if kinds.is_float64(actual):
        is_rounded = pc.and_not(
            pc.not_equal(converted.cast(actual), array), pc.is_nan(array)
        )
        if rounded_values := array.filter(is_rounded):
            raise ValueError(f"{rounded_values[0]} would be rounded")
    return converted


def convert_views(array: Any) -> Any:
    """Returns `array` without string_view or binary_view, which pyarrow 17 cannot cast."""
    if str(array.type) not in ("string_view", "binary_view"):
        return array
    plain_type = pa.type_for_alias("large_" + str(array.type).removesuffix("_view"))
    try:
        return array.cast(plain_type)
    except pa.ArrowNotImplementedError:
        return pa.array(array.to_pylist(), plain_type)


def convert_table(table: Any, schema: Any) -> Any:
    def describe_mismatch() -> str:
        actual, expected = (
            ", ".join(f"{field.name}: {field.type}" for field in fields)
            for fields in (table.schema, schema)
        )
        return f"the function returned the schema ({actual}), expected ({expected})"

    if sorted(table.schema.names) != sorted(schema.names):
        raise ResultError(describe_mismatch())
    columns = []
    for field in schema:
        try:
            chunks = [
                convert_array(chunk, field.type)
                for chunk in table.column(field.name).chunks
            ]
            columns.append(pa.chunked_array(chunks, field.type))
            # The worker would replace invalid UTF-8.
            columns[-1].validate(full=True)
        except TypeMismatchError:
            raise ResultError(
                f'{describe_mismatch()}; column "{field.name}" differs'
            ) from None
        except (pa.ArrowException, ValueError) as error:
            raise create_value_error(field, error) from None
    return pa.Table.from_arrays(columns, schema=schema)


def create_value_error(field: Any, error: Exception) -> ResultError:
    return ResultError(
        f'column "{field.name}" of the result does not fit {field.type}: {error}'
    )


def has_type(arrow_type: Any, *predicates: Any) -> bool:
    return any(is_kind(arrow_type) for is_kind in predicates) or any(
        has_type(arrow_type.field(index).type, *predicates)
        for index in range(arrow_type.num_fields)
    )


def has_mixed_numpy_values(values: Any, value_type: Any, numpy: Any) -> bool:
    """pyarrow casts such values to one that it infers, and ignores the masks of arrays."""
    classes = set(map(type, values)) - {type(None)}
    if any(issubclass(kind, (numpy.generic, numpy.ndarray)) for kind in classes):
        if classes == {numpy.ndarray}:
            dtypes = {value.dtype for value in values if value is not None}
            return len(dtypes) > 1 or numpy.dtype(object) in dtypes
        return len(classes) > 1 or issubclass(classes.pop(), numpy.ndarray)
    if pa.types.is_list(value_type):
        sequences = (value for value in values if isinstance(value, (list, tuple)))
        items = list(itertools.chain.from_iterable(sequences))
        return has_mixed_numpy_values(items, value_type.value_type, numpy)
    return pa.types.is_struct(value_type) and any(
        has_mixed_numpy_values(
            [value.get(field.name) for value in values if isinstance(value, dict)],
            field.type,
            numpy,
        )
        for field in value_type
    )


def convert_numpy_value(value: Any, numpy: Any) -> Any:
    if value is numpy.ma.masked:
        return None
    if isinstance(value, (numpy.generic, numpy.ndarray)):
        if value.dtype.kind in "mM":
            # `tolist` would make integers of nanoseconds.
            return (
                [convert_numpy_value(item, numpy) for item in value]
                if value.ndim
                else value
            )
        if value.dtype.kind != "O":
            return value.tolist()
        value = value.tolist()
    if isinstance(value, (list, tuple)):
        return [convert_numpy_value(item, numpy) for item in value]
    if isinstance(value, dict):
        return {name: convert_numpy_value(item, numpy) for name, item in value.items()}
    return value


def prepare_values(values: Any, value_type: Any) -> Any:
    """Returns Python or numpy values that pyarrow converts exactly, or raises ValueError."""
    kinds = pa.types
    if isinstance(values, (pa.Array, pa.ChunkedArray)):
        return values
    dtype = getattr(values, "dtype", None)
    dtype_kind = "O" if dtype is None else getattr(dtype, "kind", None)
    if dtype_kind in ("S", "U") and type(dtype).__module__.startswith("numpy"):
        # pyarrow would end each of these at its first NUL.
        return values.tolist()
    is_nested_text = value_type.num_fields > 0 and has_type(
        value_type, kinds.is_string, kinds.is_binary
    )
    if dtype_kind != "O":
        return values
    prepared = list(values) if isinstance(values, Iterator) else values
    numpy = sys.modules.get("numpy")
    # The strings and categories of pandas have the kind of objects too.
    has_objects = dtype is None or str(dtype) == "object"
    if numpy and has_objects and has_mixed_numpy_values(prepared, value_type, numpy):
        prepared = [convert_numpy_value(value, numpy) for value in prepared]
    if is_nested_text or has_type(value_type, kinds.is_temporal):
        prepared = [prepare_value(value, value_type) for value in prepared]
    if prepared is values:
        return values
    pandas = sys.modules.get("pandas")
    # In the columns of pandas, NaN is null.
    if pandas and isinstance(
        values, (pandas.Series, pandas.Index, pandas.api.extensions.ExtensionArray)
    ):
        return pandas.Series(prepared, dtype=object)
    return prepared


def prepare_value(value: Any, value_type: Any) -> Any:
    kinds = pa.types
    if kinds.is_struct(value_type) and isinstance(value, dict):
        fields = {field.name: field.type for field in value_type}
        return {
            name: prepare_value(item, fields[name]) if name in fields else item
            for name, item in value.items()
        }
    is_sequence = isinstance(value, (list, tuple)) or hasattr(value, "__array__")
    if kinds.is_list(value_type) and is_sequence:
        return prepare_values(value, value_type.value_type)
    if kinds.is_temporal(value_type):
        # pyarrow takes the type from the first value, and truncates the others to it.
        is_datetime = (
            isinstance(value, datetime.datetime) and type(value).__name__ != "NaTType"
        )
        if is_datetime and getattr(value, "nanosecond", 0) != 0:
            raise ValueError(f"{value} has nanoseconds")
        if (
            is_datetime
            and kinds.is_date(value_type)
            and value.time() != datetime.time()
        ):
            raise ValueError(f"{value} has a time")
        if isinstance(value, int):
            raise ValueError(f"{value} is an integer")
    return value


def create_table(columns: Iterable[tuple[Any, Any]], schema: Any) -> Any:
    names, arrays = [], []
    for name, column in columns:
        # pyarrow would make a row of each character, byte or key.
        if isinstance(column, (str, bytes, bytearray, Mapping)):
            raise ResultError(
                f'column "{name}" of the result is one {type(column).__name__}, expected a'
                " list or an array; convert rows with pyarrow.Table.from_pylist"
            )
        names.append(str(name))
        try:
            arrays.append(
                prepare_values(column, schema.field(name).type)
                if name in schema.names
                else column
            )
        except ValueError as error:
            raise create_value_error(schema.field(name), error) from None
    return pa.table(arrays, names=names)


def list_tables(result: Any, schema: Any) -> Iterator[Any]:
    pandas = sys.modules.get("pandas")
    if isinstance(result, pa.RecordBatch):
        yield convert_table(pa.Table.from_batches([result]), schema)
    elif isinstance(result, Mapping) or (
        pandas and isinstance(result, pandas.DataFrame)
    ):
        yield convert_table(create_table(result.items(), schema), schema)
    elif hasattr(result, "__arrow_c_stream__") and hasattr(result, "schema"):
        yield convert_table(
            result if isinstance(result, pa.Table) else pa.table(result), schema
        )
    elif isinstance(result, Iterable) and not isinstance(result, (str, bytes)):
        for item in result:
            yield from list_tables(item, schema)
    else:
        raise ResultError(
            f"the function returned a value of type {type(result).__name__}; return a"
            " pyarrow.RecordBatch or Table, a dict of columns, a DataFrame, or an iterable of those"
        )
