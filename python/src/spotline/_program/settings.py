"""Settings of common libraries that are in no variable of a module."""

import csv
import importlib
import locale
import os
import sys
import time
from collections.abc import Callable
from typing import Any, NamedTuple

_DIALECT_FIELDS = (
    *("delimiter", "doublequote", "escapechar", "lineterminator"),
    *("quotechar", "quoting", "skipinitialspace", "strict"),
)
# Python sets LC_CTYPE from the environment.
_LOCALE_CATEGORIES = ("LC_COLLATE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME")


class Setting(NamedTuple):
    """Both functions take the module."""

    get_value: Callable[[Any], Any]
    set_value: Callable[[Any, Any], object]


def _create_setting(
    getter_name: str, setter_name: str, *, has_keywords: bool = False
) -> Setting:
    def set_value(module: Any, value: Any) -> object:
        setter = getattr(module, setter_name)
        return setter(**value) if has_keywords else setter(value)

    return Setting(lambda module: getattr(module, getter_name)(), set_value)


def _get_print_options(numpy: Any) -> dict[str, Any]:
    """Omits the options without a value, which other versions can lack."""
    options = numpy.get_printoptions()
    return {name: value for name, value in options.items() if value is not None}


def _list_pandas_options() -> dict[str, Any]:
    return dict(importlib.import_module("pandas._config.config")._registered_options)


def _get_pandas_options(_: object) -> dict[str, Any]:
    """Returns those that differ from their defaults. `get_option` warns of a deprecated one."""
    values = {}
    for name, option in _list_pandas_options().items():
        value = sys.modules["pandas._config.config"]._global_config
        for part in name.split("."):
            value = value[part]
        if value != option.defval:
            values[name] = value
    return values


def _set_pandas_options(pandas: Any, values: dict[str, Any]) -> None:
    for name, value in values.items():
        if name == "plotting.backend":
            # `set_option` would import the backend, which a worker needs only for a plot.
            pandas._config.config._global_config["plotting"]["backend"] = value
        else:
            pandas.set_option(name, value)


def _get_dialects(_: object) -> dict[str, dict[str, Any]]:
    return {
        name: {
            field: getattr(csv.get_dialect(name), field) for field in _DIALECT_FIELDS
        }
        for name in csv.list_dialects()
    }


def _register_dialects(_: object, dialects: dict[str, dict[str, Any]]) -> None:
    for name, fields in dialects.items():
        csv.register_dialect(name, **fields)


def _get_locales(_: object) -> dict[str, str]:
    return {name: locale.setlocale(vars(locale)[name]) for name in _LOCALE_CATEGORIES}


def _set_locales(_: object, locales: dict[str, str]) -> None:
    for category_name, name in locales.items():
        locale.setlocale(vars(locale)[category_name], name)


def _set_time_zone(_: object, zone: str | None) -> None:
    if zone is not None:
        os.environ["TZ"] = zone
        time.tzset()


# By the module and the name of the function that changes the setting.
SETTINGS: dict[tuple[str, str], Setting] = {
    ("calendar", "setfirstweekday"): _create_setting("firstweekday", "setfirstweekday"),
    ("csv", "field_size_limit"): _create_setting(
        "field_size_limit", "field_size_limit"
    ),
    ("csv", "register_dialect"): Setting(_get_dialects, _register_dialects),
    ("locale", "setlocale"): Setting(_get_locales, _set_locales),
    ("numpy", "seterr"): _create_setting("geterr", "seterr", has_keywords=True),
    ("numpy", "set_printoptions"): Setting(
        _get_print_options, lambda numpy, options: numpy.set_printoptions(**options)
    ),
    ("pandas", "set_option"): Setting(_get_pandas_options, _set_pandas_options),
    ("sklearn", "set_config"): _create_setting(
        "get_config", "set_config", has_keywords=True
    ),
    ("sys", "set_int_max_str_digits"): _create_setting(
        "get_int_max_str_digits", "set_int_max_str_digits"
    ),
    ("sys", "setrecursionlimit"): _create_setting(
        "getrecursionlimit", "setrecursionlimit"
    ),
    ("time", "tzset"): Setting(lambda _: os.environ.get("TZ"), _set_time_zone),
    ("torch", "set_default_dtype"): _create_setting(
        "get_default_dtype", "set_default_dtype"
    ),
}


def restore_setting(key: tuple[str, str], load_value: Callable[[], object]) -> None:
    """A worker that lacks the library cannot depend on its setting."""
    try:
        module = importlib.import_module(key[0])
    except ImportError:
        return
    value = load_value()
    try:
        if SETTINGS[key].get_value(module) != value:
            SETTINGS[key].set_value(module, value)
    except Exception as error:
        raise RuntimeError(
            f"the worker cannot repeat the program's {'.'.join(key)} with {value!r}: {error}"
        ) from error
