"""Finds the state of libraries that the program's source can have changed.

Comparing all of a library's variables would also send its caches, and the constants of another
version or machine.
"""

import contextlib
import functools
import inspect
import os
import re
import sys
import textwrap
import types
from collections.abc import Iterator
from typing import Any

from spotline._code_references import find_returned_global
from spotline._own_modules import OwnModules, get_library_name, get_namespace
from spotline._program.settings import SETTINGS
from spotline._program.structure import CONTAINER_TYPES, CONTENT_STEP
from spotline._program.variables import CALL_STEP, Variable, apply_step, find_definition
from spotline._source_writes import Call, Path, SourceWrites, find_writes

# Their state describes the client's process or machine, or is seeded on a worker.
_PROCESS_LIBRARIES = {
    *(
        "asyncio",
        "atexit",
        "boto3",
        "faulthandler",
        "importlib",
        "logging",
        "multiprocessing",
        "os",
    ),
    *(
        "random",
        "signal",
        "site",
        "socket",
        "spotline",
        "ssl",
        "sys",
        "tempfile",
        "threading",
    ),
    *("urllib", "warnings"),
}
_SETTER_NAME = re.compile(
    "_*(set|config|register|add_|update|use|enable|disable|override).*"
)
_WRITER_NAME = re.compile("(dump|save|write|export|to_).*")
# A list such as `nltk.data.path` starts with the directories of its machine.
_SEARCH_PATH_NAME = re.compile(r"(?i).*[._]paths?_*")
_MAX_CALL_DEPTH = 3
_ABSENT = object()


class LibraryChanges:
    """A statement counts whether or not it has run, since a worker assigns only other values."""

    def __init__(self, modules: OwnModules) -> None:
        self._modules = modules
        # Whether a worker must refuse the variable's use if its value cannot be sent.
        self.variables: dict[Variable, bool] = {}
        self.setting_keys: set[tuple[str, str]] = set()
        self.environment_names: set[str] = set()
        self.has_computed_environment_name = False
        # By the program's module, the calls that can set an unknown state, with their libraries.
        self.opaque_calls: dict[str, list[tuple[Call, str | None]]] = {}
        self._setting_keys_by_id = {
            id(setter): key
            for key in SETTINGS
            if (setter := get_namespace(sys.modules.get(key[0])).get(key[1]))
        }
        for module_name, source in modules.list_program_sources():
            self._add_source(module_name, find_writes(source))

    def _add_source(self, module_name: str, writes: SourceWrites) -> None:
        namespace = get_namespace(sys.modules[module_name])
        for path, _ in writes.targets:
            if variable := self._find_target(path, namespace, writes):
                self.variables[variable] = True
        self.has_computed_environment_name |= any(
            self._resolve_path(path, namespace, writes)[0] is os.environ
            for path in writes.computed_key_paths
        )
        opaque_calls = self.opaque_calls.setdefault(module_name, [])
        for call in writes.calls:
            function, _ = self._resolve_path(call.path, namespace, writes)
            if key := self._setting_keys_by_id.get(id(function)):
                self.setting_keys.add(key)
            elif type(function) is functools._lru_cache_wrapper:
                if call.has_unknown_target:
                    opaque_calls.append((call, None))
            elif self._is_library_function(function):
                is_setter = bool(_SETTER_NAME.fullmatch(str(call.path[-1])))
                if not (is_setter or call.is_procedure):
                    continue
                variables = dict(self._list_call_targets(function, is_setter, 1))
                for variable, is_required in variables.items():
                    self.variables[variable] = is_required or self.variables.get(
                        variable, False
                    )
                library_name = get_library_name(function.__module__)
                if not variables and is_setter:
                    opaque_calls.append((writes.extend_to_block(call), library_name))
                # Writers of files and the standard library's other procedures keep no state.
                elif not (
                    variables
                    or library_name in sys.stdlib_module_names
                    or _WRITER_NAME.fullmatch(str(call.path[-1]))
                ):
                    opaque_calls.append((call, library_name))

    def _is_library(self, module_name: object) -> bool:
        return (
            isinstance(module_name, str)
            # An alias, such as `__mp_main__`, can name a module of the program.
            and get_namespace(sys.modules.get(module_name)).get("__name__")
            == module_name
            and not self._modules.is_own(module_name)
            and get_library_name(module_name) not in _PROCESS_LIBRARIES
        )

    def _is_uncompared(self, variable: Variable) -> bool:
        """A cached result is the state of functools, also for a function of the program."""
        return self._is_library(variable.module_name) or (
            CALL_STEP in variable.steps and self._modules.is_own(variable.module_name)
        )

    def _is_library_function(self, value: Any) -> bool:
        return type(value) in (
            types.FunctionType,
            types.MethodType,
            types.BuiltinFunctionType,
        ) and self._is_library(getattr(value, "__module__", None))

    def _list_call_targets(
        self, function: Any, is_setter: bool, depth: int
    ) -> Iterator[tuple[Variable, bool]]:
        """Yields all that a setter writes, and what another function computes."""
        try:
            definition = inspect.unwrap(getattr(function, "__func__", function))
            writes = find_writes(textwrap.dedent(inspect.getsource(definition)))
            code = definition.__code__
        except (AttributeError, OSError, TypeError, ValueError):
            # It is compiled.
            return
        local_names = code.co_varnames + code.co_cellvars
        namespace = definition.__globals__ | dict.fromkeys(local_names, _ABSENT)
        parameter_names = set(inspect.signature(definition).parameters)
        if isinstance(function, types.MethodType) and code.co_argcount:
            namespace[code.co_varnames[0]] = function.__self__
            parameter_names.discard(code.co_varnames[0])
        for path, names in writes.targets:
            has_parameter = not parameter_names.isdisjoint(names)
            # A helper's constant, such as `_is_loaded = True`, would prevent a worker's own load.
            is_derived = depth > 1 and len(names) > 1
            if (is_setter or is_derived or (has_parameter and depth == 1)) and (
                variable := self._find_target(path, namespace, writes)
            ):
                yield variable, is_setter and has_parameter and len(path) == 1
        if is_setter and depth < _MAX_CALL_DEPTH:
            for call in writes.calls:
                callee, _ = self._resolve_path(call.path, namespace, writes)
                is_nested_setter = bool(_SETTER_NAME.fullmatch(str(call.path[-1])))
                if self._is_library_function(callee) and (
                    is_nested_setter or callee.__module__ == function.__module__
                ):
                    yield from self._list_call_targets(
                        callee, is_nested_setter, depth + 1
                    )

    def _find_target(
        self, path: Path, namespace: dict[str, Any], writes: SourceWrites
    ) -> Variable | None:
        """Returns the library's variable that a write to `path` changes."""
        step = path[-1]
        variable: Variable | None
        if len(path) == 1:
            variable = Variable(namespace["__name__"], ())
        else:
            owner, variable = self._resolve_path(path[:-1], namespace, writes)
            if owner is os.environ:
                if isinstance(step, tuple):
                    self.environment_names.add(step[0])
                return None
            if owner is _ABSENT or (
                step == CONTENT_STEP and type(owner) not in CONTAINER_TYPES
            ):
                return None
            variable = variable or self._variables_by_id.get(id(owner))
        if not (variable and self._is_uncompared(variable)):
            return None
        if step == CONTENT_STEP and _SEARCH_PATH_NAME.fullmatch(str(variable)):
            return None
        variable = variable.create_child(step)
        with contextlib.suppress(Exception):
            variable.get_value()
            return variable
        return None

    def _resolve_path(
        self, path: Path, namespace: dict[str, Any], writes: SourceWrites
    ) -> tuple[Any, Variable | None]:
        """Returns the value or `_ABSENT`, and its variable if `path` shows one."""
        name, *steps = path
        value = namespace.get(str(name), _ABSENT)
        if value is _ABSENT and name in writes.imports:
            package_name, *attribute_names = writes.imports[str(name)].split(".")
            value, steps = (
                sys.modules.get(package_name, _ABSENT),
                [*attribute_names, *steps],
            )
        variable = None
        for step in (None, *steps):
            if value is _ABSENT or step == CONTENT_STEP:
                return _ABSENT, None
            if step == CALL_STEP:
                value, variable = self._resolve_result(value)
            elif step is not None:
                variable = variable or self._variables_by_id.get(id(value))
                value = self._read_step(value, step, variable)
                variable = variable and variable.create_child(step)
            if issubclass(type(value), types.ModuleType):
                variable = Variable(get_namespace(value).get("__name__", ""), ())
            elif issubclass(type(value), type):
                variable = find_definition(value) or variable
        return value, variable

    def _resolve_result(self, function: Any) -> tuple[Any, Variable | None]:
        """Finds the object that each call returns, without running the function's code."""
        with contextlib.suppress(Exception):
            if type(function) is functools._lru_cache_wrapper:
                definition = find_definition(function)
                if (
                    definition
                    and function.cache_info().currsize
                    and not inspect.signature(function).parameters
                ):
                    return function(), definition.create_child(CALL_STEP)
            elif type(function) is types.FunctionType and (
                name := find_returned_global(function.__code__)
            ):
                variable = Variable(function.__globals__["__name__"], (name,))
                return variable.get_value(), variable
        return _ABSENT, None

    def _read_step(self, owner: Any, step: Any, variable: Variable | None) -> Any:
        """Runs no property of the program's objects, and loads no lazy module."""
        if issubclass(type(owner), types.ModuleType):
            return get_namespace(owner).get(step, _ABSENT)
        if not (variable and self._is_uncompared(variable)):
            return _ABSENT
        with contextlib.suppress(Exception):
            return (
                getattr(owner, step)
                if isinstance(step, str)
                else apply_step(owner, step)
            )
        return _ABSENT

    @functools.cached_property
    def _variables_by_id(self) -> dict[int, Variable]:
        """A program can hold a library's object under a name of its own."""
        return {
            id(value): Variable(module_name, (name,))
            for module_name, module in sorted(sys.modules.copy().items(), reverse=True)
            if self._is_library(module_name) and module_name != "builtins"
            for name, value in list(get_namespace(module).items())
            if _is_mutable(value) and not name.startswith("__")
        }


def _is_mutable(value: object) -> bool:
    """Excludes modules, functions and classes, which know their names."""
    value_type: Any = type(value)
    return value_type.__hash__ in (None, object.__hash__) and not issubclass(
        value_type, types.NoneType | types.ModuleType | types.FunctionType | type
    )
