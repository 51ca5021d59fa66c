import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from spotline import ClusterUnavailableError
from spotline._temporary_cluster import TemporaryCluster
from support import (
    LAUNCHER,
    REPOSITORY,
    RESTORE_SIGINT,
    WORKER_OPTIONS,
    list_process_ids,
    wait_until,
)

HOLDING_PROGRAM = """
import os, sys
from spotline._temporary_cluster import TemporaryCluster
cluster = TemporaryCluster(sys.argv[1], [*sys.argv[2:], "--work-directory=" + os.getcwd()])
print("started", flush=True)
sys.stdin.read()
"""


def start_program(text: str, directory: Path) -> subprocess.Popen[bytes]:
    return subprocess.Popen(
        [sys.executable, "-c", text, LAUNCHER, *WORKER_OPTIONS],
        cwd=directory,
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python/src")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )


def test_close_leaves_no_process_or_file(tmp_path: Path) -> None:
    cluster = TemporaryCluster(
        LAUNCHER, [*WORKER_OPTIONS, f"--work-directory={tmp_path}"]
    )
    try:
        assert (cluster.credentials_directory / "api-token").is_file()
        assert len(list_process_ids(tmp_path)) >= 3
    finally:
        cluster.close()

    assert list_process_ids(tmp_path) == []
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("has_started", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process_or_file(
    tmp_path: Path, signal_number: int, has_started: bool
) -> None:
    with start_program(RESTORE_SIGINT + HOLDING_PROGRAM, tmp_path) as program:
        assert program.stdout is not None
        if has_started:
            assert program.stdout.readline() == b"started\n"
        else:
            wait_until(lambda: list(tmp_path.glob("*/pids/worker-0")))
        program.send_signal(signal_number)
        assert program.wait() == -signal_number

    wait_until(lambda: not list_process_ids(tmp_path) and not list(tmp_path.iterdir()))


def test_forked_child_does_not_keep_the_cluster_of_a_killed_parent(
    tmp_path: Path,
) -> None:
    text = HOLDING_PROGRAM.replace("print(", "os.fork() or print(")
    with start_program(text, tmp_path) as program:
        assert program.stdout is not None
        assert program.stdout.readline() == b"started\n"
        program.kill()

        wait_until(
            lambda: not list_process_ids(tmp_path) and not list(tmp_path.iterdir())
        )


def test_reports_error_of_launcher() -> None:
    with pytest.raises(ClusterUnavailableError, match="(?s)code 2:.*--cores"):
        TemporaryCluster(LAUNCHER, ["--cores=many"])


def test_reports_missing_launcher(tmp_path: Path) -> None:
    with pytest.raises(ClusterUnavailableError, match="on PATH"):
        TemporaryCluster(tmp_path / "spotline", [])
