"""Finds the functions and classes that a worker's import may not reproduce."""

import ast
import collections
import enum
import types
from collections.abc import Callable, Iterator
from typing import Any

from spotline._own_modules import get_library_name, get_module_name
from spotline._program.loading import is_library_object, list_bound_names
from spotline._program.variables import Variable, find_definition
from spotline._source_writes import convert_path

_Definition = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef
# Their objects, such as loggers and locks, affect no result.
_INERT_LIBRARIES = ("logging", "threading", "_thread")


def _has_node(tree: ast.AST, kinds: types.UnionType | type) -> bool:
    return any(isinstance(node, kinds) for node in ast.walk(tree))


def _reads_environment(node: ast.AST) -> bool:
    """Omits the bodies of functions, which an import does not run."""
    match node:
        case (
            ast.Name(id="environ" | "getenv") | ast.Attribute(attr="environ" | "getenv")
        ):
            return True
        case ast.FunctionDef() | ast.AsyncFunctionDef():
            return any(map(_reads_environment, [node.args, *node.decorator_list]))
    return any(map(_reads_environment, ast.iter_child_nodes(node)))


class ModuleDefinitions:
    """A definition is dependent if its statement can use the client's files or environment.

    No others are copied, because the state of a library's wrapper can differ in each run.
    A library's object, such as numba's with its random id, must also read the environment.
    """

    def __init__(
        self, tree: ast.Module, module: types.ModuleType, is_own: Callable[[str], bool]
    ) -> None:
        self._namespace = vars(module)
        self._is_own = is_own
        self._statements_by_name = collections.defaultdict(list)
        for statement in tree.body:
            for name in list_bound_names(statement):
                self._statements_by_name[name].append(statement)

    def list_dependent_variables(self) -> Iterator[Variable]:
        for name, statements in self._statements_by_name.items():
            variable = Variable(self._namespace["__name__"], (name,))
            value = self._namespace.get(name)
            if (
                find_definition(value) == variable
                and (
                    not is_library_object(value, self._is_own)
                    or any(map(_reads_environment, statements))
                )
                and any(
                    self._is_dependent(statement, value) for statement in statements
                )
            ):
                yield variable

    def _is_dependent(self, statement: ast.stmt, value: Any) -> bool:
        if not isinstance(statement, _Definition) or isinstance(value, enum.EnumType):
            return True
        if any(
            self._is_dependent_decorator(item, value)
            for item in statement.decorator_list
        ):
            return True
        if not isinstance(statement, ast.ClassDef):
            defaults = filter(
                None, statement.args.defaults + statement.args.kw_defaults
            )
            return any(_has_node(item, ast.Call | ast.Subscript) for item in defaults)
        return any(
            _has_node(item, ast.Call) for item in statement.bases + statement.keywords
        ) or any(
            self._is_dependent(child, getattr(value, "__dict__", {}).get(child.name))
            for child in statement.body
            if isinstance(child, _Definition)
        )

    def _is_dependent_decorator(self, decorator: ast.expr, value: Any) -> bool:
        module_name = self._get_root_module_name(
            decorator.func if isinstance(decorator, ast.Call) else decorator
        )
        if self._is_own(module_name):
            return True
        if type(value) is types.FunctionType and value.__globals__ is self._namespace:
            # The library has returned the function itself, and a worker can lack the library.
            return True
        return not all(
            self._is_constant(node, get_library_name(module_name))
            for node in ast.walk(decorator)
        )

    def _is_constant(self, node: ast.AST, library_name: str) -> bool:
        """Trusts the calls of the decorator's library, which create its options."""
        match node:
            case ast.Call(func=function):
                return get_library_name(self._get_root_module_name(function)) in (
                    library_name,
                    *_INERT_LIBRARIES,
                )
            case ast.Subscript(value=base):
                return (
                    isinstance(base, ast.Name)
                    and base.id in self._statements_by_name
                    and self._has_literal_value(base.id)
                )
            case ast.Attribute():
                return not self._is_own(self._get_root_module_name(node))
            case ast.Name(id=name):
                value = self._namespace.get(name)
                return (
                    callable(value)
                    or isinstance(value, types.ModuleType)
                    or get_module_name(value) in _INERT_LIBRARIES
                    or self._has_literal_value(name)
                )
        return True

    def _has_literal_value(self, name: str) -> bool:
        """Returns whether literals and arithmetic alone have computed the variable."""
        for statement in self._statements_by_name.get(name, ()):
            if not (
                isinstance(statement, ast.Assign | ast.AnnAssign) and statement.value
            ):
                return False
            # The order in a set's `repr` depends on the hash seed of the run.
            if _has_node(statement.value, ast.Name | ast.Set):
                return False
            # Another statement can have changed a container, or replaced a placeholder with one.
            value = self._namespace.get(name)
            if not isinstance(value, str | bytes | int | float | None) and (
                ast.unparse(statement.value) != repr(value)
            ):
                return False
        return True

    def _get_root_module_name(self, node: ast.expr) -> str:
        """Returns the module of the first name's value, or this module for another expression."""
        path = convert_path(node)
        if not path:
            return str(self._namespace["__name__"])
        return get_module_name(self._namespace.get(str(path[0])))
