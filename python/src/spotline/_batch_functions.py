"""Python functions as calls of SQL's map_batches."""

import base64
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeAlias, TypedDict, Unpack

import pyarrow

from spotline._program_archive import MAX_ARCHIVE_BYTES, create_archive

BatchFunction: TypeAlias = Callable[[pyarrow.RecordBatch], Any] | type
Location: TypeAlias = str | os.PathLike[str]


class BatchOptions(TypedDict, total=False):
    """The options of SQL's map_batches."""

    python: Location
    environment: Location
    side_files: Location | Sequence[Location]
    batch_rows: int
    cores: int
    memory_bytes: int
    timeout_seconds: int
    deterministic: bool
    traced: bool


_SQL_TYPES = {
    "BOOLEAN": ["bool"],
    "INTEGER": ["int8", "int16", "int32", "uint8", "uint16"],
    "BIGINT": ["int64", "uint32", "uint64"],
    "REAL": ["float"],
    "DOUBLE": ["double"],
    "VARCHAR": ["string", "large_string", "string_view"],
    "BLOB": ["binary", "large_binary", "binary_view", "fixed_size_binary"],
    "DATE": ["date32", "date64"],
    "TIMESTAMP": ["timestamp"],
}


def create_batch_query(
    input_sql: str,
    function: BatchFunction,
    schema: pyarrow.Schema,
    **options: Unpack[BatchOptions],
) -> tuple[str, dict[str, object]]:
    """Returns a SELECT that applies `function` to the rows of `input_sql`, and its parameters."""
    if not callable(function):
        raise TypeError(
            f"function has the type {type(function).__name__}; expected a callable"
        )
    if unknown_names := options.keys() - BatchOptions.__annotations__.keys():
        raise TypeError(
            f"the options {sorted(unknown_names)} are unknown; "
            f"expected {list(BatchOptions.__annotations__)}"
        )
    arguments: dict[str, object] = {
        name: value for name, value in options.items() if value is not None
    }
    side_files = arguments.get("side_files")
    if isinstance(side_files, Iterable) and not isinstance(side_files, str):
        arguments["side_files"] = "\n".join(map(os.fspath, side_files))
    arguments["schema"] = _format_fields(pyarrow.schema(schema))
    named_arguments = "".join(f', "{name}" => ${name}' for name in arguments)
    return (
        f"SELECT * FROM map_batches(({input_sql}), $function{named_arguments})",
        {"function": _serialize_function(function), **arguments},
    )


def _format_fields(fields: Iterable[pyarrow.Field]) -> str:
    return ", ".join(
        '"{}" {}'.format(
            field.name.replace('"', '""'), _format_type(field.name, field.type)
        )
        for field in fields
    )


def _format_type(column_name: str, arrow_type: pyarrow.DataType) -> str:
    if pyarrow.types.is_dictionary(arrow_type):
        return _format_type(column_name, arrow_type.value_type)
    if pyarrow.types.is_struct(arrow_type):
        return f"STRUCT({_format_fields(arrow_type)})"
    if pyarrow.types.is_decimal(arrow_type):
        return f"DECIMAL({arrow_type.precision}, {arrow_type.scale})"
    if hasattr(arrow_type, "value_field"):
        return _format_type(column_name, arrow_type.value_type) + "[]"
    for sql_type, type_names in _SQL_TYPES.items():
        if str(arrow_type).partition("[")[0] in type_names:
            return sql_type
    raise TypeError(
        f'column "{column_name}" of schema has the unsupported type {arrow_type}'
    )


def _serialize_function(function: BatchFunction) -> str:
    try:
        content = create_archive(function)
    except Exception as error:
        raise TypeError(
            f"cannot serialize {function!r} with the values that it uses: {error}; "
            "create such a value in the constructor of a class, and pass the class"
        ) from error
    if len(content) > MAX_ARCHIVE_BYTES:
        raise ValueError(
            f"{function!r} and the values that it uses have {len(content)} bytes, but the limit "
            f"is {MAX_ARCHIVE_BYTES}; pass large data in side_files"
        )
    version = f"{sys.version_info.major}.{sys.version_info.minor}"
    return f"cloudpickle/{version}/{base64.b64encode(content).decode()}"
