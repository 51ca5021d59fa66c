"""Pickles that are equal for equal values, in every process.

A definition of a sent module is a reference. A script's functions and classes are values.
"""

import contextlib
import dataclasses
import enum
import functools
import importlib
import io
import os
import pickle
import random
import re
import sys
import threading
import types
from collections.abc import Callable, Container
from typing import Any, TypeVar

import cloudpickle

from .structure import get_member_data, register_implementations, update_member
from .variables import Variable, find_definition, is_single_dispatch

_FULL_REDUCTION_LENGTH = 6
_SCALAR_TYPES = frozenset({types.NoneType, bool, int, float})
_ATOMIC_TYPES = _SCALAR_TYPES | {str, bytes}
_MAX_SORT_KEY_LENGTH = 100
# pydantic's schemas refer to a class as `NAME:ADDRESS`.
_CLASS_ADDRESS = re.compile(r"(?<=[\w\]]:)[1-9][0-9]{6,15}(?![0-9])")
_LOCK_FACTORIES: dict[type, Any] = {
    type(create()): create for create in (threading.Lock, threading.RLock)
}
# A copy of a global generator would miss the seed of a batch, and `is` compares the markers.
_LIBRARY_SINGLETONS = (
    (random.__name__, "_inst"),
    ("numpy.random.mtrand", "_rand"),
    (dataclasses.__name__, "MISSING"),
    (dataclasses.__name__, "_HAS_DEFAULT_FACTORY"),
)

# On a worker, the compiled functions of libraries before the program's replacements.
ORIGINAL_FUNCTIONS: dict[Variable, object] = {}


class _Call:
    """Is loaded as the result of a call, which runs once for all references to this object."""

    def __init__(self, function: Any, *arguments: object) -> None:
        self._reduction = (function, arguments)

    def __reduce__(self) -> Any:
        return self._reduction


def _get_attribute(module_name: str, qualified_name: str) -> Any:
    return functools.reduce(
        getattr, qualified_name.split("."), importlib.import_module(module_name)
    )


def _get_original_function(module_name: str, name: str) -> object:
    return ORIGINAL_FUNCTIONS[Variable(module_name, (name,))]


def _create_cell() -> types.CellType:
    return types.CellType()


def _create_class(
    hooks: list[tuple[type, str]], create: Callable[..., type], *arguments: object
) -> type:
    """The program's `hooks` have run in the client, and their effects are among the sent values."""
    with contextlib.ExitStack() as restorations:
        for owner, name in hooks:
            if name in vars(owner):
                restorations.callback(setattr, owner, name, vars(owner)[name])
                delattr(owner, name)
        return create(*arguments)


def _fill_definition(value: Any, arguments: tuple[Any, ...]) -> None:
    set_state, state, member_attributes, module, name = arguments
    set_state(value, state)
    for member_name, attributes in member_attributes.items():
        update_member(value[member_name], attributes)
    if module:
        # multiprocessing passes a function or a class by its name.
        setattr(module, name, value)


def _fill_wrapper(wrapper: Any, state: tuple[dict[str, Any], dict[type, Any]]) -> None:
    attributes, registry = state
    vars(wrapper).update(attributes)
    register_implementations(wrapper, registry)


def _create_cached_function(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


# This module has another name on a worker, so a pickle has the indexes of these.
_HELPERS = (
    _get_attribute,
    _create_cell,
    _create_class,
    _fill_definition,
    _fill_wrapper,
    _create_cached_function,
    _get_original_function,
)


class _SortKeyPickler(pickle.Pickler):
    """Lists the first scalars that an object consists of."""

    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        self.parts: list[str] = []

    def persistent_id(self, value: Any) -> str | None:
        if len(self.parts) >= _MAX_SORT_KEY_LENGTH:
            return ""
        if type(value) in _ATOMIC_TYPES:
            self.parts.append(repr(value))
        elif isinstance(value, set | frozenset):
            # The other elements can refer to the set that is being sorted.
            self.parts += sorted(
                repr(item)
                for item in value
                if type(item) in _ATOMIC_TYPES or type(item) is tuple
            )
        elif isinstance(value, type | types.FunctionType | types.ModuleType):
            self.parts.append(value.__name__)
        else:
            return None
        return ""


def _create_sort_key(element: object) -> list[str]:
    if type(element) in _ATOMIC_TYPES:
        return [repr(element)]
    pickler = _SortKeyPickler()
    # The element's own pickle reports an error.
    with contextlib.suppress(Exception):
        pickler.dump(element)
    return pickler.parts


def _sort_elements(elements: set[Any] | frozenset[Any]) -> list[Any]:
    """The order of a set depends on the process's hash seed and addresses."""
    is_ordered = set(map(type, elements)) in ({str}, {bytes}, {int})
    return sorted(elements) if is_ordered else sorted(elements, key=_create_sort_key)


class ValueUnpickler(pickle.Unpickler):
    def persistent_load(self, substitute: Any) -> Any:
        return _HELPERS[substitute] if type(substitute) is int else substitute


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickles one value, and records what it refers to.

    `is_own` tells whether a module is the program's, and `is_script` whether a worker cannot
    import it. The caller registers the latter with cloudpickle. The function or class in
    `copied_variable` is a value too, with the definitions inside it. `library_variables` are
    those that the program assigns.
    """

    def __init__(
        self,
        is_own: Callable[[str], bool],
        is_script: Callable[[str], bool],
        *,
        accepts_locks: bool = True,
        copied_variable: Variable | None = None,
        library_variables: Container[Variable] = (),
    ) -> None:
        self._buffer = io.BytesIO()
        super().__init__(self._buffer)
        self._is_own = is_own
        self._is_script = is_script
        self._accepts_locks = accepts_locks
        self._copied_variable = copied_variable
        self._library_variables = library_variables
        # The keys of `ORIGINAL_FUNCTIONS` that the pickle needs.
        self.replaced_variables: set[Variable] = set()
        self._class_numbers_by_id: dict[int, int] = {}
        self._substitutes: dict[int, Any] = {
            id(vars(sys.modules[module_name]).get(name)): _Call(
                _get_attribute, module_name, name
            )
            for module_name, name in _LIBRARY_SINGLETONS
            if module_name in sys.modules
        } | {id(helper): index for index, helper in enumerate(_HELPERS)}
        self._empty_cells: dict[int, _Call] = {}
        # These stay alive, so that their ids stay unique.
        self._sets: list[object] = []
        self.texts: dict[str, str] = {}
        self._byte_strings: dict[bytes, bytes] = {}
        # By id, the objects whose identity two pickles would separate.
        self.copied_objects: dict[int, object] = {}
        # The modules and definitions that are references, and the functions and classes that are not.
        self.references: list[Any] = []
        self.copied_definitions: list[Any] = []

    def dump_value(self, value: object) -> bytes:
        self.dump(value)
        for reference in self.references:
            self.copied_objects.pop(id(reference), None)
        return self._buffer.getvalue()

    def persistent_id(self, value: Any) -> Any:
        """Returns what is pickled instead of `value`. Only this hook sees strings and sets."""
        value_type: Any = type(value)
        if value_type in _SCALAR_TYPES or value_type is tuple:
            return None
        # Whether equal strings are one object depends on whether bytecode was cached.
        if value_type is str:
            if ":" in value:
                value = _CLASS_ADDRESS.sub(self._replace_address, value)
            return self.texts.setdefault(value, value)
        if value_type is bytes:
            return self._byte_strings.setdefault(value, value)
        if id(value) in self._substitutes:
            return self._substitutes[id(value)]
        # A library's type with its own hash is immutable, such as the dtype that arrays share.
        if value_type.__hash__ in (None, object.__hash__) or self._is_own(
            value_type.__module__
        ):
            self.copied_objects[id(value)] = value
        if value_type in (set, frozenset):
            self._sets.append(value)
            return self._substitutes.setdefault(
                id(value), _Call(value_type, _sort_elements(value))
            )
        return None

    def _replace_address(self, match: re.Match[str]) -> str:
        address = int(match[0])
        if address not in self._class_ids:
            return match[0]
        numbers = self._class_numbers_by_id
        return str(numbers.setdefault(address, len(numbers)))

    @functools.cached_property
    def _class_ids(self) -> set[int]:
        class_ids = set()
        classes: list[type] = [object]
        while classes:
            if id(base := classes.pop()) not in class_ids:
                class_ids.add(id(base))
                classes += type.__subclasses__(base)
        return class_ids

    def reducer_override(self, value: Any) -> Any:
        if type(value) is types.CodeType:
            # The directory of a notebook's cell differs in each run.
            code = value.replace(co_filename=os.path.basename(value.co_filename))
            return self.dispatch_table[types.CodeType](code)
        if type(value) is TypeVar:
            return self._reduce_type_variable(value)
        if type(value) in _LOCK_FACTORIES and self._accepts_locks:
            return _LOCK_FACTORIES[type(value)], ()
        if type(value) is threading.local:
            return threading.local, (), dict(vars(value))
        if (
            isinstance(value, types.ModuleType)
            and sys.modules.get(value.__name__) is value
        ):
            self.references.append(value)
            return importlib.import_module, (value.__name__,)
        if isinstance(value, set | frozenset) and type(value).__reduce__ in (
            set.__reduce__,
            frozenset.__reduce__,
        ):
            create, _, state = value.__reduce__()  # type: ignore[str-unpack]
            return create, (_sort_elements(value),), state
        if (
            isinstance(value, enum.Enum)
            and find_definition(type(value))
            and not self._is_script(type(value).__module__)
        ):
            self.references.append(value)
        if not callable(value):
            return NotImplemented
        if definition := self._find_importable_definition(value):
            self.references.append(value)
            return _get_attribute, (
                definition.module_name,
                ".".join(map(str, definition.steps)),
            )
        reduction = self._reduce_callable(value)
        if reduction is NotImplemented and (
            variable := self._find_replaced_variable(value)
        ):
            self.references.append(value)
            self.replaced_variables.add(variable)
            return _get_original_function, (variable.module_name, *variable.steps)
        is_copied = (
            reduction is not NotImplemented and len(reduction) == _FULL_REDUCTION_LENGTH
        )
        if not is_copied and (
            isinstance(value, type | types.FunctionType) or find_definition(value)
        ):
            self.references.append(value)
        return reduction

    def _reduce_type_variable(self, value: Any) -> Any:
        """cloudpickle's id of a type variable is random."""
        create, arguments = self.dispatch_table[TypeVar](value)
        return create, arguments if create is getattr else (*arguments[:-1], None)

    def _find_importable_definition(self, value: Any) -> Variable | None:
        """Returns the variable in which the import of a sent module defines `value`."""
        definition = find_definition(value)
        if (
            not definition
            or not self._is_own(definition.module_name)
            or self._is_copied(value)
        ):
            return None
        # A script's decorator can have replaced the definition.
        code_module_name = getattr(value, "__globals__", {}).get(
            "__name__", definition.module_name
        )
        is_script = self._is_script(definition.module_name) or self._is_script(
            code_module_name
        )
        return None if is_script else definition

    def _find_replaced_variable(self, value: Any) -> Variable | None:
        """Returns the variable by which pickle would name `value`, if the program has replaced it."""
        variable = Variable(
            str(getattr(value, "__module__", "")),
            (str(getattr(value, "__qualname__", "")),),
        )
        is_replaced = (
            variable in self._library_variables
            and variable.get_value() is not value
            and not isinstance(value, type | types.FunctionType)
            and isinstance(value.__reduce_ex__(self.proto), str)
        )
        return variable if is_replaced else None

    def _is_copied(self, value: Any) -> bool:
        definition = find_definition(value) if self._copied_variable else None
        return definition is not None and self._copied_variable == Variable(
            definition.module_name, definition.steps[:1]
        )

    def _reduce_callable(self, value: Any) -> Any:
        reduction: Any
        is_cached = isinstance(value, functools._lru_cache_wrapper)
        if is_cached or is_single_dispatch(value):
            if find_definition(value) and not self._is_own(value.__module__):
                return NotImplemented
            reduction = (
                (_create_cached_function, (value.__wrapped__, value.cache_parameters()))
                if is_cached
                else (functools.singledispatch, (value.__wrapped__,))
            )
            attributes = {
                name: item
                for name, item in vars(value).items()
                if not callable(item) and name != "registry"
            }
            state = attributes, {} if is_cached else dict(value.registry)
            return self._complete_reduction(
                value, reduction[0], reduction[1], state, _fill_wrapper
            )
        if type(value) is types.FunctionType and (
            self._is_own(value.__globals__.get("__name__", ""))
            or self._is_copied(value)
        ):
            reduction = self._dynamic_function_reduce(value)
        elif isinstance(value, type) and self._is_copied(value):
            reduction = cloudpickle.cloudpickle._dynamic_class_reduce(value)
        else:
            reduction = super().reducer_override(value)
        if reduction is NotImplemented or len(reduction) < _FULL_REDUCTION_LENGTH:
            return reduction
        create, arguments, state, _, _, set_state = reduction
        self.copied_definitions.append(value)
        if isinstance(value, type):
            create, arguments = (
                _create_class,
                self._adapt_class(value, create, arguments, state[0]),
            )
        else:
            arguments = self._adapt_function(value, arguments, state[1])
        return self._complete_reduction(value, create, arguments, state, set_state)

    def _complete_reduction(
        self, value: Any, create: Any, arguments: Any, state: Any, set_state: Any
    ) -> Any:
        members: Any = value.__members__ if isinstance(value, enum.EnumType) else {}
        member_attributes = {name: vars(member) for name, member in members.items()}
        definition = find_definition(value)
        is_global = (
            definition
            and len(definition.steps) == 1
            and self._is_script(definition.module_name)
        )
        module = _Call(importlib.import_module, value.__module__) if is_global else None
        full_state = (
            set_state,
            state,
            member_attributes,
            module,
            getattr(value, "__qualname__", ""),
        )
        return create, arguments, full_state, None, None, _fill_definition

    def _adapt_function(
        self, function: types.FunctionType, arguments: Any, slots: dict[str, Any]
    ) -> Any:
        code, namespace, name, defaults, closure = arguments
        module_name = function.__globals__.get("__name__", "")
        if self._is_own(module_name) and function.__globals__ is vars(
            sys.modules[module_name]
        ):
            # cloudpickle would give the function a dictionary apart from its module's.
            namespace = _Call(_get_attribute, module_name, "__dict__")
            if not self._is_script(module_name):
                slots.update(__globals__={}, _cloudpickle_submodules=[])
        if closure:
            # cloudpickle would give each function its own cell for a shared variable.
            closure = tuple(
                self._empty_cells.setdefault(id(cell), _Call(_create_cell))
                for cell in function.__closure__ or ()
            )
        return code, namespace, name, defaults, closure

    def _adapt_class(
        self, value: type, create: Any, arguments: Any, attributes: dict[str, Any]
    ) -> Any:
        # cloudpickle's id of a class is random.
        arguments = [*arguments[:-2], None, arguments[-1]]
        # pickle caches this list when it first meets an instance.
        attributes.pop("__slotnames__", None)
        if isinstance(value, enum.EnumType):
            # cloudpickle omits aliases.
            members: dict[str, enum.Enum] = dict(value.__members__)
            arguments[3] = {
                name: get_member_data(member) for name, member in members.items()
            }
            for name in members:
                attributes.pop(name, None)
        metaclass: type = type(value)
        candidates = [(base, "__init_subclass__") for base in value.__mro__[1:]] + [
            (base, name)
            for base in metaclass.__mro__
            for name in ("__new__", "__init__")
        ]
        hooks = [
            (base, name)
            for base, name in candidates
            if name in vars(base) and self._is_own(base.__module__)
        ]
        return hooks, create, *arguments
