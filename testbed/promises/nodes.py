"""The processes of a cluster, each under a supervisor that restarts it."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from promises.clients import SLOTS_PER_WORKER, Deployment, wait_until
from promises.configuration import Configuration
from promises.history import Fault, ProcessEvent, Recorder, SignalEffect
from promises.processes import STOPPED_STATE, list_jvm_states
from promises.workload import Workload

# A link to the node's `clock_file`, in the working directory of each process.
CLOCK_LINK_NAME = "clock-offset"
NOTICE_SECONDS = 2
SIGNAL_TIMEOUT_SECONDS = 10
# Language, country, time zone and charset: decimal commas, a dotless i, other digits and eras.
LOCALES = (
    ("de", "DE", "Pacific/Kiritimati", "ISO-8859-1"),
    ("tr", "TR", "America/St_Johns", "UTF-8"),
    ("ar", "EG", "Asia/Kathmandu", "UTF-8"),
    ("th", "TH", "Pacific/Pago_Pago", "US-ASCII"),
)


class Node:
    """One store, coordinator or worker, with a disk that outlives its processes."""

    def __init__(
        self,
        name: str,
        address: str,
        disk: Path,
        workload: Workload,
        deployment: Deployment,
        recorder: Recorder,
    ) -> None:
        self.name = name
        self.role = name.rstrip("0123456789")
        self.address = address
        self.host, self.port = address.split(":")
        self.disk = disk
        self.data_directory = disk / "data"
        self.clock_file = disk.with_suffix(".clock")
        self.disk_budget = Configuration.worker_disk_budget
        self.slot_count = SLOTS_PER_WORKER
        self.has_default_port = False
        self.workload = workload
        self.deployment = deployment
        self.recorder = recorder
        self.environment = workload.create_environment(deployment.store_address)
        recorder.trigger_directory.mkdir(exist_ok=True)
        self.environment["PROMISES_TRIGGERS"] = str(recorder.trigger_directory)
        self.command_prefix: Sequence[str] = ()
        self.generator = random.Random(f"{recorder.directory.name}-{name}")
        self.process: subprocess.Popen[bytes] | None = None
        self.process_name = ""
        self.lock = threading.RLock()

    def create_arguments(self) -> list[str]:
        common = [
            f"--coordinators={','.join(self.deployment.coordinator_addresses)}",
            f"--credentials={self.workload.credentials}",
        ]
        if self.role == "coordinator":
            return [
                *common,
                f"--address={self.address}",
                f"--store={self.deployment.get_store_uri()}",
            ]
        endpoint = [f"--host={self.host}"]
        if not self.has_default_port:
            endpoint.append(f"--port={self.port}")
        if self.role == "store":
            return [
                *endpoint,
                "--bucket=cluster",
                "--bucket=output",
                "--bucket=mutable",
                f"--serve=input={self.workload.input_directory}",
                f"--serve=samples={self.workload.sample_directory}",
                f"--serve=view={self.data_directory}",
                f"--request-log={self.recorder.directory / self.process_name}.requests",
            ]
        # Small budgets make operators and fetches spill, which must not change any byte.
        return [
            *common,
            *endpoint,
            f"--pool={self.name}",
            f"--cores={self.slot_count}",
            "--memory=256m",
            f"--notice={NOTICE_SECONDS}s",
            f"--memory-budget={self.generator.choice(['1m', '4m', '128m'])}",
            f"--fetch-budget={self.generator.choice(['256k', '32m'])}",
            f"--disk-budget={self.disk_budget}",
        ]

    def start_process(self) -> None:
        with self.lock:
            if self.process:
                return
            self.data_directory.mkdir(parents=True, exist_ok=True)
            self.process_name = f"{self.name}-{time.time_ns() // 10**6 % 10**8}"
            log_path = self.recorder.directory / self.process_name
            arguments = [
                self.role,
                f"--data-directory={self.data_directory}",
                *self.create_arguments(),
            ]
            self.recorder.record_event(
                ProcessEvent(
                    self.process_name,
                    "start",
                    time.time(),
                    clock_offset=time.time() - time.monotonic(),
                )
            )
            working_directory = log_path.with_name(f"{log_path.name}.cwd")
            working_directory.mkdir()
            (working_directory / "task-log").symlink_to(f"../{log_path.name}.tasks")
            (working_directory / CLOCK_LINK_NAME).symlink_to(self.clock_file)
            with log_path.with_suffix(".log").open("w") as log:
                self.process = subprocess.Popen(
                    [*self.command_prefix, self.workload.launcher, *arguments],
                    env=self.environment,
                    cwd=working_directory,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    process_group=0 if self.role == "worker" else None,
                )
            threading.Thread(
                target=self.supervise_process, args=[self.process], daemon=True
            ).start()

    def supervise_process(self, process: subprocess.Popen[bytes]) -> None:
        exit_code = process.wait()
        with self.lock:
            if self.process is not process:
                return
            log = (self.recorder.directory / f"{self.process_name}.log").read_text(
                errors="replace"
            )
            detail = f"exit_code={exit_code}: {log[-500:]}"
            self.recorder.record_event(
                ProcessEvent(self.process_name, "exit", time.time(), detail)
            )
        time.sleep(0.5)
        with self.lock:
            if self.process is process:
                self.process = None
                self.start_process()

    def stop_process(self, notice_seconds: float = 0) -> None:
        """Send SIGKILL, after SIGTERM if `notice_seconds` is positive."""
        with self.lock:
            process, self.process = self.process, None
            if not process:
                return
            if notice_seconds:
                process.terminate()
                deadline = time.monotonic() + notice_seconds
                while process.poll() is None and time.monotonic() < deadline:
                    time.sleep(0.02)
            jvm_count = len(list_jvm_states(process.pid))
            process.kill()
            process.wait()
            if self.role == "worker":
                self.record_effect("kill", process.pid, jvm_count, set())
                # A revocation also ends the commands of tasks.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
            self.recorder.record_event(
                ProcessEvent(self.process_name, "stop", time.time())
            )

    def send_signal(self, number: signal.Signals) -> None:
        with self.lock:
            if not self.process:
                return
            if self.role != "worker":
                self.process.send_signal(number)
                return
            # A worker's process is a supervisor, which cannot forward SIGSTOP to its JVM.
            pid = self.process.pid
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, number)
            if number == signal.SIGSTOP:
                jvm_count = len(list_jvm_states(pid))
                # A thread that waits for a stopped child's exec is uninterruptible.
                self.record_effect("pause", pid, jvm_count, {STOPPED_STATE, "D"})

    def record_effect(
        self, action: str, group_id: int, jvm_count: int, expected_states: set[str]
    ) -> None:
        is_effective = wait_until(
            lambda: set(list_jvm_states(group_id)) <= expected_states,
            SIGNAL_TIMEOUT_SECONDS,
        )
        self.recorder.record_event(
            SignalEffect(
                self.process_name, action, time.time(), jvm_count, is_effective
            )
        )

    def misconfigure_worker(self, name: str) -> None:
        self.environment |= {
            "missing_program": {"PATH": os.environ["PATH"]},
            "wrong_secret": {"AWS_SECRET_ACCESS_KEY": "wrong"},
            # Nothing listens on this port of the run's own network namespaces.
            "wrong_endpoint": {"AWS_ENDPOINT_URL": "http://127.0.0.1:9"},
        }[name]
        self.recorder.record_event(Fault(name, time.time(), [self.name]))

    def set_locale(self, index: int) -> None:
        """The JVM ignores LANG unless that locale is installed, so it gets properties too."""
        language, country, time_zone, charset = LOCALES[index % len(LOCALES)]
        self.environment |= {
            "LANG": f"{language}_{country}.{charset}",
            "TZ": time_zone,
            "JAVA_TOOL_OPTIONS": f"-Duser.language={language} -Duser.country={country} -Dfile.encoding={charset}",
        }

    def erase_disk(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)
