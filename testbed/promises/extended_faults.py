"""The faults that only a configuration or --faults selects.

A seed samples from the methods of `ClusterFaults`, so a new one would change every seed.
"""

import contextlib
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import network
from promises.clients import wait_until
from promises.faults import (
    CHECKPOINTS,
    DECISIONS,
    PARTS,
    PRODUCT_OBJECTS,
    ResourceBusyError,
)
from promises.history import CACHE_PREFIX, EXPORT_PREFIX, Fault
from promises.nodes import NOTICE_SECONDS, Node
from promises.power_faults import RECOVERY_SECONDS, PowerFaults
from promises.processes import list_live_processes
from promises.store_client import ALL_REQUESTS

# The POST requests for these keys create and complete multipart uploads.
UPLOADS = f"{CHECKPOINTS}|{PARTS}"
EXPORT_STEPS = [
    *[("PUT", f"^{EXPORT_PREFIX}", 8)] * 2,
    ("PUT", f"^{EXPORT_PREFIX}.*/_(manifest|SUCCESS)", 1),
]
CACHES = "^cluster/state/caches/"
CACHE_DATA_DIRECTORY = re.compile(rf"{CACHE_PREFIX}[^/]+/\d+/data/[^/]+/")
CACHE_STEPS = [
    *[("PUT", f"{CACHES}.*/{name}/", 3) for name in ("uses", "data", "entries")],
    ("GET", f"{CACHES}.*/entries/", 3),
    ("DELETE", CACHES, 0),
]
PART_FILE = re.compile(r"/_parts/[0-9a-f]{16}/(?P<output_name>[^/]+)/[0-9a-f]{16}/")
# See side_files/.
COMMAND_NAMES = ("awk", "awk", "python")
COMMAND_SIGNALS = (signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGUSR1)
DECISION_DELAY_MILLIS = 1500
UPLOAD_TIMEOUT_SECONDS = 12
TRIGGER_TIMEOUT_SECONDS = 4
TASK_START_TIMEOUT_SECONDS = 40
# Below the 15 s after which the failures of the only remaining worker rightly fail a job.
BROKEN_WORKER_SECONDS = 8
# The longest exceeds the 75 s after which the check `stalls` rejects an idle running job.
REPLACEMENT_DELAYS_SECONDS = (15, 30, 90)


class ExtendedFaults(PowerFaults):
    def offer_trigger(self, name: str, fault_name: str) -> None:
        """Record the fault only if job code takes the trigger file `name`."""
        trigger = self.recorder.trigger_directory / name
        with self.reserve_resources(name):
            trigger.touch()
            wait_until(lambda: not trigger.exists(), TRIGGER_TIMEOUT_SECONDS)
            try:
                trigger.unlink()
            except FileNotFoundError:
                self.record_fault(fault_name, [])

    def inject_task_crash(self) -> None:
        method = self.generator.choice(["exit", "KILL", "SEGV"])
        self.offer_trigger(method, f"task_crash_{method.lower()}")

    def inject_hanging_command(self) -> None:
        """Record the fault only if a command creates `taken` in the trigger directory."""
        trigger = self.recorder.trigger_directory / "hang"
        with self.reserve_resources("hang"):
            trigger.mkdir()
            wait_until((trigger / "taken").exists, TRIGGER_TIMEOUT_SECONDS)
            withdrawn_trigger = trigger.rename(trigger.with_name("withdrawn"))
            if (withdrawn_trigger / "taken").exists():
                self.record_fault("hanging_command", [])
            shutil.rmtree(withdrawn_trigger)

    def inject_broken_worker_restarts(self) -> None:
        """Leave only the misconfigured worker, and restart it once it has failed some tasks."""
        *healthy_workers, broken_worker = self.workers
        with self.reserve_resources(*self.workers):
            with self.stop_nodes("broken_worker_restarts", healthy_workers):
                for _ in range(3):
                    time.sleep(BROKEN_WORKER_SECONDS / 3)
                    broken_worker.stop_process()
                    broken_worker.start_process()
            # Otherwise a concurrent fault could extend the period without a healthy worker.
            self.sleep_randomly(4, 6)

    def inject_worker_file_damage(self) -> None:
        """For up to 3 s, corrupt or delete any files of some workers, short-lived ones too."""
        workers = self.choose_nodes(self.workers)
        self.record_fault("partition_corruption", workers)
        self.record_fault("worker_file_damage", workers)
        for _ in range(self.generator.choice([1, 3, 10])):
            for worker in workers:
                for path in self.choose_files(
                    worker.data_directory, includes_jars=True
                ):
                    if self.generator.random() < 0.2:
                        path.unlink(missing_ok=True)
                    else:
                        self.corrupt_file(path)
            time.sleep(0.3)

    def inject_worker_store_partition(self) -> None:
        if not self.store_node.command_prefix:
            # On loopback, all nodes share one network namespace.
            raise ResourceBusyError
        workers = self.generator.sample(self.workers, self.generator.choice([1, 1, 3]))
        with self.reserve_resources("network"):
            self.record_fault("worker_store_partition", workers)
            with network.partition_nodes(workers, [self.store_node]):
                self.sleep_randomly(3, 8)
            self.record_fault("heal", [])

    def revoke_workers(self, name: str, workers: list[Node]) -> None:
        """Stop `workers` at the same time, with or without a notice, and erase their disks."""
        notice_seconds = self.generator.choice([0, 0, NOTICE_SECONDS])
        self.record_fault(name, workers, notice_seconds)
        with ThreadPoolExecutor(len(workers)) as executor:
            list(executor.map(lambda node: node.stop_process(notice_seconds), workers))
        for worker in workers:
            worker.erase_disk()

    def inject_correlated_loss(self) -> None:
        workers = self.generator.sample(self.workers, max(1, len(self.workers) // 3))
        with self.reserve_resources(*workers):
            self.revoke_workers("correlated_loss", workers)
            self.sleep_randomly(0, 2)
            for worker in workers:
                worker.start_process()

    def inject_fleet_resize(self) -> None:
        """Halve the fleet, and double it once further stages have started on the other half."""
        workers = self.generator.sample(self.workers, (len(self.workers) + 1) // 2)
        with self.reserve_resources(*workers):
            self.revoke_workers("fleet_resize", workers)
            self.sleep_randomly(2, 5)
            self.wait_for_task_progress()
            for worker in workers:
                worker.start_process()
        self.sleep_randomly(2, 4)

    def inject_half_fleet_and_leader_loss(self) -> None:
        """Lose both at once. The survivors rebuild the lost data before replacements start."""
        workers = self.generator.sample(self.workers, (len(self.workers) + 1) // 2)
        self.wait_for_task_progress()
        leader = self.find_leader()
        with self.reserve_resources(*workers, leader):
            with self.stop_nodes("coordinator_kill", [leader]):
                self.revoke_workers("half_fleet_and_leader_loss", workers)
                self.sleep_randomly(2, 8)
            time.sleep(self.generator.choice(REPLACEMENT_DELAYS_SECONDS))
            for worker in workers:
                worker.start_process()

    def wait_for_task_start(self, operator_pattern: str) -> None:
        def count_starts() -> int:
            return sum(
                len(re.findall(rf" {operator_pattern} \d+ start ", path.read_text()))
                for path in self.recorder.directory.glob("*.tasks")
            )

        start_count = count_starts()
        wait_until(lambda: count_starts() > start_count, TASK_START_TIMEOUT_SECONDS)

    def inject_worker_timeouts(self) -> None:
        """Have the leader write off attempts that are almost complete, and adopt them again."""
        with self.reserve_resources(*self.workers):
            self.wait_for_task_start(r"probe-\w+")
            self.sleep_randomly(3, 4)
            with self.pause_nodes("worker_pause", self.workers):
                self.sleep_randomly(4, 5)

    def inject_leaderless_rebuild(self) -> None:
        """Lose a completed stage, and then all coordinators until the leased rebuilds have ended."""
        with self.reserve_resources(*self.workers, *self.coordinators):
            self.wait_for_task_start("probe-shuffled")
            with self.stop_nodes("worker_kill", self.workers):
                for worker in self.workers:
                    worker.erase_disk()
            self.wait_for_task_start("probe-read")
            with self.stop_nodes("coordinator_kill", self.coordinators):
                self.sleep_randomly(10, 12)

    def inject_leaderless_worker_loss(self) -> None:
        """Lose all coordinators, and a worker in the middle of its tasks."""
        with self.reserve_resources(*self.workers, *self.coordinators):
            self.wait_for_task_start("probe-shuffled")
            self.sleep_randomly(3, 4)
            with (
                self.stop_nodes("coordinator_kill", self.coordinators),
                self.stop_nodes("worker_kill", self.workers[:1]),
            ):
                self.sleep_randomly(6, 8)

    def inject_upload_delay(self) -> None:
        """Hold the uploads of parts, whose attempts have left their slots to other tasks."""
        with self.reserve_resources(self.store_node):
            self.wait_for_task_start("probe-shuffled")
            self.record_fault("upload_delay", [])
            self.store.add_rule("PUT", PARTS, "HOLD_BEFORE", 0, ALL_REQUESTS)
            self.sleep_randomly(22, 26)
            self.clear_store_faults()

    def inject_decision_delay(self) -> None:
        """Delay each write to the decision log, so that any step that omits its wait precedes it."""
        with self.reserve_resources(self.store_node):
            self.record_fault("decision_delay", [])
            self.store.add_rule(
                "PUT", DECISIONS, "DELAY", 0, ALL_REQUESTS, DECISION_DELAY_MILLIS
            )
            self.sleep_randomly(8, 12)
            self.clear_store_faults()

    def inject_multiple_empty_disks(self) -> None:
        """At least one member keeps its disk, so the group must repair itself."""
        count = self.generator.choice([2, *range(2, len(self.coordinators))])
        nodes = self.generator.sample(self.coordinators, count)
        with self.reserve_resources(*nodes, "membership"):
            self.require_all_members()
            with self.stop_nodes("multiple_empty_disks", nodes):
                for node in nodes:
                    node.erase_disk()
                self.sleep_randomly(0, 1)

    def inject_all_empty_disks(self) -> None:
        """Nobody runs `recover`. Other faults either meet the recovery, or are kept from it."""
        is_undisturbed = self.generator.random() < 0.5
        resources: list[Node | str] = [*self.coordinators, "membership"]
        if is_undisturbed:
            resources += [self.store_node, "network"]
        with self.reserve_resources(*resources):
            with self.stop_nodes("all_empty_disks", self.coordinators):
                for node in self.coordinators:
                    node.erase_disk()
                self.sleep_randomly(0, 1)
            if is_undisturbed and not wait_until(self.has_leader, RECOVERY_SECONDS):
                raise RuntimeError(f"no leader {RECOVERY_SECONDS} s after empty disks")
        wait_until(self.has_leader, RECOVERY_SECONDS)

    def inject_long_store_outage(self) -> None:
        """Kill or pause the store, or let it reply 503, until jobs must be stalled."""
        name = self.generator.choice(["store_kill", "store_pause", "store_slow_down"])
        with self.reserve_resources(self.store_node):
            with contextlib.ExitStack() as stack:
                if name == "store_kill":
                    stack.enter_context(self.stop_nodes(name, [self.store_node]))
                elif name == "store_pause":
                    stack.enter_context(self.pause_nodes(name, [self.store_node]))
                else:
                    self.record_fault(name, [])
                    self.store.add_rule(
                        "*", PRODUCT_OBJECTS, "SLOW_DOWN", 0, ALL_REQUESTS
                    )
                self.wait_during_store_outage(7, 10)
            self.clear_store_faults()

    def inject_output_damage(self) -> None:
        """Damage, replace or delete parts of a job, while the store holds its commit's listing."""
        with self.hold_request([("PUT", PARTS, 6)], UPLOAD_TIMEOUT_SECONDS):
            request = self.store.list_held_requests()[0]
            match = re.match(r".*_parts/([0-9a-f]{16})/", request["key"])
            assert match
            prefix = f"{request['bucket']}/{match[0]}"
            self.store.add_rule(
                "LIST", f"^{re.escape(prefix)}", "HOLD_BEFORE", 0, ALL_REQUESTS
            )
            # Otherwise a second attempt has won, and the commit may have checked the parts.
            _, report = self.api.call_leader("progress", f"GET /v1/jobs/{match[1]}")
            if all(
                stage["finished_task_count"] == stage["task_count"]
                for stage in report.get("stages", [])
            ):
                raise ResourceBusyError
            # The job's other parts arrive meanwhile.
            self.sleep_randomly(0.2, 1)
            directory = self.store_node.data_directory / prefix
            paths = [
                path
                for path in self.choose_files(directory)
                if PART_FILE.search(str(path))
            ]
            if not paths:
                raise ResourceBusyError
            output_names = {
                name for path in paths for name in PART_FILE.findall(str(path))
            }
            targets = [match[1], *sorted(output_names)]
            self.recorder.record_event(
                Fault("output_damage", time.time(), targets, len(paths))
            )
            for path in paths:
                action = self.generator.choice(["corrupt", "corrupt", "delete", "move"])
                with contextlib.suppress(FileNotFoundError):
                    if action == "corrupt":
                        self.corrupt_file(path)
                    elif action == "delete":
                        path.unlink()
                    else:
                        path.replace(self.generator.choice(paths))

    def record_cache_damage(self, paths: list[Path]) -> None:
        if not paths:
            raise ResourceBusyError
        directory = self.store_node.data_directory
        targets = [str(path.relative_to(directory)) for path in paths]
        self.recorder.record_event(Fault("cache_damage", time.time(), targets))

    def inject_cache_damage(self) -> None:
        paths = self.choose_files(self.store_node.data_directory / CACHE_PREFIX)
        self.record_cache_damage(paths)
        for path in paths:
            if self.generator.random() < 0.3:
                path.unlink(missing_ok=True)
            else:
                self.corrupt_object(path)
        self.inject_worker_kill()

    def inject_silent_cache_damage(self) -> None:
        """Damage one file of an intact entry, so that no other damage reveals it."""
        paths = [
            (match[0], path)
            for path in self.choose_files(self.store_node.data_directory / CACHE_PREFIX)
            if (match := CACHE_DATA_DIRECTORY.search(str(path)))
            and match[0] not in self.affected_names
        ]
        if not paths:
            raise ResourceBusyError
        entry_directory, path = self.generator.choice(paths)
        self.affected_names.add(entry_directory)
        self.record_cache_damage([path])
        self.flip_bit_silently(path)

    def is_command(self, pid: int) -> bool:
        """Only commands have their working directory on a worker's disk."""
        directory = Path(f"/proc/{pid}/cwd").readlink()
        return any(directory.is_relative_to(worker.disk) for worker in self.workers)

    def inject_command_signal(self) -> None:
        """End one process of a command or batch function, as the OOM killer does.

        A job has this fault at most once, because repeated failures rightly fail it.
        """

        def try_signaling() -> bool:
            for process in list_live_processes():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    if process.name.startswith(name) and self.is_command(process.pid):
                        os.kill(process.pid, number)
                        return True
            return False

        def list_unfinished_keys() -> set[str]:
            return set(self.clients.submissions) - self.clients.ended_keys

        name = self.generator.choice(COMMAND_NAMES)
        number = self.generator.choice(COMMAND_SIGNALS)
        with self.reserve_resources("command"):
            if list_unfinished_keys() & self.affected_names:
                raise ResourceBusyError
            if not wait_until(try_signaling, TRIGGER_TIMEOUT_SECONDS):
                raise ResourceBusyError
            self.affected_names.update(list_unfinished_keys())
            self.recorder.record_event(
                Fault("command_signal", time.time(), [name], number)
            )

    def inject_cache_step_fault(self) -> None:
        self.interrupt_leader(CACHE_STEPS, 6)

    def inject_export_step_fault(self) -> None:
        self.interrupt_leader(EXPORT_STEPS, UPLOAD_TIMEOUT_SECONDS)

    def inject_multipart_step_fault(self) -> None:
        names = ["worker_kill", "worker_kill", "worker_pause", "coordinator_kill"]
        with self.hold_request([("POST", UPLOADS, 1)], UPLOAD_TIMEOUT_SECONDS):
            self.apply_fault(self.generator.choice(names))

    def inject_multipart_transfer_fault(self) -> None:
        """Apply a fault just after a step of a multipart upload, usually its creation."""
        with self.hold_request([("POST", UPLOADS, 0)], UPLOAD_TIMEOUT_SECONDS):
            key = self.store.list_held_requests()[0]["key"]
        if self.generator.random() < 0.6:
            names = ["worker_kill", "store_kill", "partition_corruption", "full_disk"]
            self.sleep_randomly(0, 0.1)
            self.apply_fault(self.generator.choice(names))
            return
        method = self.generator.choice(["PUT", "POST", "*"])
        action = self.generator.choice(["DROP_REPLY", "DROP_REPLY", "SLOW_DOWN"])
        count = self.generator.choice([1, 3, ALL_REQUESTS])
        with self.reserve_resources(self.store_node):
            self.store.add_rule(method, key, action, 0, count)
            self.recorder.record_event(
                Fault(f"multipart_{action.lower()}", time.time(), [method, key], count)
            )
            # A request is retried for 15 s, after which the upload is aborted.
            time.sleep(self.generator.choice([2, 17]) if count == ALL_REQUESTS else 2)
            self.clear_store_faults()
