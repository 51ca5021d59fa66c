"""Delivers requests to whichever coordinator leads."""

import contextlib
import ipaddress
import json
import math
import os
import socket
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

import urllib3

from spotline._errors import ClusterUnavailableError, RequestError, SpotlineError

# Every coordinator's certificate is signed for this name.
_NODE_NAME = "node.spotline.invalid"
_CONNECT_TIMEOUT_SECONDS = 2.0
READ_TIMEOUT_SECONDS = 5.0
_MIN_RETRY_DELAY_SECONDS = 0.05
_MAX_RETRY_DELAY_SECONDS = 0.5
_MAX_IDLE_CONNECTION_COUNT = 8


def _is_loopback(host: str) -> bool:
    try:
        address = socket.getaddrinfo(host.strip("[]"), None)[0][4][0]
    except socket.gaierror:
        return False
    return ipaddress.ip_address(address).is_loopback


def create_base_url(address: str) -> str:
    """Converts `[SCHEME://]HOST:PORT`. The default is HTTP on loopback, and otherwise HTTPS."""
    url = urllib3.util.parse_url(address if "://" in address else f"//{address}")
    if (
        url.scheme not in (None, "http", "https")
        or not url.host
        or not url.port
        or url.auth
        or url.request_uri != "/"
    ):
        raise ValueError(f"url={address!r} must have the form https://HOST:PORT")
    scheme = url.scheme or ("http" if _is_loopback(url.host) else "https")
    if scheme == "http" and not _is_loopback(url.host):
        raise ValueError(
            f"url={address!r} is not a loopback address, so it needs https"
        )
    return f"{scheme}://{url.netloc}"


def _parse_error(response: urllib3.BaseHTTPResponse) -> dict[str, str]:
    error = {"code": "", "message": f"HTTP status {response.status}"}
    # A proxy's error page is not JSON.
    with contextlib.suppress(ValueError, TypeError):
        error.update(response.json())
    return error


class LeaderConnection:
    """Safe for threads and forked processes. The REST API permits the repetition of every request."""

    def __init__(
        self,
        addresses: Sequence[str],
        token: str,
        ca_file: Path | None,
        retry_timeout_seconds: float,
    ) -> None:
        # The HTTP client would quote an invalid header, and so the token, in its exception.
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("the token must be one line of printable ASCII characters")
        self._urls = list(dict.fromkeys(map(create_base_url, addresses)))
        if not self._urls:
            raise ValueError("url names no coordinator")
        if any(url.startswith("https:") for url in self._urls) and not (
            ca_file and ca_file.is_file()
        ):
            raise ValueError("HTTPS requires ca.pem in the credentials directory")
        self._leader_url = self._urls[0]
        self._is_closed = False
        self._headers = {"Authorization": f"Bearer {token}"}
        self._retry_timeout_seconds = retry_timeout_seconds
        self._ca_file = ca_file
        self._pools_by_pid: dict[int, urllib3.PoolManager] = {}

    def __reduce__(self) -> NoReturn:
        raise TypeError("a session, and its frames and jobs, cannot be pickled")

    def _get_pools(self) -> urllib3.PoolManager:
        """Processes that shared an inherited socket would read each other's replies."""
        pid = os.getpid()
        return self._pools_by_pid.get(pid) or self._pools_by_pid.setdefault(
            pid,
            urllib3.PoolManager(
                maxsize=_MAX_IDLE_CONNECTION_COUNT,
                ca_certs=self._ca_file,
                server_hostname=_NODE_NAME,
            ),
        )

    def discover_coordinators(self) -> None:
        """Adds the coordinators that the leader knows, so that one address permits failover."""
        status = self.request_json("GET", "/v1/cluster")
        urls = [create_base_url(node["api_address"]) for node in status["coordinators"]]
        self._urls = list(dict.fromkeys(self._urls + urls))

    def request_json(
        self,
        method: str,
        path: str,
        message: dict[str, Any] | None = None,
        *,
        read_timeout_seconds: float = READ_TIMEOUT_SECONDS,
        deadline: float = math.inf,
        waits_for_store: bool = False,
    ) -> dict[str, Any]:
        reply: dict[str, Any] = json.loads(
            self.request_bytes(
                method,
                path,
                None
                if message is None
                else json.dumps(message, ensure_ascii=False).encode(),
                read_timeout_seconds=read_timeout_seconds,
                deadline=deadline,
                waits_for_store=waits_for_store,
            )
        )
        return reply

    def request_bytes(
        self,
        method: str,
        path: str,
        body: bytes | BinaryIO | None = None,
        *,
        read_timeout_seconds: float = READ_TIMEOUT_SECONDS,
        deadline: float = math.inf,
        waits_for_store: bool = False,
    ) -> bytes:
        """Returns the body of the leader's successful reply, by the `time.monotonic` of `deadline`.

        A coordinator that exceeds `read_timeout_seconds` but answers a probe is working, and gets
        the request again with twice the time. The retry timeout counts from the first of the
        consecutive failures, of which `store_unreachable` is none if `waits_for_store`. The code
        `planning` is raised as a RequestError, since it is no outage.
        """
        errors_by_url: dict[str, str] = {}
        outage_start = None
        retry_delay_seconds = _MIN_RETRY_DELAY_SECONDS
        url = self._leader_url
        url_index = self._urls.index(url) if url in self._urls else -1
        while True:
            leader_address = None
            try:
                response = self._send_request(
                    method, url + path, body, read_timeout_seconds, deadline
                )
            except urllib3.exceptions.HTTPError as exception:
                errors_by_url[url] = str(exception)
                if isinstance(
                    exception, urllib3.exceptions.ReadTimeoutError
                ) and self._answers_probe(url, read_timeout_seconds, deadline):
                    read_timeout_seconds *= 2
                    outage_start = None
                    continue
            else:
                if response.status // 100 == 2:
                    self._leader_url = url
                    return response.data
                error = _parse_error(response)
                if response.status <= 500 or error["code"] == "planning":
                    self._leader_url = url
                    raise RequestError(error["code"], error["message"])
                if waits_for_store and error["code"] == "store_unreachable":
                    outage_start = None
                errors_by_url[url] = error["message"]
                leader_address = error.get("leader_api_address")
            now = time.monotonic()
            if now >= deadline or (
                outage_start is not None
                and now - outage_start > self._retry_timeout_seconds
            ):
                raise ClusterUnavailableError(
                    f"no leader served {method} {path} "
                    + (
                        "in time"
                        if now >= deadline
                        else f"for {self._retry_timeout_seconds:g} s"
                    )
                    + "".join(f"\n{key}: {text}" for key, text in errors_by_url.items())
                )
            outage_start = outage_start or now
            if leader_address:
                url = create_base_url(leader_address)
            else:
                # The index is independent of the redirections, so a stale one starves no URL.
                url_index = (url_index + 1) % len(self._urls)
                url = self._urls[url_index]
            time.sleep(retry_delay_seconds)
            retry_delay_seconds = min(2 * retry_delay_seconds, _MAX_RETRY_DELAY_SECONDS)

    def _answers_probe(
        self, url: str, read_timeout_seconds: float, deadline: float
    ) -> bool:
        timeout_seconds = min(read_timeout_seconds, READ_TIMEOUT_SECONDS)
        try:
            response = self._send_request(
                "GET", f"{url}/health", None, timeout_seconds, deadline
            )
        except urllib3.exceptions.HTTPError:
            return False
        # A coordinator without a role replies 503, and a proxy before a paused one 502 or 504.
        return response.status in (200, 503) and time.monotonic() < deadline

    def _send_request(
        self,
        method: str,
        url: str,
        body: bytes | BinaryIO | None,
        read_timeout_seconds: float,
        deadline: float,
    ) -> urllib3.BaseHTTPResponse:
        if self._is_closed:
            raise SpotlineError("the session is closed")
        remaining_seconds = max(deadline - time.monotonic(), _MIN_RETRY_DELAY_SECONDS)
        read_timeout_seconds = min(read_timeout_seconds, remaining_seconds)
        headers = dict(self._headers)
        if body is not None and not isinstance(body, bytes):
            headers["Content-Length"] = str(body.seek(0, 2))
            body.seek(0)
        response = self._get_pools().request(
            method,
            url,
            body=body,
            headers=headers,
            retries=False,
            timeout=urllib3.Timeout(
                # urllib3 also applies this timeout while it sends the body.
                connect=read_timeout_seconds if body else _CONNECT_TIMEOUT_SECONDS,
                read=read_timeout_seconds,
            ),
        )
        # http.client takes the end of the connection for the end of the headers.
        if (
            response.length_remaining is None
            and not response.chunked
            and not response.data
        ):
            raise urllib3.exceptions.ProtocolError("the reply ends inside its headers")
        return response

    def close(self) -> None:
        self._is_closed = True
        self._get_pools().clear()
