"""Queries as the REST API's SqlQuery. The cluster binds values and tables, so no text is spliced."""

import dataclasses
import datetime
import decimal
import graphlib
import numbers
import os
import re
from collections.abc import Mapping
from typing import Any, SupportsFloat, TypeAlias

Parameter: TypeAlias = (
    str | os.PathLike[str] | bool | int | SupportsFloat | datetime.date | None
)


def _encode_parameter(name: str, value: object) -> tuple[str, str]:
    """Returns the text and the SQL type of `value`. An empty type acts as a quoted literal."""
    match value:
        case None:
            return "", "NULL"
        case str():
            return value, ""
        case os.PathLike():
            return os.fspath(value), ""
        case bool():
            return str(value).lower(), "BOOLEAN"
        case numbers.Integral():
            return str(int(value)), "NUMERIC"
        case decimal.Decimal():
            text = format(value, "f")
            # Without a fraction, a number of up to 64 bits is an integer, whose division truncates.
            if re.fullmatch(r"-?\d{1,19}", text):
                text += ".0"
            return text, "NUMERIC"
        case numbers.Real():
            return repr(float(value)), "DOUBLE"
        case datetime.datetime():
            # A pandas.Timestamp has nanoseconds.
            if getattr(value, "nanosecond", 0):
                raise ValueError(
                    f"{name}={value!r} does not fit a TIMESTAMP, which has microseconds"
                )
            if value.utcoffset() is not None:
                value = value.astimezone(datetime.UTC).replace(tzinfo=None)
            return value.isoformat(" ", "microseconds"), "TIMESTAMP"
        case datetime.date():
            return value.isoformat(), "DATE"
    raise TypeError(
        f"{name} has the type {type(value)}; expected a Frame, str, path, bool, "
        "number, date, datetime or None"
    )


@dataclasses.dataclass(frozen=True, eq=False, repr=False)
class Query:
    """A script that ends in a SELECT or a COPY. Instances are compared by identity."""

    text: str
    encoded_parameters: Mapping[str, tuple[str, str]]
    tables: Mapping[str, "Query"]


def create_query(
    text: str, parameters: Mapping[str, object], tables: Mapping[str, Query]
) -> Query:
    return Query(
        text,
        {name: _encode_parameter(name, value) for name, value in parameters.items()},
        tables,
    )


def encode_query(root: Query) -> dict[str, Any]:
    """Lists each query that `root` depends on once in `views`, before its readers."""
    dependencies: dict[Query, list[Query]] = {}
    pending_queries = [root]
    while pending_queries:
        query = pending_queries.pop()
        if query not in dependencies:
            dependencies[query] = list(query.tables.values())
            pending_queries += dependencies[query]
    order = graphlib.TopologicalSorter(dependencies).static_order()
    indexes = {query: index for index, query in enumerate(order)}
    messages = [
        {
            "text": query.text,
            "parameters": {
                name: text for name, (text, _) in query.encoded_parameters.items()
            },
            "parameter_types": {
                name: sql_type
                for name, (_, sql_type) in query.encoded_parameters.items()
                if sql_type
            },
            "tables": {name: indexes[table] for name, table in query.tables.items()},
        }
        for query in indexes
    ]
    return {**messages[-1], "views": messages[:-1]}
