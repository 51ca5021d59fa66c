"""Python functions as calls of SQL's map_batches."""

import base64
import functools
import io
import operator
import os
import site
import sys
import sysconfig
import threading
import types
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeAlias, TypedDict, Unpack

import cloudpickle
import pyarrow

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


# As Base64, it must fit in a request of 32 MiB.
_MAX_FUNCTION_BYTES = 20 << 20
# cloudpickle's list of modules is global.
_REGISTRY_LOCK = threading.Lock()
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


def _list_own_modules() -> list[types.ModuleType]:
    """Returns the program's modules that are not installed, and so are not on a worker either."""
    library_directories = {
        Path(directory).resolve()
        for directory in (
            sysconfig.get_path("stdlib"),
            site.getusersitepackages(),
            *site.getsitepackages(),
        )
    }
    return [
        module
        for name, module in list(sys.modules.items())
        if type(module) is types.ModuleType
        and module.__name__ == name
        and str(file := vars(module).get("__file__")).endswith(".py")
        and library_directories.isdisjoint(Path(str(file)).resolve().parents)
    ]


class _Call:
    """Is loaded as the result of a call, which runs once for all references to this object."""

    def __init__(self, function: Any, *arguments: object, state: object = None) -> None:
        self._reduction = (function, arguments, state)

    def __reduce__(self) -> Any:
        return self._reduction


class _FunctionPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives equal programs equal bytes, and each own module one namespace with its functions."""

    def __init__(self, file: io.BytesIO, own_modules: list[types.ModuleType]) -> None:
        super().__init__(file)
        self._empty_modules = {
            id(vars(module)): _Call(
                types.ModuleType,
                module.__name__,
                state={
                    name: vars(module)[name]
                    for name in ("__package__", "__path__", "__file__")
                    if name in vars(module)
                },
            )
            for module in own_modules
        }

    def reducer_override(self, value: object) -> Any:
        if type(value) is types.ModuleType and id(vars(value)) in self._empty_modules:
            attributes = vars(value).copy()
            attributes.pop("__builtins__", None)
            module = self._empty_modules[id(vars(value))]
            return operator.getitem, ([module], 0), attributes
        if isinstance(value, functools._lru_cache_wrapper):
            return self._reduce_cached_function(value)
        reduction = super().reducer_override(value)
        if not isinstance(reduction, tuple):
            return reduction
        create, arguments, *state = reduction
        if isinstance(value, type):
            # The random id of a class would prevent the reuse of results.
            if create.__name__ in ("_make_skeleton_class", "_make_skeleton_enum"):
                arguments = (*arguments[:-2], None, arguments[-1])
        elif isinstance(value, types.FunctionType) and (
            id(value.__globals__) in self._empty_modules
        ):
            # With cloudpickle's own globals, an assignment to the module would miss the function.
            namespace = _Call(vars, self._empty_modules[id(value.__globals__)])
            arguments = (arguments[0], namespace, *arguments[2:])
        return create, arguments, *state

    def _reduce_cached_function(self, value: Any) -> Any:
        """By default it is loaded by name, which only an installed module has on a worker."""
        if value.__module__ not in {
            "__main__",
            *cloudpickle.list_registry_pickle_by_value(),
        }:
            return NotImplemented
        decorator = _Call(functools.lru_cache, *value.cache_parameters().values())
        return operator.methodcaller("__call__", value.__wrapped__), (decorator,)


def _serialize_function(function: BatchFunction) -> str:
    buffer = io.BytesIO()
    with _REGISTRY_LOCK:
        registered_names = cloudpickle.list_registry_pickle_by_value()
        own_modules = _list_own_modules()
        modules = [
            module for module in own_modules if module.__name__ not in registered_names
        ]
        for module in modules:
            cloudpickle.register_pickle_by_value(module)
        try:
            _FunctionPickler(buffer, own_modules).dump(function)
        except Exception as error:
            raise TypeError(
                f"cannot serialize {function!r} with the values that it uses: {error}; "
                "create such a value in the constructor of a class, and pass the class"
            ) from error
        finally:
            for module in modules:
                cloudpickle.unregister_pickle_by_value(module)
    content = buffer.getvalue()
    if len(content) > _MAX_FUNCTION_BYTES:
        raise ValueError(
            f"{function!r} and the values that it uses have {len(content)} bytes, but the limit "
            f"is {_MAX_FUNCTION_BYTES}; pass large data in side_files"
        )
    version = f"{sys.version_info.major}.{sys.version_info.minor}"
    return f"cloudpickle/{version}/{base64.b64encode(content).decode()}"
