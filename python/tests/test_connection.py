"""Failover and TLS, against scripted coordinators."""

import http.server
import io
import json
import math
import multiprocessing
import socket
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from spotline import ClusterUnavailableError, RequestError
from spotline._connection import LeaderConnection, create_base_url
from spotline._job import JobClient
from support import run_launcher


class ScriptedCoordinator(http.server.ThreadingHTTPServer):
    """Repeats the last of its `replies`. Its address is not in the node certificate."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.2", 0), ScriptedHandler)
        self.address = f"127.0.0.2:{self.server_port}"
        self.replies: list[tuple[int, object] | bytes] = [(200, {})]
        self.client_ports: list[int] = []
        self.requests: list[tuple[str, bytes]] = []

    def start_serving(self) -> None:
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    server: ScriptedCoordinator

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.headers["Authorization"], body))
        replies = self.server.replies
        reply = replies.pop(0) if len(replies) > 1 else replies[0]
        self.server.client_ports.append(self.client_address[1])
        if isinstance(reply, bytes):
            self.wfile.write(reply)
            self.close_connection = b"\r\n\r\n" not in reply
            return
        status, message = reply
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(message).encode())


@pytest.fixture
def coordinators() -> Iterator[list[ScriptedCoordinator]]:
    servers = [ScriptedCoordinator(), ScriptedCoordinator()]
    for server in servers:
        server.start_serving()
    yield servers
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def paused_address() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def create_redirection(address: str) -> tuple[int, object]:
    return 503, {"code": "not_leader", "message": "no", "leader_api_address": address}


def test_follows_redirection_and_sends_whole_body_again(
    coordinators: list[ScriptedCoordinator],
) -> None:
    follower, leader = coordinators
    follower.replies = [create_redirection(leader.address)]
    leader.replies = [(503, {"code": "store_unreachable"}), (200, 7)]
    connection = LeaderConnection([follower.address], "secret", None, 60)

    assert connection.request_bytes("PUT", "/a", io.BytesIO(b"jar")) == b"7"
    assert leader.requests == [("Bearer secret", b"jar")] * 2

    follower.requests.clear()
    connection.request_bytes("PUT", "/a")
    assert follower.requests == []


def test_leaves_paused_coordinator_despite_stale_redirection(
    coordinators: list[ScriptedCoordinator], paused_address: str
) -> None:
    follower, leader = coordinators
    follower.replies = [create_redirection(paused_address)]
    connection = LeaderConnection(
        [paused_address, follower.address, leader.address], "t", None, 60
    )

    assert connection.request_bytes("PUT", "/a", read_timeout_seconds=0.2) == b"{}"


def test_wait_ends_at_its_timeout_while_the_leader_is_paused(
    paused_address: str,
) -> None:
    connection = LeaderConnection([paused_address], "t", None, math.inf)
    client = JobClient(connection, False, is_cluster_temporary=False)

    with pytest.raises(TimeoutError, match="no leader has replied"):
        client.wait_for_job("0" * 16, 0)


def test_raises_refusal_without_repetition(
    coordinators: list[ScriptedCoordinator],
) -> None:
    leader = coordinators[0]
    leader.replies = [(409, {"code": "output_exists", "message": "a holds data"})]

    with pytest.raises(RequestError, match="a holds data") as raised:
        LeaderConnection([leader.address], "t", None, 60).request_bytes("PUT", "/a")

    assert raised.value.code == "output_exists"
    assert len(leader.requests) == 1


def test_names_error_of_each_coordinator_after_timeout(
    coordinators: list[ScriptedCoordinator], paused_address: str
) -> None:
    proxy = coordinators[0]
    proxy.replies = [(502, "Bad Gateway")]
    connection = LeaderConnection([proxy.address, paused_address], "t", None, 0)

    with pytest.raises(ClusterUnavailableError, match="(?s)HTTP status 502.*timed out"):
        connection.request_bytes("PUT", "/a", read_timeout_seconds=2)


def test_sends_token_only_to_certificate_of_cluster(tmp_path: Path) -> None:
    for name in ("own", "other"):
        run_launcher("credentials", "create", tmp_path / name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "own/node.pem", tmp_path / "own/node-key.pem")
    with ScriptedCoordinator() as leader:
        leader.socket = context.wrap_socket(leader.socket, server_side=True)
        leader.start_serving()
        urls = [f"https://{leader.address}"]

        with pytest.raises(ClusterUnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            LeaderConnection(urls, "t", tmp_path / "other/ca.pem", 0).request_bytes(
                "PUT", "/a"
            )
        assert leader.requests == []
        connection = LeaderConnection(urls, "t", tmp_path / "own/ca.pem", 60)
        assert connection.request_bytes("PUT", "/a") == b"{}"
        leader.shutdown()


@pytest.mark.parametrize(
    ("address", "expected_url"),
    [
        ("localhost:7400", "http://localhost:7400"),
        ("[::1]:7400", "http://[::1]:7400"),
        ("https://127.0.0.1:7400/", "https://127.0.0.1:7400"),
        ("192.0.2.1:7400", "https://192.0.2.1:7400"),
    ],
)
def test_selects_scheme(address: str, expected_url: str) -> None:
    assert create_base_url(address) == expected_url


@pytest.mark.parametrize(
    "address",
    ["", "localhost", "ftp://localhost:1", "localhost:1/v1", "http://192.0.2.1:7400"],
)
def test_refuses_invalid_url(address: str) -> None:
    with pytest.raises(ValueError, match="url="):
        create_base_url(address)


def test_refuses_invalid_token_without_quoting_it() -> None:
    with pytest.raises(ValueError, match="one line") as raised:
        LeaderConnection(["127.0.0.1:1"], "secret\nvalue", None, 0)

    assert "secret" not in str(raised.value)


def test_repeats_request_whose_reply_ends_in_its_headers(
    coordinators: list[ScriptedCoordinator],
) -> None:
    leader = coordinators[0]
    leader.replies = [
        b"HTTP/1.1 200 OK\r\n",
        b"HTTP/1.1 409 Conflict\r\nContent-",
        (200, 7),
    ]

    assert (
        LeaderConnection([leader.address], "t", None, 60).request_bytes("PUT", "/a")
        == b"7"
    )


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_forked_child_opens_its_own_connection(
    coordinators: list[ScriptedCoordinator],
) -> None:
    leader = coordinators[0]
    leader.replies = [b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7"]
    connection = LeaderConnection([leader.address], "t", None, 60)

    connection.request_bytes("PUT", "/a")
    child = multiprocessing.get_context("fork").Process(
        target=connection.request_bytes, args=("PUT", "/a")
    )
    child.start()
    child.join()
    connection.request_bytes("PUT", "/a")

    first_port, child_port, last_port = leader.client_ports
    assert first_port == last_port != child_port
