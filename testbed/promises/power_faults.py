"""Power losses, after which a coordinator's disk can also be empty, old or damaged."""

import shutil
import time
from pathlib import Path

from promises.clients import wait_until
from promises.disks import cut_power, get_image_file
from promises.faults import ClusterFaults
from promises.nodes import Node

RECOVERY_SECONDS = 60
SNAPSHOT_TIMEOUT_SECONDS = 40
REQUESTS_PER_SNAPSHOT_CHECK = 20


def get_backup_directory(node: Node) -> Path:
    return node.disk.with_suffix(".backups")


class PowerFaults(ClusterFaults):
    def has_leader(self) -> bool:
        return any(
            self.api.get_role(node.address) == "leader" for node in self.coordinators
        )

    def commit_until_snapshot(self) -> None:
        """Send requests, each of which adds a Raft entry, until a member has a new snapshot."""

        def list_snapshots() -> set[str]:
            return {
                path.name
                for node in self.coordinators
                for path in node.data_directory.glob("raft-storage/*/sm/snapshot.*")
            }

        deadline = time.monotonic() + SNAPSHOT_TIMEOUT_SECONDS
        initial_names = list_snapshots()
        while list_snapshots() <= initial_names and time.monotonic() < deadline:
            for _ in range(REQUESTS_PER_SNAPSHOT_CHECK):
                if self.api.call_leader("add_entry", "GET /v1/jobs")[0].status != 200:
                    time.sleep(0.1)
                    break

    def save_backup(self, node: Node) -> None:
        """`node` is paused or stopped."""
        backup = get_backup_directory(node) / str(time.time_ns())
        node.data_directory.mkdir(exist_ok=True)
        shutil.copytree(node.data_directory, backup)

    def damage_disk(self, node: Node) -> None:
        paths = self.choose_files(node.data_directory)
        if paths and self.generator.random() < 0.5:
            paths = [self.generator.choice(paths)]
        for path in paths:
            action = self.generator.choice(["corrupt", "corrupt", "delete", "zero"])
            if action == "corrupt":
                self.corrupt_file(path)
            elif action == "delete":
                path.unlink()
            else:
                path.write_bytes(bytes(self.generator.choice([0, path.stat().st_size])))

    def change_disk(self, node: Node) -> None:
        """Leave the disk of the stopped `node` as it is, or make it empty, old or damaged."""
        backups = sorted(get_backup_directory(node).glob("*"))
        self.save_backup(node)
        state = self.generator.choice(["intact", "intact", "empty", "old", "damaged"])
        if state == "damaged":
            self.damage_disk(node)
        elif state != "intact":
            node.erase_disk()
        if state == "old":
            shutil.copytree(self.generator.choice(backups), node.data_directory)
        self.record_fault(f"{state}_disk_after_power_loss", [node])

    def interrupt_power(self, name: str, nodes: list[Node]) -> None:
        coordinators = [node for node in nodes if node in self.coordinators]
        if not all(get_image_file(node.disk).exists() for node in coordinators):
            raise RuntimeError(f"fault={name} needs a seed with ext4 disks")
        with self.reserve_resources(*nodes):
            if not all(get_backup_directory(node).exists() for node in coordinators):
                with self.pause_nodes("disk_backup", coordinators):
                    time.sleep(0.05)
                    for node in coordinators:
                        self.save_backup(node)
                self.sleep_randomly(1, 4)
            if self.generator.random() < 0.1 and self.has_leader():
                self.commit_until_snapshot()
            with self.stop_nodes(name, nodes):
                for node in nodes:
                    if node.role == "worker":
                        node.erase_disk()
                    else:
                        cut_power(node.disk)
                for node in coordinators:
                    self.change_disk(node)
                self.sleep_randomly(0, 2)
        if self.generator.random() < 0.6:
            wait_until(self.has_leader, RECOVERY_SECONDS)
        # ext4 commits its journal every 5 s, and writes file contents only after 30 s.
        self.sleep_randomly(0, 10)

    def inject_power_loss(self) -> None:
        count = self.generator.randint(1, len(self.coordinators))
        self.interrupt_power(
            "power_loss", self.generator.sample(self.coordinators, count)
        )

    def inject_site_power_loss(self) -> None:
        """The store loses its unsynced writes too."""
        self.interrupt_power("site_power_loss", self.nodes)
