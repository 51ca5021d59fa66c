"""One network namespace per node, joined by a bridge in the run's own namespace."""

import subprocess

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


def set_connection_block(
    clients: list[Node], servers: list[Node], is_blocked: bool
) -> None:
    """Block connections from `clients` to `servers`; those in the other direction work."""
    for client in clients:
        run_ip_commands(
            [
                f"rule {'add' if is_blocked else 'delete'} to {server.host} ipproto tcp"
                f" dport {server.port}-{int(server.port) + 2} blackhole"
                for server in servers
            ],
            client,
        )
