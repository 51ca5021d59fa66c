"""Python functions as calls of SQL's map_batches."""

import base64
import dis
import functools
import importlib.util
import io
import operator
import os
import site
import sys
import sysconfig
import threading
import types
from collections.abc import Callable, Iterable, Iterator, Sequence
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
        and (paths := _list_source_paths(module))
        and all(library_directories.isdisjoint(path.parents) for path in paths)
    ]


def _list_source_paths(module: types.ModuleType) -> list[Path]:
    """Returns the source file, or the directories of a namespace package."""
    if file := vars(module).get("__file__"):
        return [Path(str(file)).resolve()] if str(file).endswith(".py") else []
    spec = vars(module).get("__spec__")
    directories = getattr(spec, "submodule_search_locations", None) or []
    return [Path(directory).resolve() for directory in directories]


def _list_imported_names(code: types.CodeType, package: str | None) -> Iterator[str]:
    """Yields the module of each import statement, and its parent packages."""
    instructions = [
        instruction
        for instruction in dis.get_instructions(code)
        if instruction.opname != "EXTENDED_ARG"
    ]
    for level, statement in zip(instructions, instructions[2:], strict=False):
        if statement.opname == "IMPORT_NAME" and (package or level.argval == 0):
            name = importlib.util.resolve_name(
                "." * level.argval + statement.argval, package
            )
            while name:
                yield name
                name = name.rpartition(".")[0]
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _list_imported_names(constant, package)


class _Call:
    """Is loaded as the result of a call, which runs once for all references to this object."""

    def __init__(self, function: Any, *arguments: object, state: object = None) -> None:
        self._reduction = (function, arguments, state)

    def __reduce__(self) -> Any:
        return self._reduction


class _FunctionPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives equal programs equal bytes, and each own module one object on the worker."""

    def __init__(self, file: io.BytesIO, own_modules: list[types.ModuleType]) -> None:
        super().__init__(file)
        self._own_modules = {module.__name__: module for module in own_modules}
        # The own modules that the serialized code refers to or imports. They are sent whole.
        self.used_names: set[str] = set()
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

    def dump_function(self, function: BatchFunction, sent_names: set[str]) -> None:
        """The load calls register_modules of spotline_runner.py before it fills any module."""
        sent_modules = [self._own_modules[name] for name in sorted(sent_names)]
        empty_modules = {
            name: self._empty_modules[id(vars(module))] if name in sent_names else None
            for name, module in sorted(self._own_modules.items())
        }
        runner = _Call(importlib.import_module, "__main__")
        registration = _Call(
            operator.methodcaller("register_modules", empty_modules), runner
        )
        self.dump(_Call(operator.getitem, [registration, sent_modules, function], -1))

    def reducer_override(self, value: object) -> Any:
        if type(value) is types.ModuleType and id(vars(value)) in self._empty_modules:
            self.used_names.add(value.__name__)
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
        elif isinstance(value, types.FunctionType):
            self.used_names |= self._own_modules.keys() & _list_imported_names(
                value.__code__, value.__globals__.get("__package__")
            )
            if empty_module := self._empty_modules.get(id(value.__globals__)):
                # With cloudpickle's globals, an assignment to the module would miss the function.
                arguments = (arguments[0], _Call(vars, empty_module), *arguments[2:])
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


def _dump_with_modules(
    function: BatchFunction, own_modules: list[types.ModuleType]
) -> bytes:
    """Only a dump finds the used modules, and each added module can import further ones."""
    sent_names: set[str] = set()
    while True:
        buffer = io.BytesIO()
        pickler = _FunctionPickler(buffer, own_modules)
        pickler.dump_function(function, sent_names)
        if pickler.used_names <= sent_names:
            return buffer.getvalue()
        sent_names |= pickler.used_names


def _serialize_function(function: BatchFunction) -> str:
    with _REGISTRY_LOCK:
        registered_names = cloudpickle.list_registry_pickle_by_value()
        own_modules = _list_own_modules()
        modules = [
            module for module in own_modules if module.__name__ not in registered_names
        ]
        for module in modules:
            cloudpickle.register_pickle_by_value(module)
        try:
            content = _dump_with_modules(function, own_modules)
        except Exception as error:
            raise TypeError(
                f"cannot serialize {function!r} with the values that it uses: {error}; "
                "create such a value in the constructor of a class, and pass the class"
            ) from error
        finally:
            for module in modules:
                cloudpickle.unregister_pickle_by_value(module)
    if len(content) > _MAX_FUNCTION_BYTES:
        raise ValueError(
            f"{function!r} and the values that it uses have {len(content)} bytes, but the limit "
            f"is {_MAX_FUNCTION_BYTES}; pass large data in side_files"
        )
    version = f"{sys.version_info.major}.{sys.version_info.minor}"
    return f"cloudpickle/{version}/{base64.b64encode(content).decode()}"
