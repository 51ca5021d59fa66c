"""The same faults for the Python package and the command line, from a proxy before the leader."""

import dataclasses
import http.server
import json
import os
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import urllib3

from spotline._connection import LeaderConnection
from support import (
    ENDLESS_QUERY,
    LAUNCHER,
    REPOSITORY,
    RESTORE_SIGINT,
    RemoteCluster,
    wait_until,
)

RETRY_TIMEOUT_SECONDS = 1
FAULT_SECONDS = 6
SUBMISSION = "POST /v1/jobs"
STORE_OUTAGE = json.dumps({"code": "store_unreachable", "message": "outage"}).encode()
PYTHON_CLIENT = f"""
import sys, spotline
spotline._job._SUBMISSION_READ_TIMEOUT_SECONDS = 1
url, credentials, text, *output = sys.argv[1:]
with spotline.connect(url, credentials=credentials, retry_timeout_seconds={RETRY_TIMEOUT_SECONDS}) as session:
    if output:
        session.sql(text).write_parquet(*output)
    else:
        session.sql(text).to_arrow()
"""


def format_reply(status: int, body: bytes) -> bytes:
    return b"HTTP/1.0 %d X\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body)


@dataclasses.dataclass(frozen=True)
class Exchange:
    # The method and the path, without the query.
    route: str
    # The number of earlier requests with this route.
    index: int
    # Sends the request to the leader, and returns its reply.
    forward_request: Callable[[], bytes]


class FaultProxy(http.server.ThreadingHTTPServer):
    """The clients' only coordinator. `create_reply` returns the bytes for a client."""

    def __init__(self, cluster: RemoteCluster) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.cluster = cluster
        token = (cluster.credentials / "api-token").read_text().strip()
        self.connection = LeaderConnection(cluster.addresses, token, None, 60)
        (self.leader_address,) = (
            node["api_address"]
            for node in self.connection.request_json("GET", "/v1/cluster")[
                "coordinators"
            ]
            if node["role"] == "leader"
        )
        self.routes: list[str] = []
        self.create_reply: Callable[[Exchange], bytes] = lambda exchange: (
            exchange.forward_request()
        )


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    server: FaultProxy

    def relay_request(self) -> None:
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        route = f"{self.command} {self.path.partition('?')[0]}"

        def forward_request() -> bytes:
            while True:
                response = urllib3.request(
                    self.command,
                    f"http://{proxy.leader_address}{self.path}",
                    body=body or None,
                    headers={"Authorization": self.headers.get("Authorization", "")},
                    timeout=120,
                )
                if response.status != 503 or response.json()["code"] != "planning":
                    break
            content = response.data
            for address in proxy.cluster.addresses:
                content = content.replace(address.encode(), proxy.address.encode())
            return format_reply(response.status, content)

        index = proxy.routes.count(route)
        proxy.routes.append(route)
        self.wfile.write(proxy.create_reply(Exchange(route, index, forward_request)))

    do_GET = do_POST = do_DELETE = relay_request


class Client:
    def __init__(self, kind: str, proxy: FaultProxy, output: Path) -> None:
        self.kind = kind
        self.proxy = proxy
        self.output = output
        self._earlier_job_count = 0
        self._earlier_job_count = len(self.list_jobs())

    def list_jobs(self) -> list[dict[str, str]]:
        jobs = self.proxy.connection.request_json("GET", "/v1/jobs")["jobs"]
        return list(jobs[self._earlier_job_count :])

    def start_query(self, text: str, *, has_output: bool) -> subprocess.Popen[str]:
        address, credentials = self.proxy.address, self.proxy.cluster.credentials
        arguments: list[str | Path]
        if self.kind == "python":
            program = PYTHON_CLIENT
            arguments = [address, credentials, text, *[self.output] * has_output]
        else:
            program = "import os, sys; os.execv(sys.argv[1], sys.argv[1:])"
            arguments = [
                *(LAUNCHER, "sql", f"--coordinators={address}"),
                f"--credentials={credentials}",
                f"--api-timeout={RETRY_TIMEOUT_SECONDS}s",
                *[f"--output={self.output}"] * has_output,
                "-c",
                f"COPY ({text}) TO 'data' (FORMAT parquet)" if has_output else text,
            ]
        return subprocess.Popen(
            [sys.executable, "-c", RESTORE_SIGINT + program, *arguments],
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")},
            stderr=subprocess.PIPE,
            text=True,
        )

    def write_output(self) -> tuple[int, str]:
        """Returns the exit code and the standard error."""
        process = self.start_query("SELECT 1 AS a", has_output=True)
        _, errors = process.communicate(timeout=300)
        return process.returncode, errors

    def assert_completion(self) -> None:
        exit_code, errors = self.write_output()
        assert exit_code == 0, errors
        assert [job["state"] for job in self.list_jobs()] == ["completed"]


@pytest.fixture(params=["python", "command_line"])
def client(
    request: pytest.FixtureRequest, cluster: RemoteCluster, tmp_path: Path
) -> Iterator[Client]:
    with FaultProxy(cluster) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield Client(request.param, proxy, tmp_path / "output")
        finally:
            proxy.shutdown()


def create_outage() -> Callable[[], bool]:
    """Returns a condition that holds for FAULT_SECONDS from its first call."""
    call_times: list[float] = []

    def is_active() -> bool:
        call_times.append(time.monotonic())
        return call_times[-1] - call_times[0] < FAULT_SECONDS

    return is_active


def delay_submissions(proxy: FaultProxy) -> list[Exchange]:
    """Returns the submissions, which reach the leader only if the test forwards them."""
    submissions = []

    def create_reply(exchange: Exchange) -> bytes:
        if exchange.route != SUBMISSION:
            return exchange.forward_request()
        submissions.append(exchange)
        return format_reply(503, b'{"code": "planning", "message": "planning"}')

    proxy.create_reply = create_reply
    return submissions


@pytest.mark.parametrize("length", [0, 20, -5], ids=["absent", "in_headers", "in_body"])
def test_completes_despite_a_truncated_reply(client: Client, length: int) -> None:
    client.proxy.create_reply = lambda exchange: exchange.forward_request()[
        : length if (exchange.route, exchange.index) == (SUBMISSION, 0) else None
    ]

    client.assert_completion()


def test_waits_for_a_slow_submission(client: Client) -> None:
    is_slow = create_outage()

    def create_reply(exchange: Exchange) -> bytes:
        if exchange.route == SUBMISSION:
            wait_until(lambda: not is_slow())
        return exchange.forward_request()

    client.proxy.create_reply = create_reply

    client.assert_completion()


def test_waits_for_a_job_through_a_store_outage(client: Client) -> None:
    is_store_down = create_outage()
    client.proxy.create_reply = lambda exchange: (
        format_reply(503, STORE_OUTAGE)
        if exchange.route.startswith("GET /v1/jobs/") and is_store_down()
        else exchange.forward_request()
    )

    client.assert_completion()


def test_completes_or_names_a_job_that_a_store_outage_leaves_unconfirmed(
    client: Client,
) -> None:
    is_store_down = create_outage()

    def create_reply(exchange: Exchange) -> bytes:
        reply = exchange.forward_request()
        is_unconfirmed = exchange.route == SUBMISSION and is_store_down()
        return format_reply(503, STORE_OUTAGE) if is_unconfirmed else reply

    client.proxy.create_reply = create_reply
    exit_code, errors = client.write_output()

    (job,) = client.list_jobs()
    assert job["state"] == "completed" if exit_code == 0 else job["job_id"] in errors


def test_failed_submission_creates_no_job_later(client: Client) -> None:
    submissions = delay_submissions(client.proxy)
    create_reply = client.proxy.create_reply
    client.proxy.create_reply = lambda exchange: create_reply(exchange)[
        : 0 if exchange.route == SUBMISSION else None
    ]

    exit_code, errors = client.write_output()

    assert exit_code != 0
    assert b"submission_withdrawn" in submissions[0].forward_request(), errors
    assert client.list_jobs() == []


def test_reports_a_submission_whose_outcome_is_unknown(client: Client) -> None:
    client.proxy.create_reply = lambda exchange: (
        b"" if SUBMISSION in client.proxy.routes else exchange.forward_request()
    )

    exit_code, errors = client.write_output()

    assert exit_code != 0
    assert "may have created a job" in errors


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_interrupted_submission_creates_no_job_later(
    client: Client, signal_number: int
) -> None:
    submissions = delay_submissions(client.proxy)
    process = client.start_query("SELECT 1", has_output=False)
    wait_until(lambda: submissions)

    process.send_signal(signal_number)
    _, errors = process.communicate(timeout=300)

    assert b"submission_withdrawn" in submissions[0].forward_request(), errors
    assert client.list_jobs() == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("has_reply", [False, True])
def test_signal_cancels_the_query(
    client: Client, signal_number: int, has_reply: bool
) -> None:
    has_job, has_exited = threading.Event(), threading.Event()

    def create_reply(exchange: Exchange) -> bytes:
        reply = exchange.forward_request()
        if exchange.route.startswith("GET /v1/jobs/"):
            has_job.set()
        elif exchange.route == SUBMISSION and not has_reply:
            has_job.set()
            has_exited.wait(300)
        return reply

    client.proxy.create_reply = create_reply
    process = client.start_query(ENDLESS_QUERY, has_output=False)
    assert has_job.wait(300)

    process.send_signal(signal_number)
    _, errors = process.communicate(timeout=300)
    has_exited.set()

    (job,) = client.list_jobs()
    client.proxy.connection.request_json("POST", f"/v1/jobs/{job['job_id']}/cancel")
    assert job["state"] == "cancelled", errors
    assert process.returncode in (-signal_number, 128 + signal_number)


def test_key_depends_on_the_directory_only_through_relative_paths(
    cluster: RemoteCluster, tmp_path: Path
) -> None:
    def submit_twice(table: str) -> list[subprocess.CompletedProcess[str]]:
        key = uuid.uuid4().hex
        command: list[str | Path] = [
            *(LAUNCHER, "sql", f"--cluster={cluster.directory}", "--no-wait"),
            *(f"--idempotency-key={key}", f"--output={tmp_path / key}"),
            *("-c", f"COPY (SELECT * FROM {table}) TO 'rows' (FORMAT csv)"),
        ]
        return [
            subprocess.run(
                command,
                cwd=tmp_path / name,
                capture_output=True,
                text=True,
                check=False,
            )
            for name in ("first", "second")
        ]

    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.csv").write_text(f"length\n{len(name)}\n")

    first, second = submit_twice(f"read_csv('{tmp_path}/first/a.csv')")
    assert (second.returncode, second.stdout) == (0, first.stdout), second.stderr
    first, second = submit_twice("read_csv('a.csv')")
    assert first.returncode == 0
    assert "belongs to job" in second.stderr
