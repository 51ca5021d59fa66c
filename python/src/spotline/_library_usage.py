"""Selects the program's changes to libraries that a function can observe.

An unused change is omitted, since it can be secret or different in each run.
"""

import contextlib
import inspect
import os
import sys
import types
from collections.abc import Callable, Container, Iterable
from pathlib import Path
from typing import Any

from spotline._library_changes import LibraryChanges
from spotline._own_modules import (
    OwnModules,
    get_library_name,
    get_module_name,
    get_namespace,
)
from spotline._program.settings import SETTINGS
from spotline._program.variables import Variable

# A worker can lack the client's locale, so it is sent only for code with one of these names.
_LOCALE_NAMES = {
    *("locale", "atof", "atoi", "strcoll", "strxfrm"),
    *("strftime", "strptime", "calendar"),
}
# A batch's methods return objects of these libraries.
_LIBRARIES_BY_METHOD = {"to_pandas": "pandas", "to_numpy": "numpy"}


class LibraryUsage:
    def __init__(self, modules: OwnModules) -> None:
        self._modules = modules
        self._changes = LibraryChanges(modules)
        self._library_names = {"builtins", "pyarrow"}
        # The names that a function reads, as opposed to a module's or a class's statements.
        self._function_names: set[str] = set()

    def add_reference(self, value: object) -> None:
        self._library_names.add(get_library_name(get_module_name(value)))

    def add_import(self, code: types.CodeType, module_name: str) -> None:
        """A module's own import counts only if a function reads its variable."""
        if code.co_flags & inspect.CO_OPTIMIZED:
            self._library_names.add(get_library_name(module_name))

    def add_names(self, code: types.CodeType, names: set[str]) -> None:
        if code.co_flags & inspect.CO_OPTIMIZED:
            self._function_names |= names
            self._library_names.update(
                _LIBRARIES_BY_METHOD[name]
                for name in _LIBRARIES_BY_METHOD.keys() & names
            )

    def get_changed_variables(self) -> Container[Variable]:
        return self._changes.variables

    def select_variables(
        self, excluded_variables: set[Variable], is_sent: Callable[[Variable], bool]
    ) -> dict[Variable, bool]:
        """Returns a part of `LibraryChanges.variables`. `is_sent` selects among the program's."""
        variables = self._changes.variables.keys() - excluded_variables
        if not variables:
            return {}
        library_names = _list_dependencies(
            name for name in self._library_names if not self._modules.is_own(name)
        )
        return {
            variable: self._changes.variables[variable]
            for variable in sorted(variables, key=str)
            if get_library_name(variable.module_name) in library_names
            or is_sent(variable)
        }

    def get_settings(self) -> dict[tuple[str, str], object]:
        return {
            key: SETTINGS[key].get_value(sys.modules[key[0]])
            for key in sorted(self._changes.setting_keys)
            if key[0] != "locale" or self._function_names & _LOCALE_NAMES
        }

    def list_required_lines(self, module_name: str) -> list[int]:
        """Returns those that set a state of a used library which cannot be sent."""
        calls = self._changes.opaque_calls.get(module_name)
        if not calls:
            return []
        # A function can use the library under another name than the call does.
        library_names = self._library_names | {
            get_library_name(get_module_name(value))
            for name in (module_name, *self._modules.scripts)
            for variable_name, value in list(get_namespace(sys.modules[name]).items())
            if variable_name in self._function_names
        }
        return [
            line_number
            for call, library_name in calls
            if call.path[0] in self._function_names or library_name in library_names
            for line_number in call.line_numbers
        ]

    def get_environment(self) -> dict[str, str]:
        """Omits search paths and inherited values, which describe the client's machine."""
        if not self._function_names & {"environ", "getenv"}:
            return {}
        initial_entries = []
        # Only Linux has this file.
        with contextlib.suppress(OSError):
            initial_entries = Path("/proc/self/environ").read_bytes().split(b"\0")
        changed_names = {
            name
            for name, value in os.environ.items()
            if os.fsencode(f"{name}={value}") not in initial_entries
        }
        # All values seem changed without that file, or after setproctitle has overwritten it.
        has_initial_values = len(changed_names) < len(os.environ)
        if not (self._changes.has_computed_environment_name and has_initial_values):
            changed_names &= self._changes.environment_names
        return {
            name: os.environ[name]
            for name in sorted(changed_names & self._function_names)
            if not name.endswith("PATH")
        }


def _list_dependencies(library_names: Iterable[str]) -> set[str]:
    """Adds the libraries that these have imported, except those of the standard library."""
    modules_by_library: dict[str, list[Any]] = {}
    for module_name, module in sys.modules.copy().items():
        modules_by_library.setdefault(get_library_name(module_name), []).append(module)
    found_names = set(library_names)
    pending_names = list(found_names - sys.stdlib_module_names)
    while pending_names:
        for module in modules_by_library.get(pending_names.pop(), ()):
            for value in list(get_namespace(module).values()):
                name = get_library_name(get_module_name(value))
                if name not in found_names and name not in sys.stdlib_module_names:
                    found_names.add(name)
                    pending_names.append(name)
    return found_names
