"""One network namespace per node, joined by a bridge in the run's own namespace."""

import contextlib
import subprocess
from collections.abc import Iterator

from promises.nodes import Node

SUBNET = "10.200.0"
UNUSED_MAC_ADDRESS = "02:00:00:00:00:ff"


def run_ip_commands(commands: list[str], node: Node | None = None) -> None:
    prefix = node.command_prefix if node else ()
    subprocess.run(
        [*prefix, "ip", "-batch", "-"],
        input="\n".join(commands) + "\n",
        text=True,
        check=True,
    )


def get_mac_address(node: Node) -> str:
    return f"02:00:00:00:00:{int(node.host.rsplit('.', 1)[1]):02x}"


def connect_nodes(nodes: list[Node]) -> None:
    run_ip_commands(
        [
            "link add name bridge0 address 02:00:00:00:00:01 type bridge",
            f"address add {SUBNET}.1/24 dev bridge0",
            "link set bridge0 up",
        ]
    )
    for node in nodes:
        namespace = node.disk.with_suffix(".netns")
        namespace.touch()
        subprocess.run(["unshare", f"--net={namespace}", "true"], check=True)
        node.command_prefix = ["nsenter", f"--net={namespace}"]
        run_ip_commands(
            [
                f"link add name {node.name} type veth peer name eth0"
                + f" address {get_mac_address(node)} netns {namespace}",
                f"link set {node.name} master bridge0 up",
            ]
        )
        run_ip_commands(
            [
                f"address add {node.host}/24 dev eth0",
                "link set eth0 up",
                "link set lo up",
            ],
            node,
        )


def set_packet_loss(
    senders: list[Node], receivers: list[Node], drops_packets: bool
) -> None:
    """Silently drop, or deliver again, every packet from `senders` to `receivers`."""
    for sender in senders:
        run_ip_commands(
            [
                f"neighbour replace {receiver.host} dev eth0 nud permanent lladdr "
                + (UNUSED_MAC_ADDRESS if drops_packets else get_mac_address(receiver))
                for receiver in receivers
            ],
            sender,
        )


def list_listening_ports(node: Node) -> list[str]:
    """Return ports or ranges. A worker's default port changes with each of its JVMs."""
    if not node.has_default_port:
        return [f"{node.port}-{int(node.port) + 2}"]
    command = [*node.command_prefix, "ss", "--no-header", "--listening", "--tcp", "-n"]
    lines = subprocess.check_output(command, text=True).splitlines()
    return sorted({line.split()[3].rsplit(":", 1)[1] for line in lines})


@contextlib.contextmanager
def block_connections(clients: list[Node], servers: list[Node]) -> Iterator[None]:
    """Block connections from `clients` to `servers`; those in the other direction work."""
    rules = [
        f"to {server.host} ipproto tcp dport {ports} blackhole"
        for server in servers
        for ports in list_listening_ports(server)
    ]
    for client in clients:
        run_ip_commands([f"rule add {rule}" for rule in rules], client)
    yield
    for client in clients:
        run_ip_commands([f"rule delete {rule}" for rule in rules], client)


@contextlib.contextmanager
def drop_packets(senders: list[Node], receivers: list[Node]) -> Iterator[None]:
    set_packet_loss(senders, receivers, True)
    yield
    set_packet_loss(senders, receivers, False)


@contextlib.contextmanager
def partition_nodes(side: list[Node], other_side: list[Node]) -> Iterator[None]:
    with drop_packets(side, other_side), drop_packets(other_side, side):
        yield
