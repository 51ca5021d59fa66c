"""The state of a class, module or function that is no ordinary attribute."""

import abc
import collections
import contextlib
import enum
import types
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

REGISTRY_STEP = "<registry>"
NAMES_STEP = "<names>"
CONTENT_STEP = "<content>"
_BASES_STEP = "<bases>"
_MEMBERS_STEP = "<members>"
_VIRTUAL_SUBCLASSES_STEP = "<virtual subclasses>"
CLASS_STEPS = (_BASES_STEP, _MEMBERS_STEP, _VIRTUAL_SUBCLASSES_STEP)
CONTAINER_TYPES = (dict, list, set, collections.defaultdict, collections.OrderedDict)


class Accessor(NamedTuple):
    get_value: Callable[[Any], Any]
    set_value: Callable[[Any, Any], None]


def is_internal_name(name: str) -> bool:
    """Returns whether the interpreter, abc or enum owns the attribute `name`."""
    return name == "_abc_impl" or name[:1] == name[-1:] == "_"


def register_implementations(function: Any, registry: dict[type, Any]) -> None:
    for argument_type, implementation in registry.items():
        function.register(argument_type, implementation)


def get_member_data(member: Any) -> Any:
    """A custom `__new__` can give a member of a mixed-in type another value than its data."""
    data_type = member._member_type_
    return (
        data_type.__getnewargs__(member)[0]
        if data_type in (int, float, str, bytes)
        else member.value
    )


def update_member(member: Any, attributes: dict[str, Any]) -> None:
    # This map omits the values that have no hash.
    members_by_value = type(member)._value2member_map_
    with contextlib.suppress(TypeError):
        if members_by_value.get(member._value_) is member:
            del members_by_value[member._value_]
    vars(member).update(attributes)
    with contextlib.suppress(TypeError):
        members_by_value[member._value_] = member


def _list_members(enumeration: Any) -> dict[str, tuple[Any, dict[str, Any]]]:
    """Returns what no assignment can change, and the attributes, of each member or alias."""
    return {
        name: (
            (member._name_, member._member_type_ is object or get_member_data(member)),
            {
                key: value
                for key, value in vars(member).items()
                if key == "_value_" or not is_internal_name(key)
            },
        )
        for name, member in enumeration.__members__.items()
    }


def _update_members(
    enumeration: Any, members: dict[str, tuple[Any, dict[str, Any]]]
) -> None:
    actual, expected = (
        [(name, constants) for name, (constants, _) in items.items()]
        for items in (_list_members(enumeration), members)
    )
    if actual != expected:
        raise ValueError(f"its members are {actual}, expected {expected}")
    for name, (_, attributes) in members.items():
        update_member(enumeration[name], attributes)


def _list_names(owner: object) -> list[str]:
    return sorted(name for name in vars(owner) if not is_internal_name(name))


def _delete_other_names(owner: object, names: list[str]) -> None:
    for name in set(_list_names(owner)).difference(names):
        # A module that the worker has imported stays an attribute of its package.
        if type(vars(owner)[name]) is not types.ModuleType:
            delattr(owner, name)


def _set_bases(owner: type, bases: tuple[type, ...]) -> None:
    if owner.__bases__ != bases:
        owner.__bases__ = bases


def _list_virtual_subclasses(owner: type) -> set[type]:
    references = vars(abc)["_get_dump"](owner)[0]
    return {reference() for reference in references} - {None}


def _register_virtual_subclasses(owner: abc.ABCMeta, subclasses: set[type]) -> None:
    for subclass in subclasses:
        abc.ABCMeta.register(owner, subclass)


def _replace_content(container: Any, content: Any) -> None:
    """A library's other modules can refer to `container`."""
    container.clear()
    (container.extend if isinstance(container, list) else container.update)(content)


ACCESSORS: dict[str, Accessor] = {
    CONTENT_STEP: Accessor(lambda owner: owner.copy(), _replace_content),
    REGISTRY_STEP: Accessor(
        lambda owner: dict(owner.registry), register_implementations
    ),
    NAMES_STEP: Accessor(_list_names, _delete_other_names),
    _BASES_STEP: Accessor(lambda owner: owner.__bases__, _set_bases),
    _MEMBERS_STEP: Accessor(_list_members, _update_members),
    _VIRTUAL_SUBCLASSES_STEP: Accessor(
        _list_virtual_subclasses, _register_virtual_subclasses
    ),
}


def list_class_steps(owner: type) -> Iterator[str]:
    yield from (NAMES_STEP, _BASES_STEP)
    if isinstance(owner, enum.EnumType):
        yield _MEMBERS_STEP
    if isinstance(owner, abc.ABCMeta):
        yield _VIRTUAL_SUBCLASSES_STEP
