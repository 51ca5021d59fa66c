"""A client of the REST API that records every request."""

import hashlib
import http.client
import ipaddress
import json
import socket
import ssl
import time
from collections.abc import Callable
from pathlib import Path

from promises.history import Call, Json, Recorder

TERMINAL_STATES = ("completed", "failed", "cancelled")
TIMEOUT_SECONDS = 2.0
UNRECORDED_OPERATIONS = ("health", "add_entry")
LIST_FIELDS = (
    "job_id",
    "name",
    "state",
    "wall_seconds",
    "compute_seconds",
    "billed_worker_seconds",
)
REPORT_FIELDS = (
    *LIST_FIELDS,
    "stall_reason",
    "submitted_epoch_seconds",
    "saved_checkpoint_count",
    "restored_partition_count",
    "rebuilt_partition_count",
    "corrupt_partition_count",
    "corrupt_checkpoint_partition_count",
    "leader_change_count",
    "split_count",
    "counters",
    "rejected_record_count",
    "retained_until_epoch_seconds",
    "branch_counts",
    "cache_misses",
)


def summarize_report(report: Json) -> Json:
    """Keep the fields that the checks read."""
    summary = {name: report[name] for name in REPORT_FIELDS if report.get(name)}
    if stages := report.get("stages"):
        summary["checkpoints"] = [stage.get("checkpoint_state", "") for stage in stages]
        summary["task_counts"] = [stage.get("task_count", 0) for stage in stages]
        if reused := [
            index for index, stage in enumerate(stages) if stage.get("reused")
        ]:
            summary["reused_stages"] = reused
        summary["run_count"] = sum(stage.get("run_count", 0) for stage in stages)
        summary["striped_stage_count"] = sum(
            bool(stage.get("stripe_count")) for stage in stages
        )
    if failures := report.get("failed_branches"):
        summary["failed_branches"] = [failure["branch_name"] for failure in failures]
    if report["state"] == "failed":
        summary["failure"] = json.dumps(report.get("failure"))[:3000]
    return summary


class ApiClient:
    """Not thread-safe. Keeps one connection per coordinator."""

    def __init__(
        self, addresses: list[str], credentials: Path, recorder: Recorder
    ) -> None:
        self.addresses = addresses
        self.recorder = recorder
        self.token = (credentials / "api-token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=credentials / "ca.pem")
        self.connections: dict[str, http.client.HTTPConnection] = {}
        self.leader_address = addresses[0]

    def get_connection(self, address: str) -> http.client.HTTPConnection:
        connection = self.connections.get(address)
        if connection is None or connection.sock is None:
            host, port = address.split(":")
            connection = http.client.HTTPConnection(address)
            stream = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if not ipaddress.ip_address(stream.getpeername()[0]).is_loopback:
                stream = self.tls_context.wrap_socket(
                    stream, server_hostname="node.spotline.invalid"
                )
            connection.sock = stream
            self.connections[address] = connection
        return connection

    def send_request(
        self,
        address: str,
        operation: str,
        route: str,
        key: str = "",
        body: bytes | None = None,
        after_sending: Callable[[], None] | None = None,
    ) -> tuple[Call, Json]:
        """Send one request. `route` is the method and the path, separated by a space."""
        call = Call(operation, key, address, time.time(), 0, 0)
        reply: Json = {}
        try:
            connection = self.get_connection(address)
            method, path = route.split()
            connection.request(
                method, path, body, {"Authorization": f"Bearer {self.token}"}
            )
            if after_sending:
                after_sending()
            response = connection.getresponse()
            reply = json.loads(response.read())
            call.status = response.status
        except (OSError, http.client.HTTPException) as error:
            call.message = repr(error)
            if address in self.connections:
                self.connections.pop(address).close()
        call.end = time.time()
        if operation == "delete_cache":
            call.reply = {"name": route.rpartition("/")[2]}
        if call.status >= 400:
            call.code, call.message = reply.get("code", ""), reply.get("message", "")
        elif operation in ("export", "list_retained"):
            call.reply = reply
        elif operation == "list":
            call.reports = [
                {name: report[name] for name in LIST_FIELDS if name in report}
                for report in reply.get("jobs", [])
            ]
        elif "job_id" in reply:
            call.reports = [summarize_report(reply)]
            if operation == "get" and reply["state"] in TERMINAL_STATES:
                content = json.dumps(reply, sort_keys=True).encode()
                call.reports[0]["sha256"] = hashlib.sha256(content).hexdigest()
        if operation not in UNRECORDED_OPERATIONS:
            self.recorder.record_event(call)
        return call, reply

    def call_leader(
        self, operation: str, route: str, key: str = "", body: bytes | None = None
    ) -> tuple[Call, Json]:
        """Send one request to the presumed leader, and update that presumption."""
        address = self.leader_address
        call, reply = self.send_request(address, operation, route, key, body)
        if call.status in (0, 503) and call.code != "store_unreachable":
            next_index = (self.addresses.index(address) + 1) % len(self.addresses)
            self.leader_address = (
                reply.get("leader_api_address") or self.addresses[next_index]
            )
        return call, reply

    def retry_call(
        self,
        is_expired: Callable[[], bool],
        operation: str,
        route: str,
        key: str = "",
        body: bytes | None = None,
    ) -> tuple[Call, Json]:
        """Repeat a request until it has a definite reply or `is_expired` returns true."""
        while True:
            call, reply = self.call_leader(operation, route, key, body)
            if 0 < call.status < 500 or is_expired():
                return call, reply
            time.sleep(0.1)

    def get_role(self, address: str) -> str:
        return str(
            self.send_request(address, "health", "GET /health")[1].get("role", "")
        )
