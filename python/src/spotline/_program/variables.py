"""The state of a module that a program can change after the import."""

import dataclasses
import enum
import functools
import sys
import types
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NoReturn

from .structure import ACCESSORS, REGISTRY_STEP, is_internal_name, list_class_steps

# An attribute's name, a key of `ACCESSORS`, a cell's index, or a mapping's key in a tuple.
Step = str | int | tuple[str]
# Calls a function without arguments.
CALL_STEP = "<call>"


def apply_step(owner: Any, step: Step) -> Any:
    if isinstance(step, int):
        return owner.__closure__[step].cell_contents
    if isinstance(step, tuple):
        # A defaultdict would add the key.
        if not isinstance(owner, Mapping) or step[0] not in owner:
            raise KeyError(*step)
        return owner[step[0]]
    if step == CALL_STEP:
        return owner()
    if step in ACCESSORS:
        return ACCESSORS[step].get_value(owner)
    if isinstance(owner, type | types.ModuleType):
        return vars(owner)[step]
    return getattr(owner, step)


@dataclasses.dataclass(frozen=True)
class Variable:
    """A path from a module."""

    module_name: str
    steps: tuple[Step, ...]

    def __str__(self) -> str:
        return self.module_name + "".join(
            str(list(step)) if isinstance(step, tuple) else f".{step}"
            for step in self.steps
        )

    def create_child(self, step: Step) -> "Variable":
        return Variable(self.module_name, (*self.steps, step))

    def get_value(self) -> Any:
        return functools.reduce(apply_step, self.steps, sys.modules[self.module_name])

    def set_value(self, value: Any) -> None:
        owner = Variable(self.module_name, self.steps[:-1]).get_value()
        step = self.steps[-1]
        if isinstance(step, int):
            owner.__closure__[step].cell_contents = value
        elif isinstance(step, tuple):
            owner[step[0]] = value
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
