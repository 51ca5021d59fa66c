"""The installation under test, and helpers for its processes."""

import contextlib
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# In a checkout, the launcher builds .runtime/current.
_INSTALLATION = os.environ.get("SPOTLINE_TEST_INSTALLATION")
LAUNCHER = Path(_INSTALLATION or REPOSITORY, "bin/spotline")
EXAMPLES_JAR = Path(
    _INSTALLATION or REPOSITORY / ".runtime/current", "lib/spotline-examples.jar"
)
ENDLESS_QUERY = "SELECT max(md5(n::text)) FROM generate_series(1, 100000000000) n"
WORKER_OPTIONS = ["--cores=2", "--worker-memory=1g"]
# A program inherits an ignored SIGINT from a shell that runs the tests in the background.
RESTORE_SIGINT = (
    "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)\n"
)


def wait_until(condition: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s"
        time.sleep(0.05)


def read_guide_code(marker: str) -> str:
    """Returns the only Python block of the guide that contains `marker`."""
    guide = (REPOSITORY / "docs/guide/python.md").read_text()
    blocks: list[str] = re.findall("(?s)```python\n(.*?)```", guide)
    (code,) = (block for block in blocks if marker in block)
    return code


def run_launcher(*arguments: str | Path) -> str:
    # A cluster's workers run batch functions with the first python3 on their PATH.
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    return subprocess.check_output(
        [LAUNCHER, *arguments], text=True, env={**os.environ, "PATH": path}
    )


def list_process_ids(directory: Path) -> list[int]:
    """Returns the processes whose command line names `directory`."""
    process_ids = []
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(directory) in (process_directory / "cmdline").read_bytes():
                process_ids.append(int(process_directory.name))
    return process_ids


class RemoteCluster:
    """A cluster of `spotline cluster up`, which a session reaches only by its URL."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.credentials = directory / "credentials"
        descriptor = json.loads((directory / "cluster.json").read_text())
        self.addresses = [
            f"{address['host']}:{address['port']}"
            for address in descriptor["coordinatorAddresses"]
        ]
        self.url = ",".join(self.addresses)

    def run_command(self, *arguments: str) -> dict[str, list[dict[str, str]]]:
        reply: dict[str, list[dict[str, str]]] = json.loads(
            run_launcher(*arguments, "--json", f"--cluster={self.directory}")
        )
        return reply

    def list_job_states(self, name: str) -> list[str]:
        return [
            job["state"]
            for job in self.run_command("jobs")["jobs"]
            if job["name"] == name
        ]

    def find_leader(self) -> tuple[str, int]:
        """Returns its address and its process id."""
        coordinators = self.run_command("cluster", "status")["coordinators"]
        (address,) = (
            node["api_address"] for node in coordinators if node["role"] == "leader"
        )
        pid_file = (
            self.directory / "pids" / f"coordinator-{self.addresses.index(address)}"
        )
        return address, int(pid_file.read_text().split()[0])


@contextlib.contextmanager
def start_remote_cluster(directory: Path) -> Iterator[RemoteCluster]:
    cluster_option = f"--cluster={directory / 'cluster'}"
    try:
        run_launcher(
            "cluster",
            "up",
            cluster_option,
            f"--store={directory / 'store'}",
            "--workers=1",
            *WORKER_OPTIONS,
        )
        yield RemoteCluster(directory / "cluster")
    finally:
        run_launcher("cluster", "down", cluster_option)
