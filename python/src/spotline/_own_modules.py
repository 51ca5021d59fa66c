"""Finds the program's own modules: those that are not installed, and so not on a worker either."""

import contextlib
import csv
import dataclasses
import importlib.machinery
import importlib.util
import pkgutil
import site
import sys
import sysconfig
import types
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import cloudpickle


@dataclasses.dataclass(frozen=True)
class SourceModule:
    """A module that a worker can import from its file. A namespace package has no `file_name`."""

    name: str
    file_name: str | None
    package_directories: list[str] | None
    loader: Any

    def get_archive_path(self) -> str:
        path = self.name.replace(".", "/")
        if self.package_directories is None:
            return f"{path}.py"
        return f"{path}/__init__.py" if self.file_name else f"{path}/"

    def read_source(self) -> bytes:
        if not self.file_name:
            return b""
        if hasattr(self.loader, "get_data"):
            return bytes(self.loader.get_data(self.file_name))
        return Path(self.file_name).read_bytes()


def get_namespace(module: object) -> dict[str, Any]:
    """Reading an attribute of a lazy module would execute it."""
    is_module = issubclass(type(module), types.ModuleType)
    return object.__getattribute__(module, "__dict__") if is_module else {}


def get_library_name(module_name: str) -> str:
    return module_name.partition(".")[0]


def get_module_name(value: Any) -> str:
    if issubclass(type(value), types.ModuleType):
        return str(get_namespace(value).get("__name__"))
    has_name = issubclass(
        type(value), type | types.FunctionType | types.BuiltinFunctionType
    )
    return str(getattr(value if has_name else type(value), "__module__", ""))


def _get_spec(name: str, namespace: dict[str, Any]) -> Any:
    """Returns None for an alias, and for a module without a file or directory."""
    if namespace.get("__name__") != name:
        return None
    if not namespace.get("__spec__") and isinstance(namespace.get("__file__"), str):
        return importlib.machinery.ModuleSpec(name, None, origin=namespace["__file__"])
    return namespace.get("__spec__")


class OwnModules:
    """The state of `sys.modules` and `sys.path` at one serialization. Imports nothing."""

    def __init__(self) -> None:
        self._library_directories = {
            Path(directory).resolve()
            for directory in (
                sysconfig.get_path("stdlib"),
                site.getusersitepackages(),
                *site.getsitepackages(),
            )
        }
        self._installed_paths_by_directory: dict[Path, set[str]] = {}
        self._registered_names = cloudpickle.list_registry_pickle_by_value()
        modules = {
            name: module
            for name, module in list(sys.modules.items())
            if issubclass(type(module), types.ModuleType)
        }
        namespaces = {name: get_namespace(module) for name, module in modules.items()}
        specs = {
            name: _get_spec(name, namespace) for name, namespace in namespaces.items()
        }
        # Sources alone would hide the worker's copy of a package with compiled modules.
        self._library_names = {"spotline"} | {
            name.partition(".")[0]
            for name, spec in specs.items()
            if isinstance(
                getattr(spec, "loader", None), importlib.machinery.ExtensionFileLoader
            )
        }
        # In the order in which their imports have ended.
        self.imported_sources: dict[str, SourceModule] = {}
        # A worker must not execute these: the main module, a file that a program such as Airflow
        # has loaded under another name, and a module whose import submits the job.
        self.scripts = {"__main__": modules["__main__"]}
        running_prefixes = tuple(
            f"{name}."
            for name, spec in specs.items()
            if getattr(spec, "_initializing", False)
        )
        for name, spec in specs.items():
            source = spec and self._create_source(name, spec)
            if not source or name == "__main__":
                continue
            path = Path(source.file_name or "")
            base_name = path.parent.name if path.stem == "__init__" else path.stem
            if (
                not namespaces[name].get("__spec__")
                or f"{name}.".startswith(running_prefixes)
                or (path.name and base_name != name.rpartition(".")[2])
            ):
                self.scripts[name] = modules[name]
            else:
                self.imported_sources[name] = source

    def is_own(self, name: str) -> bool:
        return name in self.imported_sources or name in self.scripts

    def is_script(self, name: str) -> bool:
        return name in self.scripts

    def list_program_sources(self) -> Iterator[tuple[str, str | bytes]]:
        """Yields the code of each script and imported module, with its module's name."""
        for name, source in self.imported_sources.items():
            with contextlib.suppress(OSError):
                yield name, source.read_source()
        for name, script in self.scripts.items():
            with contextlib.suppress(OSError, KeyError, TypeError):
                yield name, Path(vars(script)["__file__"]).read_bytes()
        # IPython keeps the cells in this list.
        for cell in vars(self.scripts["__main__"]).get("_ih", ()):
            yield "__main__", str(cell)
        if sys.argv[:1] == ["-c"] and "-c" in sys.orig_argv:
            yield "__main__", sys.orig_argv[sys.orig_argv.index("-c") + 1]

    def find_source(self, name: str) -> SourceModule | None:
        if name in sys.modules or not all(
            part.isidentifier() for part in name.split(".")
        ):
            return self.imported_sources.get(name)
        package_name, _, base_name = name.rpartition(".")
        if not package_name:
            spec = importlib.util.find_spec(name)
        elif (
            package := self.find_source(package_name)
        ) and package.package_directories:
            spec = importlib.machinery.PathFinder.find_spec(
                base_name, package.package_directories
            )
        else:
            return None
        return self._create_source(name, spec) if spec else None

    def list_submodule_names(self, package: SourceModule) -> Iterator[str]:
        for module in pkgutil.iter_modules(package.package_directories or []):
            yield f"{package.name}.{module.name}"

    def _create_source(
        self, name: str, spec: importlib.machinery.ModuleSpec
    ) -> SourceModule | None:
        if name.partition(".")[0] in self._library_names or (
            spec.origin and not spec.origin.endswith(".py")
        ):
            return None
        directories = spec.submodule_search_locations
        source = SourceModule(
            name,
            spec.origin,
            None if directories is None else list(directories),
            spec.loader,
        )
        paths = [spec.origin] if spec.origin else source.package_directories or []
        is_registered = any(
            f"{name}.".startswith(f"{package}.") for package in self._registered_names
        )
        is_own = any(
            is_registered or not self._is_installed(source, Path(path))
            for path in paths
        )
        return source if is_own else None

    def _is_installed(self, source: SourceModule, path: Path) -> bool:
        parents = path.resolve().parents
        if any(
            parent.name in ("site-packages", "dist-packages")
            or parent in self._library_directories
            for parent in parents
        ):
            return True
        # `pip install --target` lists its files beside them.
        relative_path = source.get_archive_path()
        directory = Path(str(path).removesuffix(relative_path))
        if directory not in self._installed_paths_by_directory:
            self._installed_paths_by_directory[directory] = {
                row[0]
                for record in directory.glob("*.dist-info/RECORD")
                for row in csv.reader(record.read_text("utf-8").splitlines())
                if row
            }
        return relative_path in self._installed_paths_by_directory[directory]
