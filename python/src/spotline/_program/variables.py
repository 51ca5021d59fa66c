"""The state of a module that a program can change after the import."""

import dataclasses
import enum
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from .structure import ACCESSORS, REGISTRY_STEP, is_internal_name, list_class_steps


@dataclasses.dataclass(frozen=True)
class Variable:
    """A path from a module. A step is an attribute's name, a cell's index or a key of `ACCESSORS`."""

    module_name: str
    steps: tuple[str | int, ...]

    def __str__(self) -> str:
        return ".".join([self.module_name, *map(str, self.steps)])

    def create_child(self, step: str | int) -> "Variable":
        return Variable(self.module_name, (*self.steps, step))

    def get_value(self) -> Any:
        value: Any = sys.modules[self.module_name]
        for step in self.steps:
            if isinstance(step, int):
                value = value.__closure__[step].cell_contents
            elif step in ACCESSORS:
                value = ACCESSORS[step].get_value(value)
            elif isinstance(value, type | types.ModuleType):
                value = vars(value)[step]
            else:
                value = getattr(value, step)
        return value

    def set_value(self, value: Any) -> None:
        owner = Variable(self.module_name, self.steps[:-1]).get_value()
        step = self.steps[-1]
        if isinstance(step, int):
            owner.__closure__[step].cell_contents = value
        elif step in ACCESSORS:
            ACCESSORS[step].set_value(owner, value)
        else:
            setattr(owner, step, value)


def is_single_dispatch(value: object) -> bool:
    return (
        type(value) is types.FunctionType
        and "dispatch" in vars(value)
        and (value.__globals__.get("__name__") == "functools")
    )


def find_definition(value: Any) -> Variable | None:
    """Returns the variable that a `def` or `class` statement has bound to `value`.

    A base from a factory counts too, since a copy would not be the base of the imported classes.
    """
    variable = _find_named_definition(value)
    if variable or not (isinstance(value, type) and type.__subclasses__(value)):
        return variable
    namespace = getattr(sys.modules.get(value.__module__), "__dict__", {})
    names = [name for name, item in list(namespace.items()) if item is value]
    return Variable(value.__module__, (names[0],)) if names else None


def _find_named_definition(value: Any) -> Variable | None:
    try:
        variable = Variable(value.__module__, tuple(value.__qualname__.split(".")))
        return variable if callable(value) and variable.get_value() is value else None
    except Exception:  # noqa: BLE001
        # An object's `__getattr__` can raise any exception.
        return None


def list_variables(
    variable: Variable, is_own: Callable[[str], bool]
) -> Iterator[Variable]:
    """Yields `variable`, and the attributes of the function or class that it defines."""
    value = variable.get_value()
    yield variable
    if find_definition(value) != variable:
        return
    if isinstance(value, type):
        yield from map(variable.create_child, list_class_steps(value))
        for name, attribute in list(vars(value).items()):
            if type(attribute) in (types.FunctionType, staticmethod) or not (
                is_internal_name(name)
                or (isinstance(value, enum.EnumType) and name in value.__members__)
            ):
                yield from list_variables(variable.create_child(name), is_own)
        return
    # The state of a library's decorator, such as a cache, is not sent.
    while not (
        type(value) is types.FunctionType
        and is_own(value.__globals__.get("__name__", ""))
    ):
        if is_single_dispatch(value):
            yield variable.create_child(REGISTRY_STEP)
        if is_own(type(value).__module__):
            # A decorator that is a class of the program keeps its state in the instance.
            yield from map(variable.create_child, getattr(value, "__dict__", ()))
        if not hasattr(value, "__wrapped__"):
            return
        variable, value = variable.create_child("__wrapped__"), value.__wrapped__
    yield from map(
        variable.create_child,
        ("__code__", "__defaults__", "__kwdefaults__", *vars(value)),
    )
    yield from map(variable.create_child, range(len(value.__closure__ or ())))


class UnavailableValueError(BaseException):
    """Is no `Exception`, so that a function's handler does not replace it with a default."""


class UnavailableValue:
    """Replaces a value that a worker cannot reproduce. Any use fails the batch."""

    def __init__(self, variable: Variable, cause: str) -> None:
        message = (
            f"the worker lacks the program's value of {variable}: {cause}; create the value in"
            " the constructor of a class, and provide files in side_files"
        )
        object.__setattr__(self, "message", message)


def _refuse_use(value: UnavailableValue, *_: object, **__: object) -> NoReturn:
    raise UnavailableValueError(object.__getattribute__(value, "message"))


# Python looks up operators in the class. The others raise TypeError.
for _name in (
    *(
        "getattribute",
        "setattr",
        "call",
        "bool",
        "eq",
        "ne",
        "lt",
        "gt",
        "hash",
        "repr",
    ),
    *(
        "iter",
        "next",
        "len",
        "getitem",
        "setitem",
        "contains",
        "enter",
        "exit",
        "fspath",
    ),
):
    setattr(UnavailableValue, f"__{_name}__", _refuse_use)
