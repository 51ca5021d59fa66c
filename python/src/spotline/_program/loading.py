"""Loads a sent function on a worker.

The program's modules are imported from their files. A variable then gets the client's value only
if its own differs, so a module that the program has not changed is exactly what its import made.
"""

import ast
import contextlib
import copy
import decimal
import functools
import gc
import hashlib
import importlib
import importlib.machinery
import io
import os
import sys
import traceback
import types
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypedDict

from .pickling import ORIGINAL_FUNCTIONS, ValuePickler, ValueUnpickler
from .settings import restore_setting
from .variables import (
    CALL_STEP,
    Step,
    UnavailableValue,
    UnavailableValueError,
    Variable,
)

MANIFEST_NAME = "program.pickle"
_RECOVERY_NAME = "__spotline_recover__"
# `__subclasses__` lists a class only while something refers to it.
_SUBCLASSES: list[type] = []


class VariableGroup(TypedDict):
    """Variables whose values share objects, and so are compared and assigned together."""

    variables: list[tuple[str, tuple[Step, ...]]]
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
    # By module, the lines that set a library's state that is not sent, and so must succeed.
    required_line_numbers: dict[str, list[int]]
    # By module and name, the pickles of the definitions that the import may not reproduce.
    definitions: dict[tuple[str, str], bytes]
    # What the program has changed of `os.environ`, and the pickled values of `settings.SETTINGS`.
    environment: dict[str, str]
    settings: dict[tuple[str, str], bytes]
    # By module and name, the compiled functions that the program has replaced and still uses.
    replaced_functions: list[tuple[str, str]]
    decimal_context: decimal.Context
    # The values of the last group end with the function.
    groups: list[VariableGroup]


def _list_variables(group: VariableGroup) -> list[Variable]:
    return [Variable(*fields) for fields in group["variables"]]


def list_bound_names(node: ast.AST) -> Iterator[str]:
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
                yield from list_bound_names(child)


def is_library_object(value: Any, is_own: Callable[[str], bool]) -> bool:
    """Returns whether `value` is an instance of a class of a third-party library."""
    module_name = type(value).__module__
    return not (
        isinstance(value, type)
        or is_own(module_name)
        or module_name.partition(".")[0] in sys.stdlib_module_names
    )


def _add_recovery(statement: ast.stmt, class_names: tuple[str, ...] = ()) -> ast.stmt:
    """`class_names` are those of the classes around `statement`."""
    match statement:
        case ast.ImportFrom(module="__future__") | ast.Expr(value=ast.Constant()):
            return statement
        case ast.ClassDef():
            statement.body = [
                _add_recovery(child, (*class_names, statement.name))
                for child in statement.body
            ]
    call = f"{_RECOVERY_NAME}({class_names}, {list(list_bound_names(statement))})"
    (guard,) = ast.parse(
        f"try: pass\nexcept BaseException:\n if not {call}: raise"
    ).body
    assert isinstance(guard, ast.Try)
    for node in ast.walk(guard):
        ast.copy_location(node, statement)
    guard.body = [statement]
    if class_names and isinstance(statement, ast.AnnAssign):
        # A failed assignment stores no annotation, which a dataclass needs.
        annotation = copy.copy(statement)
        annotation.value = None
        guard.handlers[0].body.append(annotation)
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
        self._cached_values: dict[Variable, Any] = {}
        self._restored_definitions: set[Variable] = set()
        self.manifest: Manifest = _load_pickle((directory / MANIFEST_NAME).read_bytes())
        self._groups_by_variable = {
            variable: group
            for group in self.manifest["groups"]
            for variable in _list_variables(group)
        }

    def find_spec(
        self, name: str, path: Any, target: Any = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = self._find_preferred_spec(name, path)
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

    def _find_preferred_spec(
        self, name: str, path: Any
    ) -> importlib.machinery.ModuleSpec | None:
        """On a shared volume, `sys.path` can lead to the client's files, which can have changed."""
        find_spec = importlib.machinery.PathFinder.find_spec
        spec = find_spec(name, path)
        # A function can put side files first, for a module that the client has not imported.
        if (
            spec
            and spec.origin
            and name not in self.manifest["imported_names"]
            and Path(spec.origin).absolute().is_relative_to(self._directory.parent)
        ):
            return spec
        package_directory = self._directory.joinpath(*name.split(".")[:-1])
        return find_spec(name, [str(package_directory)]) or spec

    def recover_statement(self, class_names: tuple[str, ...], names: list[str]) -> bool:
        """Binds the `names` of the caller's statement, which has failed here but not in the client.

        It can need a library, a file or an environment variable that only the client has.
        `load_function` later assigns what else it has changed. Returns False if it cannot.
        """
        _, error, error_traceback = sys.exc_info()
        frame = sys._getframe(1)
        module_name = frame.f_globals["__name__"]
        # A statement without names exists only for the effects of the functions that it calls.
        entries = list(traceback.walk_tb(error_traceback))[: 1 if names else None]
        line_numbers = self.manifest["required_line_numbers"]
        if not isinstance(error, UnavailableValueError) and any(
            line_number in line_numbers.get(caller.f_globals.get("__name__", ""), ())
            for caller, line_number in entries
        ):
            return False
        for name in names:
            variable = Variable(module_name, (*class_names, name))
            try:
                value = self._load_variable(variable)
            except (Exception, UnavailableValueError):  # noqa: BLE001
                if class_names:
                    return False
                value = UnavailableValue(variable, f"its statement raised {error!r}")
            frame.f_locals[name] = value
        if not names:
            print(
                f"Skipped a statement of {module_name} at line {frame.f_lineno}: {error!r}"
            )
        return True

    def _load_variable(self, variable: Variable) -> Any:
        if content := self._find_definition(variable):
            value = _load_pickle(content)
            self._restored_definitions.add(variable)
            return value
        group = self._groups_by_variable[variable]
        return _load_values(group)[_list_variables(group).index(variable)]

    def _find_definition(self, variable: Variable) -> bytes | None:
        name = ".".join(map(str, variable.steps))
        return self.manifest["definitions"].get((variable.module_name, name))

    def _is_own(self, module_name: str) -> bool:
        return module_name in self.manifest["imported_names"] or self._is_script(
            module_name
        )

    def _is_script(self, module_name: str) -> bool:
        return module_name in self.manifest["scripts"]

    def _is_unchanged(self, group: VariableGroup) -> bool:
        if any(CALL_STEP in steps for _, steps in group["variables"]):
            return False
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
        self._import_modules()
        decimal.setcontext(self.manifest["decimal_context"])
        os.environ.update(self.manifest["environment"])
        for key, content in self.manifest["settings"].items():
            restore_setting(key, functools.partial(_load_pickle, content))
        self._import_changed_libraries()
        *groups, function_group = self.manifest["groups"]
        has_changes = self._replace_changed_wrappers() or bool(
            function_group["variables"]
        )
        has_new_definition = True
        # Other variables can refer to a definition that has been replaced.
        while has_new_definition:
            changed_groups = [
                group for group in groups if not self._is_unchanged(group)
            ]
            has_changes |= bool(changed_groups)
            has_new_definition = False
            for group in changed_groups:
                has_new_definition |= self._assign_values(
                    group, _load_available_values(group)
                )
        *values, function = _load_values(function_group)
        self._assign_values(function_group, values)
        if has_changes:
            self._clear_caches()
        for variable, value in self._cached_values.items():
            self._assign_value(variable, value)
        return function

    def _import_modules(self) -> None:
        os.environ.update(self.manifest["environment"])
        # The import of a module can repeat a replacement.
        for module_name, name in self.manifest["replaced_functions"]:
            with contextlib.suppress(ImportError, AttributeError):
                ORIGINAL_FUNCTIONS[Variable(module_name, (name,))] = getattr(
                    importlib.import_module(module_name), name
                )
        for name in self.manifest["imported_names"]:
            importlib.import_module(name)
        # On a shared volume, a module can have put the client's files before the side files.
        os.chdir(self._directory.parent)
        sys.path.insert(0, str(self._directory.parent))
        sys.path.insert(0, str(self._directory))
        # A definition's copy can refer to what only a later statement has defined.
        while any(
            map(self._restore_unavailable_definition, self.manifest["definitions"])
        ):
            pass

    def _restore_unavailable_definition(self, key: tuple[str, str]) -> bool:
        module_name, name = key
        if type(vars(sys.modules[module_name]).get(name)) is UnavailableValue:
            variable = Variable(module_name, (name,))
            with contextlib.suppress(Exception, UnavailableValueError):
                value = self._load_variable(variable)
                variable.set_value(value)
                # A library's object can be pickled as a reference to its own variable.
                return type(value) is not UnavailableValue
        return False

    def _import_changed_libraries(self) -> None:
        for name in sorted(
            {variable.module_name for variable in self._groups_by_variable}
        ):
            with contextlib.suppress(ImportError):
                importlib.import_module(name)

    def _replace_changed_wrappers(self) -> bool:
        """No variable has the arguments that a library's decorator has kept."""
        has_changes = False
        for (module_name, name), content in self.manifest["definitions"].items():
            variable = Variable(module_name, (name,))
            with contextlib.suppress(Exception, UnavailableValueError):
                value = variable.get_value()
                if is_library_object(value, self._is_own) or (
                    type(value) is types.FunctionType
                    and not self._is_own(value.__globals__["__name__"])
                ):
                    pickler = ValuePickler(
                        self._is_own, self._is_script, copied_variable=variable
                    )
                    if pickler.dump_value(value) != content:
                        variable.set_value(_load_pickle(content))
                        has_changes = True
        return has_changes

    def _assign_values(self, group: VariableGroup, values: list[Any]) -> bool:
        """Returns whether it has replaced a function or a class."""
        has_new_definition = False
        for variable, value in zip(_list_variables(group), values, strict=True):
            if CALL_STEP in variable.steps:
                # It must outlast the clearing of the caches.
                self._cached_values[variable] = value
            else:
                has_new_definition |= self._assign_value(variable, value)
        return has_new_definition

    def _assign_value(self, variable: Variable, value: Any) -> bool:
        # The worker can lack a library.
        if variable.module_name in sys.modules:
            try:
                variable.set_value(value)
            except (Exception, UnavailableValueError) as error:  # noqa: BLE001
                return self._replace_definition(variable, error)
        return False

    def _replace_definition(self, variable: Variable, error: BaseException) -> bool:
        """The import has defined another function or class than the client has."""
        definition = Variable(variable.module_name, variable.steps[:1])
        namespace = vars(sys.modules[variable.module_name])
        if (
            definition in self._restored_definitions
            or type(namespace.get(str(variable.steps[0]))) is UnavailableValue
        ):
            return False
        value: Any = UnavailableValue(
            variable, f"it differs from the import's ({error})"
        )
        if self._find_definition(definition):
            with contextlib.suppress(Exception, UnavailableValueError):
                value = self._load_variable(definition)
        definition.set_value(value)
        return True

    def _clear_caches(self) -> None:
        """The imports can have cached results of the values that have been replaced since."""
        for value in gc.get_objects():
            if type(value) is functools._lru_cache_wrapper and self._is_own(
                getattr(value, "__module__", "")
            ):
                value.cache_clear()


def _load_pickle(content: bytes) -> Any:
    return ValueUnpickler(io.BytesIO(content)).load()


def _load_values(group: VariableGroup) -> list[Any]:
    """Returns new objects at each call, because a module's later statements can change them."""
    if isinstance(group["content"], str):
        raise UnavailableValueError(group["content"])
    classes, values = _load_pickle(group["content"])
    _SUBCLASSES.extend(classes)
    return list(values)


def _load_available_values(group: VariableGroup) -> list[Any]:
    try:
        return _load_values(group)
    except (Exception, UnavailableValueError) as error:  # noqa: BLE001
        return [
            UnavailableValue(variable, str(error))
            for variable in _list_variables(group)
        ]


def load_function() -> Any:
    """spotline_runner.py calls this, with the extracted archive on `sys.path`."""
    function = _Program(Path(__file__).parents[1]).load_function()
    # A child that multiprocessing spawns runs the module that this names.
    sys.modules["__main__"].__spec__ = importlib.machinery.ModuleSpec(
        f"{__package__}.child_process", None
    )
    return function
