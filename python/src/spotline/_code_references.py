"""What compiled code can refer to."""

import dis
import importlib.util
import itertools
import re
import types
from collections.abc import Iterator


def list_nested_code(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from list_nested_code(constant)


def list_read_names(code: types.CodeType) -> Iterator[str]:
    """Yields the globals and attributes, and the words of strings, which `format` can look up."""
    for instruction in dis.get_instructions(code):
        if instruction.opcode in dis.hasname and instruction.opname != "STORE_NAME":
            yield instruction.argval
    for text in list_texts(code):
        yield from re.findall(r"\w+", text)


def list_texts(code: types.CodeType) -> Iterator[str]:
    for constant in code.co_consts:
        items = constant if isinstance(constant, tuple | frozenset) else [constant]
        yield from (item for item in items if isinstance(item, str))


def list_global_names(code: types.CodeType) -> Iterator[str]:
    for nested_code in list_nested_code(code):
        for instruction in dis.get_instructions(nested_code):
            if instruction.opname in ("LOAD_GLOBAL", "LOAD_NAME", "IMPORT_NAME"):
                yield instruction.argval


def find_returned_global(code: types.CodeType) -> str | None:
    """Returns the name if each `return` statement has that global as its value."""
    instructions = list(dis.get_instructions(code))
    names = {
        previous.argval if previous.opname == "LOAD_GLOBAL" else None
        for previous, instruction in itertools.pairwise(instructions)
        if instruction.opname == "RETURN_VALUE"
    }
    return names.pop() if len(names) == 1 else None


def list_imported_names(code: types.CodeType, package: str | None) -> Iterator[str]:
    """Yields the module of each import statement, and each name after `from` as a submodule."""
    instructions = [
        instruction
        for instruction in dis.get_instructions(code)
        if instruction.opname != "EXTENDED_ARG"
    ]
    for level, names, statement in zip(
        instructions, instructions[1:], instructions[2:], strict=False
    ):
        if statement.opname == "IMPORT_NAME" and level.argval <= len(
            package.split(".") if package else []
        ):
            module_name = importlib.util.resolve_name(
                "." * level.argval + statement.argval, package
            )
            yield module_name
            yield from (f"{module_name}.{name}" for name in names.argval or ())
