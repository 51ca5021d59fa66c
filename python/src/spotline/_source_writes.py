"""The assignments and calls in source code that can change an existing object."""

import ast
import dataclasses
import functools
import warnings
from collections.abc import Iterator

from spotline._program.structure import CONTENT_STEP
from spotline._program.variables import CALL_STEP, Step

# A name, and the steps from its value.
Path = tuple[Step, ...]

_MUTATING_METHOD_NAMES = {
    *("add", "append", "clear", "discard", "extend", "insert"),
    *("pop", "remove", "reverse", "setdefault", "sort", "update"),
}


@dataclasses.dataclass(frozen=True)
class Call:
    path: Path
    # Those of its statement.
    line_numbers: range
    # It has arguments, and its result is unused.
    is_procedure: bool
    # Its statement writes to an object that has no path, as in `get_table("a")["k"] = 1`.
    has_unknown_target: bool


@dataclasses.dataclass
class SourceWrites:
    # Each target, and the names in its statement.
    targets: list[tuple[Path, set[str]]] = dataclasses.field(default_factory=list)
    calls: list[Call] = dataclasses.field(default_factory=list)
    # The containers that get an item whose key is no constant.
    computed_key_paths: list[Path] = dataclasses.field(default_factory=list)
    # The lines of each top-level `with`, `for` or `if` statement.
    blocks: list[range] = dataclasses.field(default_factory=list)
    # The dotted name that an import statement of any scope binds to each name.
    imports: dict[str, str] = dataclasses.field(default_factory=dict)

    def extend_to_block(self, call: Call) -> Call:
        """Returns `call` with the lines of its block, whose failure can prevent it."""
        for block in self.blocks:
            if call.line_numbers[0] in block:
                return dataclasses.replace(call, line_numbers=block)
        return call


def _get_line_numbers(statement: ast.stmt) -> range:
    return range(statement.lineno, (statement.end_lineno or statement.lineno) + 1)


def convert_path(node: ast.expr) -> Path:
    """Returns an empty path unless `node` starts with a name. A computed key ends it."""
    match node:
        case ast.Name(id=name):
            return (name,)
        case ast.Attribute(value=base, attr=name):
            return _extend_path(convert_path(base), name)
        case ast.Subscript(value=base, slice=ast.Constant(value=str(key))):
            return _extend_path(convert_path(base), (key,))
        case ast.Call(func=base, args=[], keywords=[]):
            return _extend_path(convert_path(base), CALL_STEP)
        case ast.Subscript(value=base):
            return _extend_path(convert_path(base), CONTENT_STEP)
    return ()


def _extend_path(path: Path, step: Step) -> Path:
    return (*path, step) if path and path[-1] != CONTENT_STEP else path


def _list_targets(node: ast.AST, global_names: set[str]) -> Iterator[Path]:
    match node:
        case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store()):
            yield convert_path(node)
        case ast.Subscript(ctx=ast.Del(), value=base):
            yield _extend_path(convert_path(base), CONTENT_STEP)
        case ast.Name(ctx=ast.Store(), id=name) if name in global_names:
            yield (name,)
        case ast.Call(
            func=ast.Name(id="setattr"), args=[base, ast.Constant(value=str(name)), _]
        ):
            yield _extend_path(convert_path(base), name)
        case ast.Call(func=ast.Attribute(value=base, attr=name)) if (
            name in _MUTATING_METHOD_NAMES
        ):
            path = convert_path(base)
            yield _extend_path(path, CONTENT_STEP)
            # A mapping such as `os.environ` is not sent as a whole.
            for key in _list_key_nodes(name, node):
                if isinstance(key, ast.Constant):
                    yield _extend_path(path, (str(key.value),))


def _find_computed_key_container(node: ast.AST) -> ast.expr | None:
    match node:
        case ast.Subscript(ctx=ast.Store(), value=base, slice=key):
            return None if isinstance(key, ast.Constant) else base
        case ast.Call(
            func=ast.Attribute(value=base, attr="update" | "setdefault" as name)
        ):
            keys = _list_key_nodes(name, node)
            return None if all(isinstance(key, ast.Constant) for key in keys) else base
        case ast.AugAssign(op=ast.BitOr(), target=base):
            return base
    return None


def _list_key_nodes(method_name: str, call: ast.Call) -> Iterator[ast.expr | None]:
    """Yields None for a mapping whose keys are not in the source."""
    match method_name, call.args:
        case "update", [ast.Dict() as items]:
            yield from items.keys
        case "update", [_]:
            yield None
        case "setdefault", [key, _]:
            yield key
    for keyword in call.keywords:
        yield ast.Constant(keyword.arg) if keyword.arg else None


@functools.lru_cache(maxsize=4096)
def find_writes(source: str | bytes) -> SourceWrites:
    writes = SourceWrites()
    try:
        with warnings.catch_warnings(action="ignore"):
            nodes = list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        # A notebook keeps its invalid cells.
        return writes
    global_names = {
        name for node in nodes if isinstance(node, ast.Global) for name in node.names
    }
    for node in nodes:
        match node:
            case ast.Module(body=statements):
                writes.blocks = [
                    _get_line_numbers(statement)
                    for statement in statements
                    if isinstance(statement, ast.With | ast.For | ast.If)
                ]
            case ast.Import(names=aliases):
                for alias in aliases:
                    package_name = alias.name.partition(".")[0]
                    writes.imports[alias.asname or package_name] = (
                        alias.name if alias.asname else package_name
                    )
            case ast.ImportFrom(level=0, module=module_name, names=aliases):
                for alias in aliases:
                    writes.imports[alias.asname or alias.name] = (
                        f"{module_name}.{alias.name}"
                    )
            case (
                ast.Assign()
                | ast.AugAssign()
                | ast.AnnAssign()
                | ast.Delete()
                | ast.Expr()
                | ast.Return()
            ):
                _add_statement(writes, node, global_names)
    writes.targets += list(_list_aliased_targets(writes, nodes))
    return writes


def _list_aliased_targets(
    writes: SourceWrites, nodes: list[ast.AST]
) -> Iterator[tuple[Path, set[str]]]:
    """After `options = library.OPTIONS` in any scope, a write to `options` is one to the latter."""
    paths_by_alias: dict[Step, set[Path]] = {}
    for node in nodes:
        match node:
            case ast.Assign(targets=[ast.Name(id=name)], value=value):
                paths_by_alias.setdefault(name, set()).add(convert_path(value))
    for (root, *steps), names in writes.targets:
        for path in paths_by_alias.get(root, ()) if steps else ():
            if path:
                yield functools.reduce(_extend_path, steps, path), names


def _add_statement(
    writes: SourceWrites, statement: ast.stmt, global_names: set[str]
) -> None:
    nodes = list(ast.walk(statement))
    names = {node.id for node in nodes if isinstance(node, ast.Name)}
    paths = [path for node in nodes for path in _list_targets(node, global_names)]
    writes.targets += [(path, names) for path in paths if path]
    for node in nodes:
        container = _find_computed_key_container(node)
        if container and (path := convert_path(container)):
            writes.computed_key_paths.append(path)
        if isinstance(node, ast.Call) and (path := convert_path(node.func)):
            is_procedure = isinstance(statement, ast.Expr) and statement.value is node
            writes.calls.append(
                Call(
                    path,
                    _get_line_numbers(statement),
                    is_procedure and bool(node.args or node.keywords),
                    has_unknown_target=not all(paths),
                )
            )
