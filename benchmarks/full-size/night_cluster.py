"""A store, three coordinators and workers, whose coordinators can be killed and measured."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

from harness import Fleet, get_java_path
from spotline_runs import read_tree_cpu_seconds

COORDINATOR_COUNT = 3
PORTS_PER_COORDINATOR = 3
BUCKET_URI = "s3://spotline"
START_TIMEOUT_SECONDS = 300
REQUEST_TIMEOUT_SECONDS = 60
POLL_SECONDS = 0.1
# A row of G1's liveness table: an old or humongous region, with its used and live bytes.
LIVE_REGION_PATTERN = re.compile(r"### +(?:OLD|HUM[SC]) +\S+ +\d+ +(\d+)")

Json = dict[str, Any]
T = TypeVar("T")


def wait_until(
    get_result: Callable[[], T | None], timeout_seconds: float, description: str
) -> T:
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} in {timeout_seconds} s")
        time.sleep(POLL_SECONDS)
    return result


def find_unused_ports(port_count: int) -> range:
    """Return consecutive ports below the ephemeral range."""
    for first_port in range(28000 + os.getpid() % 50 * port_count, 32000, port_count):
        ports = range(first_port, first_port + port_count)
        try:
            with ExitStack() as stack:
                for port in ports:
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return ports
        except OSError:
            continue
    raise RuntimeError(f"no port_count={port_count} consecutive ports are unused")


class NightCluster:
    """jvm_options has further JVM flags for the roles store, coordinator and worker."""

    def __init__(
        self,
        installation: Path,
        data_directory: Path,
        log_directory: Path,
        jvm_options: dict[str, str],
    ) -> None:
        self.launcher = installation / "bin" / "spotline"
        self.data_directory = data_directory
        self.log_directory = log_directory
        self.jvm_options = jvm_options
        self.bucket_directory = data_directory / "store" / "spotline"
        ports = find_unused_ports(COORDINATOR_COUNT * PORTS_PER_COORDINATOR + 1)
        self.store_port = ports[-1]
        self.api_ports = ports[:-1:PORTS_PER_COORDINATOR]
        self.credentials = data_directory / "credentials"
        self.group_options = [
            "--coordinators="
            + ",".join(f"127.0.0.1:{port}" for port in self.api_ports),
            f"--credentials={self.credentials}",
        ]
        self.environment = os.environ | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.store_port}",
            "AWS_ACCESS_KEY_ID": "benchmark",
            "AWS_SECRET_ACCESS_KEY": "benchmark",
            "AWS_REGION": "us-east-1",
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.killed_cpu_seconds: Counter[str] = Counter()
        self.leader_index = 0
        self.worker_options: list[str] = []

    def start_process(self, name: str, *arguments: str, jvm_options: str = "") -> None:
        role = arguments[0]
        options = f"{jvm_options} {self.jvm_options.get(role, '')}"
        with (self.log_directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.launcher, *arguments, f"--data-directory={name}"],
                cwd=self.data_directory,
                env=self.environment | {"SPOTLINE_JVM_OPTIONS": options},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def start_coordinator(self, index: int) -> None:
        gc_log = self.log_directory / f"gc-{index}-%p.log"
        self.start_process(
            f"coordinator-{index}",
            "coordinator",
            *self.group_options,
            f"--address=127.0.0.1:{self.api_ports[index]}",
            f"--store={BUCKET_URI}/cluster",
            # A full collection would pause the leader for longer than its election timeout.
            jvm_options="-Xmx4g -XX:+ExplicitGCInvokesConcurrent"
            f" -Xlog:gc,gc+liveness=trace:file={gc_log}::filecount=0",
        )

    def start_worker(self, index: int) -> None:
        self.start_process(
            f"worker-{index}",
            "worker",
            *self.group_options,
            *self.worker_options,
            f"--pool={index}",
        )

    def start_processes(self, fleet: Fleet, disk_gib: int) -> None:
        self.worker_options = [
            f"--cores={fleet.core_count}",
            f"--memory={fleet.heap_mb}m",
            f"--disk-budget={disk_gib * 1024 // fleet.worker_count}m",
        ]
        self.run_command("credentials", "create", self.credentials)
        self.start_process(
            "store", "store", f"--port={self.store_port}", "--bucket=spotline"
        )
        for index in range(COORDINATOR_COUNT):
            self.start_coordinator(index)
        for index in range(fleet.worker_count):
            self.start_worker(index)
        wait_until(
            lambda: len(self.get_json("/v1/cluster")["workers"]) == fleet.worker_count,
            START_TIMEOUT_SECONDS,
            "complete fleet",
        )

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        if process.poll() is None:
            cpu_seconds = round(read_tree_cpu_seconds(process.pid))
            self.killed_cpu_seconds[name.partition("-")[0]] += cpu_seconds
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def kill_processes(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)

    def read_cpu_seconds(self) -> Counter[str]:
        """Return the CPU time of each role since the start. Raise if a process has exited."""
        cpu_seconds = self.killed_cpu_seconds.copy()
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} has exited; see {self.log_directory}")
            cpu_seconds[name.partition("-")[0]] += round(
                read_tree_cpu_seconds(process.pid)
            )
        return cpu_seconds

    def kill_leader(self) -> None:
        index = self.leader_index
        self.kill_process(f"coordinator-{index}")
        self.start_coordinator(index)

    def replace_worker(self) -> None:
        self.kill_process("worker-0")
        shutil.rmtree(self.data_directory / "worker-0")
        self.start_worker(0)

    def replace_coordinator_disks(self) -> None:
        """The command saves the 20 s for which a new group would watch the old lease."""
        for index in range(COORDINATOR_COUNT):
            self.kill_process(f"coordinator-{index}")
        for index in range(COORDINATOR_COUNT):
            shutil.rmtree(self.data_directory / f"coordinator-{index}")
        self.run_command("coordinator", "recover", f"--store={BUCKET_URI}/cluster")
        for index in range(COORDINATOR_COUNT):
            self.start_coordinator(index)

    def measure_live_bytes(self) -> int:
        """Return the live bytes in the old generation of the leader, by concurrent marking."""
        pid = self.processes[f"coordinator-{self.leader_index}"].pid
        command = [str(get_java_path().with_name("jcmd")), str(pid), "GC.run"]
        # The first collection promotes the young objects.
        for _ in range(2):
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        text = (self.log_directory / f"gc-{self.leader_index}-{pid}.log").read_text()
        table = text.rpartition("PHASE Post-Marking")[2].partition("SUMMARY")[0]
        return sum(map(int, LIVE_REGION_PATTERN.findall(table)))

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(
            [self.launcher, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode:
            raise RuntimeError(
                f"spotline {arguments[0]} exited with {result.returncode}: {result.stderr}"
            )
        return result.stdout

    def request_json(self, path: str) -> Json | None:
        """Return the reply of the presumed leader, or else presume the next coordinator."""
        token = (self.credentials / "api-token").read_text().strip()
        connection = http.client.HTTPConnection(
            "127.0.0.1",
            self.api_ports[self.leader_index],
            timeout=REQUEST_TIMEOUT_SECONDS,
        )
        try:
            connection.request("GET", path, None, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            if response.status == HTTPStatus.OK:
                return dict(json.load(response))
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        self.leader_index = (self.leader_index + 1) % COORDINATOR_COUNT
        return None

    def get_json(self, path: str) -> Json:
        return wait_until(
            lambda: self.request_json(path), START_TIMEOUT_SECONDS, f"reply to {path}"
        )
