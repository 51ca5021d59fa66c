"""Packs a batch function with the files of its modules. `_program/loading.py` loads the archive."""

import ast
import contextlib
import decimal
import hashlib
import importlib.resources
import io
import sys
import threading
import types
import zipfile
from collections.abc import Iterator, Sized

import cloudpickle

from spotline._code_references import (
    list_global_names,
    list_imported_names,
    list_nested_code,
    list_read_names,
    list_texts,
)
from spotline._definitions import ModuleDefinitions
from spotline._library_usage import LibraryUsage
from spotline._own_modules import OwnModules, SourceModule
from spotline._program.loading import MANIFEST_NAME, Manifest, VariableGroup
from spotline._program.pickling import ValuePickler
from spotline._program.structure import CLASS_STEPS, NAMES_STEP
from spotline._program.variables import Variable, list_variables

# As Base64, it must fit in a request of 32 MiB.
MAX_ARCHIVE_BYTES = 20 << 20
# cloudpickle's list of modules is global.
_REGISTRY_LOCK = threading.Lock()
# Code with one of these names can read any global of its script, any variable of a sent module,
# or any module of a package.
_GLOBAL_LOOKUP_NAMES = {"globals", "eval", "exec", "__main__", "__name__"}
_VARIABLE_LOOKUP_NAMES = {
    *("globals", "eval", "exec", "vars", "dir", "__dict__"),
    *("getattr", "hasattr", "attrgetter", "methodcaller", "getmembers"),
}
_MODULE_LOOKUP_NAMES = {
    "import_module",
    "__import__",
    "iter_modules",
    "walk_packages",
    "modules",
}


class _ProgramCollector:
    """Finds the modules that a function can import, and the variables that it can read.

    An unused variable is omitted, since it can be large, secret or different in each run.
    """

    def __init__(self, modules: OwnModules, function: object) -> None:
        self._modules = modules
        self._function = function
        self._sources: dict[str, SourceModule] = {}
        self._contents: dict[str, bytes] = {}
        self._examined_module_names: set[str] = set()
        self._top_level_imports: dict[str, set[str]] = {}
        self._file_names: dict[str, str] = {}
        # The interpreter calls these functions of a module.
        self._read_names = {"__getattr__", "__dir__"}
        self._texts: set[str] = set()
        # The code of top-level functions that no used code has named so far.
        self._unused_functions: list[tuple[str, types.CodeType]] = []
        self._script_names = {"__main__"}
        self._whole_script_names: set[str] = set()
        self._classes: dict[int, type] = {}
        self._examined_variables: set[Variable] = set()
        self._errors: dict[Variable, str] = {}
        # By variable, the objects in its pickle. None stands for the function.
        self._copied_objects: dict[Variable | None, dict[int, object]] = {}
        self._subclasses: list[type] = []
        self._dependent_definitions: list[Variable] = []
        self._libraries = LibraryUsage(modules)
        self._replaced_variables: set[Variable] = set()
        self._add_value(None, function, accepts_locks=False)
        while self._add_reachable_items():
            pass

    def _create_pickler(self, *, accepts_locks: bool = True) -> ValuePickler:
        return ValuePickler(
            self._modules.is_own,
            self._modules.is_script,
            accepts_locks=accepts_locks,
            library_variables=self._libraries.get_changed_variables(),
        )

    def _add_value(
        self, variable: Variable | None, value: object, *, accepts_locks: bool = True
    ) -> None:
        pickler = self._create_pickler(accepts_locks=accepts_locks)
        pickler.dump_value(value)
        self._copied_objects.setdefault(variable, {}).update(pickler.copied_objects)
        self._replaced_variables |= pickler.replaced_variables
        self._texts.update(filter(self._modules.is_own, pickler.texts))
        if isinstance(value, types.CodeType):
            self._add_read_names(value)
        for item in pickler.references + pickler.copied_definitions:
            self._libraries.add_reference(item)
            if isinstance(item, types.ModuleType):
                self._add_module(item.__name__)
                if self._modules.is_script(item.__name__):
                    self._whole_script_names.add(item.__name__)
            elif self._modules.is_own(
                module_name := str(getattr(item, "__module__", ""))
            ):
                self._add_module(module_name)
                self._read_names.update(getattr(item, "__qualname__", "").split("."))
                if isinstance(item, type):
                    self._classes[id(item)] = item
        for item in pickler.copied_definitions:
            if isinstance(item, types.FunctionType):
                self._add_copied_function(item)

    def _add_copied_function(self, function: types.FunctionType) -> None:
        module_name = function.__globals__.get("__name__", "")
        if module_name in sys.modules and not self._modules.is_own(module_name):
            # A library's code does not name the program's variables.
            return
        self._add_module(module_name)
        self._add_read_names(function.__code__)
        self._add_imports(function.__code__, function.__globals__.get("__package__"))
        names = set(list_global_names(function.__code__))
        # `__name__` is a lookup only in `sys.modules[__name__]`.
        if "modules" not in self._read_names:
            names.discard("__name__")
        if self._modules.is_script(module_name) and names & _GLOBAL_LOOKUP_NAMES:
            self._whole_script_names.add(module_name)

    def _add_imports(self, code: types.CodeType, package: str | None) -> None:
        for nested_code in list_nested_code(code):
            for name in list_imported_names(nested_code, package):
                self._add_module(name)
                self._libraries.add_import(nested_code, name)
                if self._modules.is_script(name):
                    self._whole_script_names.add(name)

    def _add_module(self, name: str) -> None:
        if not name or name in self._examined_module_names:
            return
        self._examined_module_names.add(name)
        self._add_module(name.rpartition(".")[0])
        if self._modules.is_script(name):
            self._script_names.add(name)
        elif source := self._modules.find_source(name):
            self._sources[name] = source
            self._contents[source.get_archive_path()] = source.read_source()
            # A worker reports the error if it executes the import.
            with contextlib.suppress(SyntaxError):
                self._add_statements(source)

    def _add_statements(self, source: SourceModule) -> None:
        content = self._contents[source.get_archive_path()]
        package = (
            source.name
            if source.package_directories
            else source.name.rpartition(".")[0]
        )
        imports = self._top_level_imports.setdefault(source.name, set())
        if source.file_name and b"__file__" in content:
            self._file_names[source.name] = source.file_name
        tree = ast.parse(content)
        if source.name in self._modules.imported_sources:
            self._dependent_definitions += ModuleDefinitions(
                tree, sys.modules[source.name], self._modules.is_own
            ).list_dependent_variables()
        for statement in tree.body:
            if (
                isinstance(statement, ast.If)
                and ast.unparse(statement.test) == "__name__ == '__main__'"
            ):
                statement.body = [ast.copy_location(ast.Pass(), statement)]
            code = compile(
                ast.Module([statement], []), source.name, "exec", dont_inherit=True
            )
            imports.update(list_imported_names(code, package))
            self._add_imports(code, package)
            if isinstance(statement, ast.FunctionDef) and not statement.decorator_list:
                self._unused_functions.append((statement.name, code))
            else:
                self._add_read_names(code)

    def _add_read_names(self, code: types.CodeType) -> None:
        for nested_code in list_nested_code(code):
            names = set(list_read_names(nested_code))
            self._read_names |= names
            self._libraries.add_names(nested_code, names)
            self._texts.update(list_texts(nested_code))

    def _can_read(self, name: str) -> bool:
        return name in self._read_names or not self._read_names.isdisjoint(
            _VARIABLE_LOOKUP_NAMES
        )

    def _add_reachable_items(self) -> bool:
        """Returns whether it has found anything."""
        collections: tuple[Sized, ...] = (
            self._read_names,
            self._examined_module_names,
            self._examined_variables,
            self._subclasses,
        )
        initial_count = sum(map(len, collections))
        functions, self._unused_functions = self._unused_functions, []
        for name, code in functions:
            if self._can_read(name):
                self._add_read_names(code)
            else:
                self._unused_functions.append((name, code))
        if self._read_names & _MODULE_LOOKUP_NAMES:
            for source in list(self._sources.values()):
                self._texts.update(self._modules.list_submodule_names(source))
            for name in sorted(self._texts):
                if not self._modules.is_script(name):
                    self._add_module(name)
        for module_name in sorted(
            self._whole_script_names
            | (self._sources.keys() & self._modules.imported_sources)
        ):
            self._add_variables(module_name)
        self._add_library_state()
        if "__subclasses__" in self._read_names:
            for base in list(self._classes.values()):
                subclasses: list[type] = type.__subclasses__(base)
                for subclass in subclasses:
                    if subclass not in self._subclasses:
                        self._subclasses.append(subclass)
                        self._add_value(None, subclass)
        return sum(map(len, collections)) > initial_count

    def _add_library_state(self) -> None:
        variables = self._libraries.select_variables(
            self._examined_variables,
            lambda variable: (
                variable.steps[0] in self._read_names
                and variable.module_name in self._sources.keys() | self._script_names
            ),
        )
        self._examined_variables.update(variables)
        for variable, is_required in variables.items():
            self._add_variable(variable)
            if not is_required:
                self._errors.pop(variable, None)
        for value in self._libraries.get_settings().values():
            self._add_value(None, value)

    def _add_variables(self, module_name: str) -> None:
        is_script = self._modules.is_script(module_name)
        names = Variable(module_name, (NAMES_STEP,))
        if not is_script and names not in self._examined_variables:
            self._examined_variables.add(names)
            self._add_variable(names)
        for name, value in list(vars(sys.modules[module_name]).items()):
            root = Variable(module_name, (name,))
            if root in self._examined_variables or _is_import_attribute(name):
                continue
            # A library can call the methods of a class that no code names.
            is_class = isinstance(value, type) and value.__module__ == module_name
            if not (is_script or is_class or self._can_read(name)):
                continue
            self._examined_variables.add(root)
            for variable in (
                [root] if is_script else list_variables(root, self._modules.is_own)
            ):
                self._add_variable(variable)

    def _add_variable(self, variable: Variable) -> None:
        try:
            value = variable.get_value()
        except ValueError:
            # The cell is empty.
            return
        try:
            self._add_value(variable, value)
        except Exception as error:  # noqa: BLE001
            # A descriptor or a base is a part of its class's definition.
            if len(variable.steps) == 1 or not (
                hasattr(type(value), "__get__") or variable.steps[-1] in CLASS_STEPS
            ):
                self._errors[variable] = f"it cannot be serialized ({error})"

    def _group_variables(self) -> list[list[Variable | None]]:
        """Returns the connected components by shared objects. That of the function is last."""
        groups_by_variable = {variable: [variable] for variable in self._copied_objects}
        owners_by_id: dict[int, Variable | None] = {}
        for variable, objects in self._copied_objects.items():
            for owner in {
                owners_by_id.setdefault(object_id, variable) for object_id in objects
            }:
                group, other_group = (
                    groups_by_variable[owner],
                    groups_by_variable[variable],
                )
                if group is not other_group:
                    group += other_group
                    groups_by_variable.update(dict.fromkeys(other_group, group))
        groups = {
            id(group): sorted(group, key=str) for group in groups_by_variable.values()
        }
        return sorted(groups.values(), key=lambda group: (None in group, str(group[0])))

    def _create_group(self, members: list[Variable | None]) -> VariableGroup:
        variables = [variable for variable in members if variable]
        values = [variable.get_value() for variable in variables]
        # Subclasses come first, because `__subclasses__` has the order of their creation.
        content = self._create_pickler().dump_value(
            (self._subclasses, [*values, self._function])
            if None in members
            else ([], values)
        )
        return {
            "variables": [
                (variable.module_name, variable.steps) for variable in variables
            ],
            "digest": hashlib.sha256(content).digest(),
            "content": content,
        }

    def _list_imported_names(self) -> Iterator[str]:
        names = [
            name for name in self._modules.imported_sources if name in self._sources
        ]
        for index, name in enumerate(names):
            # In a cycle of imports, the one that has ended last has started first.
            imports = self._top_level_imports.get(name, ())
            yield from (
                later_name for later_name in names[:index:-1] if later_name in imports
            )
            yield name

    def _copy_definitions(self, max_bytes: int) -> dict[tuple[str, str], bytes]:
        """A worker that needs an omitted copy fails with the definition's name."""
        contents = {}
        for variable in sorted(
            self._examined_variables.intersection(self._dependent_definitions), key=str
        ):
            pickler = ValuePickler(
                self._modules.is_own, self._modules.is_script, copied_variable=variable
            )
            with contextlib.suppress(Exception):
                content = pickler.dump_value(variable.get_value())
                if len(content) < max_bytes:
                    contents[variable.module_name, str(variable.steps[0])] = content
                    max_bytes -= len(content)
        return contents

    def create_files(self) -> dict[str, bytes]:
        groups: list[VariableGroup] = [
            {
                "variables": [(variable.module_name, variable.steps)],
                "digest": None,
                "content": error,
            }
            for variable, error in sorted(self._errors.items(), key=str)
        ]
        groups += map(self._create_group, self._group_variables())
        # The digest of a large value suffices if the import creates an equal one.
        total_bytes = sum(len(group["content"]) for group in groups)
        for group in sorted(groups[:-1], key=lambda group: -len(group["content"])):
            if (
                total_bytes > MAX_ARCHIVE_BYTES
                and len(group["content"]) > MAX_ARCHIVE_BYTES // 20
            ):
                total_bytes -= len(group["content"])
                group["content"] = (
                    f"it differs from the import's, and exceeds the limit of {MAX_ARCHIVE_BYTES} bytes"
                )
        decimal_context = decimal.getcontext().copy()
        decimal_context.clear_flags()
        manifest: Manifest = {
            "scripts": {
                name: vars(self._modules.scripts[name]).get("__package__")
                for name in sorted(self._script_names)
            },
            "imported_names": list(dict.fromkeys(self._list_imported_names())),
            "unsent_names": sorted(
                self._modules.imported_sources.keys() - self._sources.keys()
            ),
            "file_names": dict(sorted(self._file_names.items())),
            "required_line_numbers": {
                name: line_numbers
                for name in sorted(self._sources)
                if (line_numbers := self._libraries.list_required_lines(name))
            },
            "definitions": self._copy_definitions(
                (
                    MAX_ARCHIVE_BYTES
                    - total_bytes
                    - sum(map(len, self._contents.values()))
                )
                // 2
            ),
            "environment": self._libraries.get_environment(),
            "settings": {
                key: self._create_pickler().dump_value(value)
                for key, value in self._libraries.get_settings().items()
            },
            "replaced_functions": sorted(
                (variable.module_name, str(variable.steps[0]))
                for variable in self._replaced_variables
            ),
            "decimal_context": decimal_context,
            "groups": groups,
        }
        return self._contents | {
            MANIFEST_NAME: self._create_pickler().dump_value(manifest)
        }


def _is_import_attribute(name: str) -> bool:
    return name.removeprefix("__").removesuffix("__") in (
        *(
            "name",
            "doc",
            "package",
            "loader",
            "spec",
            "path",
            "file",
            "cached",
            "builtins",
        ),
        *("annotations", "annotate", "conditional_annotations", "warningregistry"),
    ) and name.startswith("__")


def create_archive(function: object) -> bytes:
    """Returns a ZIP file that is equal in each run of an unchanged program."""
    with _REGISTRY_LOCK, contextlib.ExitStack() as registrations:
        modules = OwnModules()
        for name, script in modules.scripts.items():
            if (
                name != "__main__"
                and name not in cloudpickle.list_registry_pickle_by_value()
            ):
                cloudpickle.register_pickle_by_value(script)
                registrations.callback(cloudpickle.unregister_pickle_by_value, script)
        files = _ProgramCollector(modules, function).create_files()
    for file in importlib.resources.files("spotline._program").iterdir():
        if file.name.endswith(".py"):
            files[f"spotline_program/{file.name}"] = file.read_bytes()
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for path, content in sorted(files.items()):
            # A ZipInfo has a constant date.
            archive.writestr(zipfile.ZipInfo(path), content)
    return buffer.getvalue()
