"""The faults. Each `inject_` method applies one, waits, and undoes it."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import network
from promises.clients import Clients, wait_until
from promises.disks import resize_disk
from promises.history import Fault, Recorder
from promises.nodes import NOTICE_SECONDS, Node
from promises.store_client import ALL_REQUESTS

DECISIONS = "^cluster/state/decisions/"
CHECKPOINTS = "^cluster/state/checkpoints/"
PARTS = "^output/.*_parts/"
MANIFESTS = r"^output/.*_manifest\.json$"
PRODUCT_OBJECTS = "^(cluster|output|input|samples)/"
# Method, key pattern, and the largest number of requests to skip.
LEADER_STEPS = [
    *[("PUT", DECISIONS, 6)] * 4,
    *[("PUT", MANIFESTS, 0)] * 3,
    ("PUT", "^cluster/state/jars/", 0),
    ("HEAD", MANIFESTS, 1),
    ("LIST", PARTS, 3),
    ("LIST", CHECKPOINTS, 2),
    ("DELETE", CHECKPOINTS, 2),
    ("DELETE", PARTS, 0),
]
WORKER_STEPS = [("PUT", CHECKPOINTS, 12), ("PUT", PARTS, 12)]


class ResourceBusyError(Exception):
    """Another fault is using a node or resource that this fault needs."""


class Reservations:
    """Keeps concurrent faults from undoing each other."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        # The jobs and cache entries that have had a fault which must not recur.
        self.affected_names: set[str] = set()
        self.lock = threading.Lock()

    @contextlib.contextmanager
    def reserve_resources(self, *resources: Node | str) -> Iterator[None]:
        names = {item if isinstance(item, str) else item.name for item in resources}
        with self.lock:
            if names & self.names:
                raise ResourceBusyError
            self.names |= names
        try:
            yield
        finally:
            with self.lock:
                self.names -= names


class ProcessFaults:
    """Faults that need only the nodes of this machine."""

    def __init__(
        self,
        generator: random.Random,
        nodes: list[Node],
        recorder: Recorder,
        reservations: Reservations,
    ) -> None:
        self.generator = generator
        self.nodes = nodes
        self.workers = [node for node in nodes if node.role == "worker"]
        self.recorder = recorder
        self.reserve_resources = reservations.reserve_resources
        self.affected_names = reservations.affected_names

    def record_fault(self, name: str, nodes: list[Node], value: float = 0) -> None:
        self.recorder.record_event(
            Fault(name, time.time(), [node.process_name for node in nodes], value)
        )

    def apply_fault(self, name: str) -> None:
        getattr(self, f"inject_{name}")()

    def sleep_randomly(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(self.generator.uniform(min_seconds, max_seconds))

    def wait_for_task_progress(self, max_bytes: int = 4000, timeout: float = 8) -> None:
        """Keep most faults from hitting a cluster that is idle after the previous fault."""

        def count_bytes() -> int:
            return sum(
                path.stat().st_size for path in self.recorder.directory.glob("*.tasks")
            )

        # A line of a task log has about 50 bytes.
        target_count = count_bytes() + self.generator.randint(1, max_bytes)
        wait_until(lambda: count_bytes() >= target_count, timeout)

    def choose_nodes(self, nodes: list[Node]) -> list[Node]:
        count = self.generator.choice([1, 1, 2, len(nodes)])
        return self.generator.sample(nodes, min(count, len(nodes)))

    @contextlib.contextmanager
    def stop_nodes(self, name: str, nodes: list[Node]) -> Iterator[None]:
        self.record_fault(name, nodes)
        for node in nodes:
            node.stop_process()
        yield
        for node in nodes:
            node.start_process()

    @contextlib.contextmanager
    def pause_nodes(self, name: str, nodes: list[Node]) -> Iterator[None]:
        self.record_fault(name, nodes)
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for node in nodes:
                node.send_signal(signal.SIGCONT)
            self.record_fault("resume", nodes)

    def flip_bit(self, descriptor: int, offset: int) -> None:
        if byte := os.pread(descriptor, 1, offset):
            flipped = byte[0] ^ (1 << self.generator.randrange(8))
            os.pwrite(descriptor, bytes([flipped]), offset)

    def corrupt_file(self, path: Path) -> None:
        """Flip one bit or truncate the file. Trailing zeros are preallocated, and skipped."""
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if length := len(file.read().rstrip(b"\0")):
                offset = self.generator.randrange(length)
                if self.generator.random() < 0.3:
                    file.truncate(offset)
                else:
                    self.flip_bit(file.fileno(), offset)

    def flip_bit_silently(self, path: Path) -> None:
        """Keep the inode, the length and the modification time, and with them the ETag."""
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            status = os.stat(file.fileno())
            if status.st_size:
                self.flip_bit(file.fileno(), self.generator.randrange(status.st_size))
                os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))

    def corrupt_object(self, path: Path) -> None:
        """Half of the damaged objects keep their ETag."""
        if zlib.crc32(path.name.encode()) % 2:
            self.flip_bit_silently(path)
        else:
            self.corrupt_file(path)

    def choose_files(self, directory: Path, includes_jars: bool = False) -> list[Path]:
        share = self.generator.choice([0.1, 0.5, 1])
        return [
            Path(parent, name)
            for parent, _, names in os.walk(directory)
            for name in names
            if (includes_jars or not name.endswith(".jar"))
            and self.generator.random() < share
        ]

    def inject_worker_kill(self) -> None:
        workers = self.choose_nodes(self.workers)
        with self.reserve_resources(*workers), self.stop_nodes("worker_kill", workers):
            if self.generator.random() < 0.5:
                for worker in workers:
                    worker.erase_disk()
            self.sleep_randomly(0, 1)
        self.sleep_randomly(1, 3)

    def inject_worker_notice(self) -> None:
        workers = self.choose_nodes(self.workers)
        notice_seconds = self.generator.uniform(0.1, NOTICE_SECONDS)
        with self.reserve_resources(*workers), ThreadPoolExecutor() as executor:
            self.record_fault("worker_notice", workers, notice_seconds)
            for future in [
                executor.submit(worker.stop_process, notice_seconds)
                for worker in workers
            ]:
                future.result()
            for worker in workers:
                worker.start_process()
        self.sleep_randomly(1, 3)

    def inject_worker_pause(self) -> None:
        workers = self.choose_nodes(self.workers)
        with (
            self.reserve_resources(*workers),
            self.pause_nodes("worker_pause", workers),
        ):
            self.sleep_randomly(1, 6)

    def inject_partition_corruption(self) -> None:
        workers = self.choose_nodes(self.workers)
        self.record_fault("partition_corruption", workers)
        for worker in workers:
            for path in self.choose_files(worker.data_directory):
                self.corrupt_file(path)
        self.sleep_randomly(0.5, 2)


class ClusterFaults(ProcessFaults):
    """Faults that need every node of the cluster on this machine."""

    def __init__(
        self,
        generator: random.Random,
        nodes: list[Node],
        clients: Clients,
        reservations: Reservations,
    ) -> None:
        super().__init__(generator, nodes, clients.recorder, reservations)
        self.clients = clients
        self.api = clients.create_api_client()
        self.store = clients.store
        self.store_node = next(node for node in nodes if node.role == "store")
        self.coordinators = [node for node in nodes if node.role == "coordinator"]

    def wait_for_task_progress(self, max_bytes: int = 4000, timeout: float = 8) -> None:
        """Random programs write no task log."""
        if self.clients.configuration.has_programs:
            self.sleep_randomly(0, timeout / 2)
        else:
            super().wait_for_task_progress(max_bytes, timeout)

    def find_leader(self) -> Node:
        for _ in self.coordinators:
            call, _reply = self.api.call_leader("list", "GET /v1/jobs")
            if call.status == 200:
                return next(
                    node for node in self.coordinators if node.address == call.address
                )
        raise ResourceBusyError

    def choose_coordinators(self) -> list[Node]:
        if len(self.coordinators) > 3 and self.generator.random() < 0.5:
            # The leader and one or two followers: the largest minority, or a majority.
            leader = self.find_leader()
            followers = [node for node in self.coordinators if node is not leader]
            return [
                leader,
                *self.generator.sample(followers, self.generator.choice([1, 1, 2])),
            ]
        return (
            [self.find_leader()]
            if self.generator.random() < 0.6
            else self.choose_nodes(self.coordinators)
        )

    def wait_for_completed_job(self, timeout: float) -> None:
        completed_count = len(self.clients.completed_job_ids)
        wait_until(
            lambda: len(self.clients.completed_job_ids) > completed_count, timeout
        )

    def require_all_members(self) -> None:
        """Losing a disk while a member is joining would lose the quorum."""
        roles = sorted(self.api.get_role(node.address) for node in self.coordinators)
        if roles != ["follower"] * (len(roles) - 1) + ["leader"]:
            raise ResourceBusyError
        self.find_leader()

    def inject_worker_shortage(self) -> None:
        workers = self.generator.sample(
            self.workers, len(self.workers) - self.generator.randrange(3)
        )
        with (
            self.reserve_resources(*workers),
            self.stop_nodes("worker_shortage", workers),
        ):
            self.sleep_randomly(5, 7)
        self.sleep_randomly(1, 3)

    def inject_coordinator_kill(self) -> None:
        nodes = self.choose_coordinators()
        with self.reserve_resources(*nodes), self.stop_nodes("coordinator_kill", nodes):
            self.sleep_randomly(0, 2)
        self.sleep_randomly(1, 4)

    def inject_coordinator_pause(self) -> None:
        nodes = self.choose_coordinators()
        with (
            self.reserve_resources(*nodes),
            self.pause_nodes("coordinator_pause", nodes),
        ):
            self.sleep_randomly(0.5, 4)

    def pause_until_later_commit(
        self, leader: Node, before_resuming: Callable[[], None]
    ) -> None:
        """The former leader resumes with a request in its socket that follows the commit."""
        self.api.get_role(leader.address)
        with self.pause_nodes("former_leader", [leader]):
            time.sleep(1)
            self.wait_for_completed_job(10)
            before_resuming()
            self.api.send_request(
                leader.address,
                "list",
                "GET /v1/jobs",
                after_sending=lambda: leader.send_signal(signal.SIGCONT),
            )

    def inject_former_leader(self) -> None:
        leader = self.find_leader()
        with self.reserve_resources(leader):
            self.pause_until_later_commit(leader, lambda: None)

    def inject_empty_disk(self) -> None:
        node = self.choose_coordinators()[0]
        with self.reserve_resources(node, "membership"):
            self.require_all_members()
            with self.stop_nodes("empty_disk", [node]):
                node.erase_disk()
                self.sleep_randomly(0, 1)

    def inject_corrupt_disk(self) -> None:
        node = self.choose_coordinators()[0]
        with self.reserve_resources(node, "membership"):
            self.require_all_members()
            with self.stop_nodes("corrupt_disk", [node]):
                for path in self.choose_files(node.data_directory):
                    self.corrupt_file(path)
            self.sleep_randomly(3, 5)

    def inject_outdated_disk(self) -> None:
        nodes = self.choose_nodes(self.coordinators)
        with self.reserve_resources(*nodes, "membership"):
            self.require_all_members()
            with self.pause_nodes("disk_backup", nodes):
                time.sleep(0.05)
                for node in nodes:
                    shutil.copytree(node.data_directory, node.disk / "backup")
            self.sleep_randomly(1, 4)
            with self.stop_nodes("outdated_disk", nodes):
                for node in nodes:
                    node.erase_disk()
                    (node.disk / "backup").rename(node.data_directory)
            self.sleep_randomly(3, 5)

    def recover_group(self, lost_nodes: list[Node]) -> None:
        command = [
            self.clients.workload.launcher,
            "coordinator",
            "recover",
            f"--store={self.clients.deployment.get_store_uri()}",
        ]
        environment = self.clients.workload.create_environment(self.store_node.address)
        with self.stop_nodes("recovery", lost_nodes):
            for node in lost_nodes:
                node.erase_disk()
            with (self.recorder.directory / "recover.log").open("a") as log:

                def run_command() -> bool:
                    return not subprocess.call(
                        command, env=environment, stdout=log, stderr=log
                    )

                if not wait_until(run_command, 60):
                    raise RuntimeError(
                        "coordinator recover kept failing; see recover.log"
                    )
            self.record_fault("recovered", [])

    def inject_recovery(self) -> None:
        """Lose most or all disks, or fence a group that is intact."""
        count = self.generator.choice([0, 2, 2, 3, 3])
        # Of five coordinators, 0, 3 or 5.
        nodes = self.generator.sample(
            self.coordinators, count * len(self.coordinators) // 3
        )
        with self.reserve_resources(*self.coordinators, "membership"):
            self.recover_group(nodes)
            self.sleep_randomly(3, 6)

    def inject_network_partition(self) -> None:
        choice = self.generator.random()
        if choice < 0.4:
            side = [
                *(
                    self.choose_coordinators()
                    if len(self.coordinators) > 3
                    else [self.find_leader()]
                ),
                *self.generator.sample(self.workers, self.generator.randrange(3)),
            ]
        else:
            side = self.generator.sample(self.nodes, self.generator.randint(1, 4))
        other_side = [node for node in self.nodes if node not in side]
        if self.generator.random() < 0.5:
            # The remaining nodes reach both sides.
            other_side = self.generator.sample(
                other_side, self.generator.randint(1, len(other_side))
            )
        if self.generator.random() < 0.5:
            side, other_side = other_side, side
        name = self.generator.choice(
            ["partition", "partition", "one_way_packets", "one_way_connections"]
        )
        apply_partition = {
            "partition": network.partition_nodes,
            "one_way_packets": network.drop_packets,
            "one_way_connections": network.block_connections,
        }[name]
        with self.reserve_resources("network"):
            self.recorder.record_event(
                Fault(
                    name,
                    time.time(),
                    [
                        *(node.name for node in side),
                        "->",
                        *(node.name for node in other_side),
                    ],
                )
            )
            with apply_partition(side, other_side):
                seconds = self.generator.uniform(1, 6)
                for nodes, peers in ((side, other_side), (other_side, side)):
                    if name == "partition" and all(
                        node in peers for node in self.coordinators
                    ):
                        self.record_fault("coordinators_unreachable", nodes, seconds)
                time.sleep(seconds)
            self.record_fault("heal", [])

    def inject_clock_step(self) -> None:
        nodes = (
            self.choose_coordinators()
            if self.generator.random() < 0.6
            else self.choose_nodes(self.workers)
        )
        # S3 refuses signatures that are more than 15 minutes off.
        step_seconds = self.generator.choice([-600, -30, -3, 3, 30, 600])
        with self.reserve_resources("clock"):
            self.record_fault("clock_step", nodes, step_seconds)
            for node in nodes:
                set_clock_offset(node, step_seconds)
            self.sleep_randomly(2, 5)
            for node in nodes:
                set_clock_offset(node, 0)

    def inject_full_disk(self) -> None:
        output_directory = self.clients.deployment.output_directory
        nodes = self.generator.choice(
            [self.choose_nodes(self.workers)] * 2
            + [self.choose_nodes(self.coordinators), [self.store_node], []]
        )
        disks = [node.disk for node in nodes] or (
            [output_directory] if output_directory else []
        )
        with self.reserve_resources(*nodes, "disk_size"):
            self.record_fault("full_disk", nodes)
            for disk in disks:
                # The size cannot be less than the usage, which changes concurrently.
                while not resize_disk(disk, str(shutil.disk_usage(disk).used + 4096)):
                    pass
            self.sleep_randomly(1, 5)
            for disk in disks:
                resize_disk(disk, self.clients.configuration.disk_size)
            self.record_fault("free_disk", nodes)

    def inject_checkpoint_corruption(self) -> None:
        directory = self.store_node.data_directory
        paths = self.choose_files(directory / "cluster/state/checkpoints")
        if not paths:
            raise ResourceBusyError
        targets = [str(path.relative_to(directory)) for path in paths]
        self.recorder.record_event(Fault("checkpoint_corruption", time.time(), targets))
        for path in paths:
            self.corrupt_object(path)
        self.inject_worker_kill()

    def inject_store_kill(self) -> None:
        with self.reserve_resources(self.store_node):
            with self.stop_nodes("store_kill", [self.store_node]):
                self.sleep_randomly(0, 3)
            self.clear_store_faults()

    def clear_store_faults(self) -> None:
        def try_clearing() -> bool:
            with contextlib.suppress(OSError):
                self.store.clear_faults()
                return True
            return False

        if not wait_until(try_clearing, 60):
            raise RuntimeError(f"the store at {self.store.address} does not answer")

    def inject_store_errors(self) -> None:
        action = self.generator.choice(
            [
                "DELAY",
                "SLOW_DOWN",
                "CONFLICT",
                "DROP_REPLY",
                "DROP_REPLY",
                "TRUNCATE_REPLY",
            ]
        )
        method = {"TRUNCATE_REPLY": "GET", "CONFLICT": "PUT"}.get(
            action
        ) or self.generator.choice(["*", "PUT"])
        patterns = [DECISIONS, MANIFESTS]
        pattern = self.generator.choice(
            patterns
            if action == "CONFLICT"
            else [*patterns, CHECKPOINTS, PARTS, PRODUCT_OBJECTS]
        )
        count = self.generator.choice([1, 3, ALL_REQUESTS])
        with self.reserve_resources(self.store_node):
            self.recorder.record_event(
                Fault(f"store_{action.lower()}", time.time(), [method, pattern], count)
            )
            self.store.add_rule(
                method, pattern, action, 0, count, self.generator.choice([200, 1500])
            )
            self.sleep_randomly(1, 4)
            self.clear_store_faults()

    def wait_during_store_outage(self, min_seconds: float, max_seconds: float) -> None:
        """Sleep, and record that the cluster's store is unreachable for that long."""
        seconds = self.generator.uniform(min_seconds, max_seconds)
        if not self.clients.deployment.store_directory:
            self.record_fault("store_unreachable", [], seconds)
        time.sleep(seconds)

    def inject_store_outage(self) -> None:
        """Reply 503 for longer than the 15 s for which a request is retried."""
        with self.reserve_resources(self.store_node):
            self.record_fault("store_outage", [])
            self.store.add_rule("*", PRODUCT_OBJECTS, "SLOW_DOWN", 0, ALL_REQUESTS)
            self.wait_during_store_outage(16, 19)
            self.clear_store_faults()

    @contextlib.contextmanager
    def hold_request(
        self, steps: list[tuple[str, str, int]], timeout: float = 4
    ) -> Iterator[None]:
        """Enter while a request of one protocol step is held in the store."""
        method, pattern, max_skip = self.generator.choice(steps)
        action = self.generator.choice(["HOLD_BEFORE", "HOLD_AFTER"])
        with self.reserve_resources(self.store_node):
            try:
                self.store.add_rule(
                    method, pattern, action, self.generator.randint(0, max_skip)
                )
                if not wait_until(self.store.list_held_requests, timeout):
                    raise ResourceBusyError
                key = self.store.list_held_requests()[0]["key"]
                self.recorder.record_event(
                    Fault(action.lower(), time.time(), [method, pattern, key])
                )
                yield
            finally:
                self.clear_store_faults()

    def inject_leader_step_fault(self) -> None:
        self.interrupt_leader(LEADER_STEPS, 4)

    def interrupt_leader(self, steps: list[tuple[str, str, int]], timeout: int) -> None:
        leader = self.find_leader()
        action = self.generator.choice(["kill", "kill", "pause", "pause", "recover"])
        with (
            self.reserve_resources(*self.coordinators, "membership"),
            self.hold_request(steps, timeout),
        ):
            if action == "pause":
                self.pause_until_later_commit(leader, self.clear_store_faults)
                return
            if action == "kill":
                with self.stop_nodes("coordinator_kill", [leader]):
                    self.sleep_randomly(0, 1)
            else:
                with self.pause_nodes("former_leader", [leader]):
                    self.recover_group(
                        [node for node in self.coordinators if node is not leader]
                    )
            if self.generator.random() < 0.5:
                self.wait_for_completed_job(6)

    def inject_worker_step_fault(self) -> None:
        with self.hold_request(WORKER_STEPS):
            self.generator.choice(
                [
                    self.inject_worker_kill,
                    self.inject_worker_pause,
                    self.inject_coordinator_kill,
                ]
            )()


def set_clock_offset(node: Node, seconds: int) -> None:
    """Replace the file from which libfaketime reads the node's clock offset."""
    path = node.clock_file
    path.with_suffix(".new").write_text(f"{seconds:+}\n")
    path.with_suffix(".new").rename(path)


def list_fault_names(faults_type: type[ProcessFaults]) -> list[str]:
    return [
        name.removeprefix("inject_")
        for name in dir(faults_type)
        if name.startswith("inject_")
    ]


def run_faults(
    faults: ProcessFaults, names: list[str], is_finished: Callable[[], bool]
) -> None:
    """Inject randomly chosen faults, one after the other, until `is_finished` returns true."""
    faults.wait_for_task_progress()
    while not is_finished():
        try:
            faults.apply_fault(faults.generator.choice(names))
            if faults.generator.random() < 0.8:
                faults.wait_for_task_progress()
        except ResourceBusyError:
            time.sleep(0.2)
