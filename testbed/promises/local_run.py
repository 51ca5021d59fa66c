"""One run on this machine, inside its own mount, network and PID namespaces."""

import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises import network
from promises.caching_clients import CachingClients
from promises.clients import STORE_PATH, Clients, Deployment
from promises.configuration import get_configuration, has_only_coordinator_kills
from promises.disks import mount_disk, mount_ext4_disk
from promises.extended_faults import ExtendedFaults
from promises.faults import (
    ClusterFaults,
    Reservations,
    list_fault_names,
    run_faults,
    set_clock_offset,
)
from promises.history import Recorder
from promises.nodes import CLOCK_LINK_NAME, Node
from promises.program_clients import ProgramClients
from promises.retaining_clients import RetainingClients
from promises.workload import SPARSE_FILE_BYTES, Workload

WIDE_TASK_LOG_BYTES = 2_000_000
MAX_FAULT_EXTENSION_SECONDS = 60
EXT4_DISK_SIZE = "512m"
SHARED_MEMORY_DIRECTORY = Path("/dev/shm")


def find_libfaketime() -> Path:
    for path in Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"):
        return path
    raise RuntimeError("clock steps need libfaketime (the Debian package of that name)")


def choose_fault_names(seed: int) -> list[str]:
    """Enable a few kinds of fault per run, so that each occurs often in that run."""
    if has_only_coordinator_kills(seed):
        return ["coordinator_kill"]
    configuration = get_configuration(seed)
    if configuration.has_long_tasks or configuration.has_ext4_disks:
        return list(configuration.fault_names)
    generator = random.Random(seed)
    names = generator.sample(list_fault_names(ClusterFaults), generator.randint(3, 6))
    names += generator.sample(
        ["worker_kill", "leader_step_fault", "network_partition"], 1
    )
    if "clock_step" in names and (
        configuration.has_directory_store or configuration.has_retention
    ):
        # A coordinator's clock sets the time of a decision's file. With retention, the
        # configuration selects the clock steps.
        names.remove("clock_step")
    return [*names, *configuration.fault_names]


def divide_fault_names(seed: int, names: list[str]) -> list[list[str]]:
    """Return the faults of each of two threads. Outages leave few programs to damage, so one has none."""
    configuration = get_configuration(seed)
    own_names = [name for name in names if name in configuration.fault_names]
    return [names, own_names if configuration.has_programs and own_names else names]


def disable_shared_memory(run_directory: Path) -> None:
    """Without a semaphore, libfaketime exports no FAKETIME_SHARED, which has a process id."""
    # run_directory can be inside it, and a mount with an open file cannot become read-only.
    for directory in (run_directory, SHARED_MEMORY_DIRECTORY):
        subprocess.run(["mount", "--rbind", directory, directory], check=True)
    subprocess.run(
        ["mount", "-o", "remount,bind,ro", SHARED_MEMORY_DIRECTORY], check=True
    )


def run_seed(
    seed: int,
    workload: Workload,
    directory: Path,
    fault_names: list[str],
    fault_seconds: float,
) -> None:
    """Record a history in `directory`. Without faults, record the expected output."""
    recorder = Recorder(directory)
    configuration = get_configuration(seed)
    disk_size = configuration.disk_size
    # libfaketime names its semaphores by process id, which repeats in each PID namespace.
    if not directory.resolve().is_relative_to(SHARED_MEMORY_DIRECTORY):
        mount_disk(SHARED_MEMORY_DIRECTORY, disk_size)
    # A command is reused only if the workers have equal variables.
    needs_equal_variables = "clock_step" in fault_names and (
        configuration.has_retention or configuration.has_programs
    )
    if needs_equal_variables:
        disable_shared_memory(directory)
    disks = mount_disk(directory / "disks", disk_size)
    if configuration.large_job_kind == "wide":
        mount_disk(workload.sparse_file.parent, disk_size)
        with workload.sparse_file.open("wb") as file:
            file.truncate(SPARSE_FILE_BYTES)
    # Workers on loopback use another handshake, so some runs have no separate addresses.
    uses_loopback = "network_partition" not in fault_names and seed % 3 == 0
    names = ["store"]
    names += [f"coordinator{index}" for index in range(configuration.coordinator_count)]
    names += [f"worker{index}" for index in range(configuration.worker_count)]
    addresses = [
        f"127.0.0.1:{7000 + 10 * index}"
        if uses_loopback
        else f"{network.SUBNET}.{10 + index}:7000"
        for index in range(len(names))
    ]
    deployment = Deployment(
        addresses[1 : 1 + configuration.coordinator_count],
        addresses[0],
        mount_disk(disks / "outputs", disk_size),
        # Inside the stand-in's data directory, where the clients read the cluster's store.
        store_directory=disks / "store/data" / STORE_PATH
        if configuration.has_directory_store
        else None,
    )
    nodes = [
        Node(
            name,
            address,
            mount_ext4_disk(disks / name, EXT4_DISK_SIZE)
            if configuration.has_ext4_disks and not name.startswith("worker")
            else mount_disk(disks / name, disk_size),
            workload,
            deployment,
            recorder,
        )
        for name, address in zip(names, addresses, strict=True)
    ]
    network.run_ip_commands(["link set lo up"])
    if not uses_loopback:
        network.connect_nodes(nodes)
    # No task can be divided on a single slot. The large jobs would take too long there.
    has_single_slot = not fault_names and not configuration.large_job_kind
    if has_single_slot:
        del nodes[2 + configuration.coordinator_count :]
        nodes[-1].slot_count = 1
    if fault_names and configuration.misconfiguration:
        nodes[-1].misconfigure_worker(configuration.misconfiguration)
    for index, node in enumerate(nodes):
        # The only worker of a failure-free run holds the data of the seed's whole fleet.
        if not has_single_slot:
            node.disk_budget = configuration.worker_disk_budget
        if node.role == "worker":
            node.has_default_port = configuration.has_default_ports
        if fault_names and configuration.has_mixed_locales and node.role != "store":
            node.set_locale(seed + index)
        if "clock_step" in fault_names and node.role != "store":
            set_clock_offset(node, 0)
            node.environment |= {
                "LD_PRELOAD": str(find_libfaketime()),
                "FAKETIME_TIMESTAMP_FILE": CLOCK_LINK_NAME
                if needs_equal_variables
                else str(node.clock_file),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                "FAKETIME_DISABLE_SHM": "1",
                "NO_FAKE_STAT": "1",
            }
        node.start_process()
    clients_type = RetainingClients if configuration.has_retention else Clients
    if configuration.has_branches:
        clients_type = CachingClients
    elif configuration.has_programs:
        clients_type = ProgramClients
    clients = clients_type(seed, workload, deployment, recorder)
    clients.worker_count = sum(node.role == "worker" for node in nodes)
    clients.wait_for_cluster()
    if not fault_names:
        workload.write_expected_files(clients.run_baseline())
        return

    def inject_faults() -> None:
        reservations = Reservations()
        faults = ExtendedFaults(random.Random(seed), nodes, clients, reservations)
        if configuration.large_job_kind == "wide":
            # Under faults the job barely advances, so they start at a random point of it.
            faults.wait_for_task_progress(WIDE_TASK_LOG_BYTES, 90)
        if configuration.has_ext4_disks and seed % 3:
            faults.commit_until_snapshot()
        end_time = time.time() + fault_seconds

        def is_finished() -> bool:
            is_short = len(clients.ended_keys) < configuration.min_job_count
            return time.time() > end_time + is_short * MAX_FAULT_EXTENSION_SECONDS

        with ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(
                    run_faults,
                    ExtendedFaults(
                        random.Random(f"{seed}-{index}"), nodes, clients, reservations
                    ),
                    names,
                    is_finished,
                )
                for index, names in enumerate(divide_fault_names(seed, fault_names))
            ]
            for future in futures:
                future.result()

    clients.run_load(inject_faults)
