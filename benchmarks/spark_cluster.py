"""The processes of a Spark standalone cluster on 127.0.0.1, and the faults of a trace."""

import contextlib
import csv
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import Conditions, Fleet, get_java_path
from spark_build import CLASS_ARCHIVE, DRIVER_CLASS, SPARK_HOME, get_class_path
from spark_settings import (
    LOOPBACK_ADDRESS,
    MODULE_OPTIONS,
    STARTUP_TIMEOUT_SECONDS,
    format_properties,
    get_executor_properties,
)


@dataclass(frozen=True)
class Event:
    time_seconds: float  # Wall time since the job's submission.
    action: str  # notify, revoke, restore, pause, resume or price.
    target: int
    price: float = 0.0


@dataclass(frozen=True)
class Worker:
    process: subprocess.Popen[str]  # Leads a process group that includes the executor.
    directory: Path


def read_events(conditions: Conditions, worker_count: int) -> list[Event]:
    if conditions.trace is None:
        return []
    events: list[Event] = []
    with conditions.trace.open(newline="", encoding="utf-8-sig") as trace:
        for row in csv.DictReader(trace):
            if row["event"] == "kill_leader":
                continue  # Spark cannot resume a job after the loss of its driver.
            seconds = float(row["time_s"]) / conditions.time_scale
            target, value = int(row["target"]), float(row["value"] or 0)
            duration = value / conditions.time_scale
            if row["event"] == "price":
                events.append(Event(seconds, "price", target, value))
            elif target < worker_count:
                events.append(Event(seconds, row["event"], target))
                if row["event"] == "revoke" and value > 0:
                    events.append(Event(seconds - duration, "notify", target))
                elif row["event"] == "pause":
                    events.append(Event(seconds + duration, "resume", target))
    return sorted(events, key=lambda event: event.time_seconds)


def signal_process_group(process: subprocess.Popen[str], signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal_number)


class SparkProcesses:
    """The master, the workers and the driver, each a separate process group."""

    def __init__(
        self,
        fleet: Fleet,
        data_directory: Path,
        log_directory: Path,
        restore_count: int,
    ) -> None:
        self.fleet = fleet
        self.data_directory = data_directory
        self.log_directory = log_directory
        self.class_path = get_class_path()
        self.processes: list[subprocess.Popen[str]] = []
        self.cleanup_threads: list[threading.Thread] = []
        self.workers: dict[int, Worker] = {}
        self.worker_start_count = 0
        with socket.socket() as probe:
            probe.bind((LOOPBACK_ADDRESS, 0))
            self.master_port: int = probe.getsockname()[1]
        self.master_url = f"spark://{LOOPBACK_ADDRESS}:{self.master_port}"
        # When a worker is lost, Spark discards the shuffle output of all executors of its host.
        # Each worker therefore has its own host name, which resolves to the loopback address.
        host_names = ["localhost", socket.gethostname()]
        host_names += [
            f"worker-{index}" for index in range(fleet.worker_count + restore_count)
        ]
        hosts_path = data_directory / "hosts"
        hosts_path.write_text(
            "".join(f"{LOOPBACK_ADDRESS} {name}\n" for name in host_names)
        )
        self.jvm_options = [
            f"-Djdk.net.hosts.file={hosts_path}",
            f"-XX:SharedArchiveFile={CLASS_ARCHIVE}",
        ]

    def start_jvm(
        self, name: str, options: list[str], command: list[str], has_pipes: bool = False
    ) -> subprocess.Popen[str]:
        directory = self.data_directory / name
        directory.mkdir()
        environment = os.environ | {
            "SPARK_HOME": str(SPARK_HOME),
            "SPARK_SCALA_VERSION": "2.13",
            "SPARK_LOCAL_IP": LOOPBACK_ADDRESS,
            "SPARK_LOCAL_DIRS": str(directory),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        jvm = [str(get_java_path()), *MODULE_OPTIONS, *self.jvm_options, *options]
        with (self.log_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [
                    *jvm,
                    f"-Djava.io.tmpdir={directory}",
                    "-cp",
                    self.class_path,
                    *command,
                ],
                cwd=directory,
                env=environment,
                start_new_session=True,
                text=True,
                stdin=subprocess.PIPE if has_pipes else subprocess.DEVNULL,
                stdout=subprocess.PIPE if has_pipes else log,
                stderr=log,
            )
        self.processes.append(process)
        return process

    def start_daemon(self, name: str, command: list[str]) -> subprocess.Popen[str]:
        properties = {
            "spark.decommission.enabled": "true",
            "spark.deploy.maxExecutorRetries": -1,
            "spark.master.rest.enabled": "false",
        }
        options = [
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
        ]
        return self.start_jvm(
            name,
            options + format_properties(properties),
            [*command, "--webui-port", "0"],
        )

    def start_master(self) -> None:
        command = ["org.apache.spark.deploy.master.Master", "--host", LOOPBACK_ADDRESS]
        master = self.start_daemon(
            "master", [*command, "--port", str(self.master_port)]
        )
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while master.poll() is None and time.monotonic() < deadline:
            with socket.socket() as probe:
                if probe.connect_ex((LOOPBACK_ADDRESS, self.master_port)) == 0:
                    return
            time.sleep(0.1)
        raise RuntimeError(
            f"the master did not start; see {self.log_directory / 'master.log'}"
        )

    def start_worker(self, slot: int) -> None:
        name = f"worker-{self.worker_start_count}"
        self.worker_start_count += 1
        directory = self.data_directory / name
        command = [
            "org.apache.spark.deploy.worker.Worker",
            self.master_url,
            "--host",
            name,
        ]
        command += ["--work-dir", str(directory), "--cores", str(self.fleet.core_count)]
        command += ["--memory", f"{self.fleet.heap_mb}m"]
        self.workers[slot] = Worker(self.start_daemon(name, command), directory)

    def start_driver(self, extra_properties: dict[str, Any]) -> subprocess.Popen[str]:
        properties = get_executor_properties(self.fleet, self.jvm_options) | {
            "spark.master": self.master_url,
            "spark.driver.host": LOOPBACK_ADDRESS,
            "spark.executor.extraClassPath": self.class_path,
        }
        options = [
            "-Xmx3g",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=4",
            "-XX:MetaspaceSize=256m",
        ]
        options += format_properties(properties | extra_properties)
        return self.start_jvm("driver", options, [DRIVER_CLASS], has_pipes=True)

    def apply_event(self, event: Event) -> None:
        if event.action == "restore":
            self.start_worker(event.target)
        elif event.action == "revoke":
            worker = self.workers.pop(event.target)
            signal_process_group(worker.process, signal.SIGKILL)
            self.processes.remove(worker.process)
            self.cleanup_threads.append(
                threading.Thread(target=delete_worker, args=(worker,))
            )
            self.cleanup_threads[-1].start()
        elif event.target in self.workers:
            process = self.workers[event.target].process
            if event.action == "notify":
                os.kill(process.pid, signal.SIGPWR)  # Spark's decommissioning signal.
            else:
                signal_process_group(
                    process,
                    signal.SIGSTOP if event.action == "pause" else signal.SIGCONT,
                )

    def stop_processes(self) -> None:
        for process in reversed(self.processes):
            signal_process_group(process, signal.SIGKILL)
            process.wait()
        for thread in self.cleanup_threads:
            thread.join()


def delete_worker(worker: Worker) -> None:
    worker.process.wait()
    shutil.rmtree(worker.directory, ignore_errors=True)
