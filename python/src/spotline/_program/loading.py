"""Loads a sent function on a worker.

The program's modules are imported from their files. A variable then gets the client's value only
if its own differs, so a module that the program has not changed is exactly what its import made.
"""

import ast
import contextlib
import decimal
import hashlib
import importlib
import importlib.machinery
import io
import sys
import types
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypedDict

from .pickling import ValuePickler, ValueUnpickler
from .variables import UnavailableValue, UnavailableValueError, Variable

MANIFEST_NAME = "program.pickle"
_RECOVERY_NAME = "__spotline_recover__"
# `__subclasses__` lists a class only while something refers to it.
_SUBCLASSES: list[type] = []


class VariableGroup(TypedDict):
    """Variables whose values share objects, and so are compared and assigned together."""

    variables: list[tuple[str, tuple[str | int, ...]]]
    # The pickle of a list of classes to keep alive and the list of values, or why it is absent.
    content: bytes | str
    # The SHA-256 of that pickle, or None if the values cannot be pickled.
    digest: bytes | None


class Manifest(TypedDict):
    # The `__package__` of each module whose functions are sent as values.
    scripts: dict[str, str | None]
    # The sent modules that the client has imported, in order.
    imported_names: list[str]
    unsent_names: list[str]
    # The client's `__file__` of each module that reads it.
    file_names: dict[str, str]
    decimal_context: decimal.Context
    # The values of the last group end with the function.
    groups: list[VariableGroup]


def _list_variables(group: VariableGroup) -> list[Variable]:
    return [Variable(*fields) for fields in group["variables"]]


def _list_bound_names(node: ast.AST) -> Iterator[str]:
    match node:
        case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
            yield node.name
        case ast.alias():
            yield node.asname or node.name.partition(".")[0]
        case ast.Name(ctx=ast.Store()):
            yield node.id
        case ast.Lambda() | ast.comprehension():
            pass
        case _:
            for child in ast.iter_child_nodes(node):
                yield from _list_bound_names(child)


def _add_recovery(statement: ast.stmt) -> ast.stmt:
    match statement:
        case ast.ImportFrom(module="__future__") | ast.Expr(value=ast.Constant()):
            return statement
    names = list(_list_bound_names(statement))
    (guard,) = ast.parse(
        f"try: pass\nexcept BaseException:\n if not {_RECOVERY_NAME}(__name__, {names}): raise"
    ).body
    assert isinstance(guard, ast.Try)
    for node in ast.walk(guard):
        ast.copy_location(node, statement)
    guard.body = [statement]
    return guard


class _SentModuleLoader(importlib.machinery.SourceFileLoader):
    def __init__(self, name: str, path: str, program: "_Program") -> None:
        super().__init__(name, path)
        self._program = program

    def exec_module(self, module: types.ModuleType) -> None:
        manifest = self._program.manifest
        module.__file__ = manifest["file_names"].get(self.name, self.path)
        tree = ast.parse(self.get_data(self.path), self.path)
        if self.name in manifest["imported_names"]:
            tree.body = [_add_recovery(statement) for statement in tree.body]
        vars(module)[_RECOVERY_NAME] = self._program.recover_statement
        exec(compile(tree, self.path, "exec", dont_inherit=True), vars(module))  # noqa: S102
        del vars(module)[_RECOVERY_NAME]


class _Program:
    """Is also the import finder of the program's modules."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.manifest: Manifest = _load_pickle((directory / MANIFEST_NAME).read_bytes())
        self._groups_by_variable = {
            variable: group
            for group in self.manifest["groups"]
            for variable in _list_variables(group)
        }

    def find_spec(
        self, name: str, path: Any, target: Any = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path, target)
        if spec is None or spec.origin is None:
            return None
        if name in self.manifest["unsent_names"]:
            raise UnavailableValueError(
                f"importing {name} would load a second copy of a module that the submitting"
                f" program has imported; add `import {name}` inside the batch function, so that"
                " the program's module is sent"
            )
        if not Path(spec.origin).is_relative_to(self._directory):
            return None
        spec.loader = _SentModuleLoader(name, spec.origin, self)
        return spec

    def recover_statement(self, module_name: str, names: list[str]) -> bool:
        """Binds the `names` of a top-level statement that has failed here, but not in the client.

        It can need a library, a file or an environment variable that only the client has. Returns
        False for a statement that has no result but its side effect.
        """
        error = sys.exception()
        if not names and not isinstance(error, UnavailableValueError):
            return False
        for name in names:
            variable = Variable(module_name, (name,))
            try:
                group = self._groups_by_variable[variable]
                value = _load_values(group)[_list_variables(group).index(variable)]
            except (Exception, UnavailableValueError):  # noqa: BLE001
                value = UnavailableValue(variable, f"its statement raised {error!r}")
            variable.set_value(value)
        return True

    def _is_own(self, module_name: str) -> bool:
        return module_name in self.manifest["imported_names"] or self._is_script(
            module_name
        )

    def _is_script(self, module_name: str) -> bool:
        return module_name in self.manifest["scripts"]

    def _is_unchanged(self, group: VariableGroup) -> bool:
        with contextlib.suppress(Exception, UnavailableValueError):
            values = [variable.get_value() for variable in _list_variables(group)]
            content = ValuePickler(self._is_own, self._is_script).dump_value(
                ([], values)
            )
            return hashlib.sha256(content).digest() == group["digest"]
        return False

    def load_function(self) -> Any:
        for name, package in self.manifest["scripts"].items():
            sys.modules[name] = types.ModuleType(name)
            sys.modules[name].__package__ = package
        sys.meta_path.insert(0, self)
        for name in self.manifest["imported_names"]:
            importlib.import_module(name)
        decimal.setcontext(self.manifest["decimal_context"])
        *groups, function_group = self.manifest["groups"]
        for group in [group for group in groups if not self._is_unchanged(group)]:
            try:
                values = _load_values(group)
            except (Exception, UnavailableValueError) as error:  # noqa: BLE001
                values = [
                    UnavailableValue(variable, str(error))
                    for variable in _list_variables(group)
                ]
            _assign_values(group, values)
        *values, function = _load_values(function_group)
        _assign_values(function_group, values)
        return function


def _load_pickle(content: bytes) -> Any:
    return ValueUnpickler(io.BytesIO(content)).load()


def _load_values(group: VariableGroup) -> list[Any]:
    """Returns new objects at each call, because a module's later statements can change them."""
    if isinstance(group["content"], str):
        raise UnavailableValueError(group["content"])
    classes, values = _load_pickle(group["content"])
    _SUBCLASSES.extend(classes)
    return list(values)


def _assign_values(group: VariableGroup, values: list[Any]) -> None:
    for variable, value in zip(_list_variables(group), values, strict=True):
        try:
            variable.set_value(value)
        except (Exception, UnavailableValueError) as error:  # noqa: BLE001
            # The import has defined another function or class than the client has.
            definition = Variable(variable.module_name, variable.steps[:1])
            if (
                type(
                    vars(sys.modules[variable.module_name]).get(str(variable.steps[0]))
                )
                is not UnavailableValue
            ):
                definition.set_value(
                    UnavailableValue(
                        variable, f"it differs from the import's ({error})"
                    )
                )


def load_function() -> Any:
    """spotline_runner.py calls this, with the extracted archive on `sys.path`."""
    function = _Program(Path(__file__).parents[1]).load_function()
    # A child that multiprocessing spawns runs the module that this names.
    sys.modules["__main__"].__spec__ = importlib.machinery.ModuleSpec(
        f"{__package__}.child_process", None
    )
    return function
