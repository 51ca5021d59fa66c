"""Reads the states of processes from /proc."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

STOPPED_STATE = "T"


class Process(NamedTuple):
    pid: int
    name: str
    state: str
    group_id: int


def list_live_processes() -> Iterator[Process]:
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = (path / "stat").read_text().split("(", 1)[1]
            name, fields = status.rsplit(")", 1)
            state, _, group_id = fields.split()[:3]
            if state not in "ZX":
                yield Process(int(path.name), name, state, int(group_id))


def list_jvm_states(group_id: int) -> list[str]:
    return [
        process.state
        for process in list_live_processes()
        if (process.name, process.group_id) == ("java", group_id)
    ]
