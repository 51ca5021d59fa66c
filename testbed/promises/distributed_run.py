"""The parts of a run on separate machines. They share only a seed and an end time.

Partitions and power loss come from outside. After a power loss, run `serve` again.
"""

import random
import signal
import time
from pathlib import Path

from promises.clients import Clients, Deployment
from promises.faults import ProcessFaults, Reservations, list_fault_names
from promises.history import Recorder
from promises.nodes import Node
from promises.workload import Workload

# Each worker draws its faults independently of the others.
WORKER_FAULT_INTERVAL_SECONDS = (5, 25)


def serve_node(node: Node, seed: int, fault_end_time: float) -> None:
    """Supervise `node` until this process is killed. A worker gets faults of its own."""
    node.start_process()
    generator = random.Random(f"{seed}-{node.name}")
    faults = ProcessFaults(generator, [node], node.recorder, Reservations())
    while node.role == "worker" and time.time() < fault_end_time:
        faults.sleep_randomly(*WORKER_FAULT_INTERVAL_SECONDS)
        if time.time() < fault_end_time:
            faults.apply_fault(generator.choice(list_fault_names(ProcessFaults)))
    signal.pause()


def drive_clients(
    seed: int,
    workload: Workload,
    deployment: Deployment,
    directory: Path,
    fault_end_time: float,
) -> None:
    clients = Clients(seed, workload, deployment, Recorder(directory))
    clients.wait_for_cluster()
    clients.run_load(lambda: time.sleep(max(0, fault_end_time - time.time())))
