"""Named JSON values on machine 0, such as a run's start time, for which other machines wait."""

import hashlib
import hmac
import http.client
import json
import threading
import time
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from fleet_settings import Fleet

# What the client publishes for each run, as RUN/EVENT.
RUN_EVENTS = ["time-scale", "start", "warm", "end", "collected", "downloaded"]
LONG_POLL_SECONDS = 20
RETRY_DELAY_SECONDS = 0.5


def derive_secret(fleet: Fleet, purpose: str) -> str:
    token = (fleet.credentials / "api-token").read_bytes()
    return hashlib.sha256(purpose.encode() + token).hexdigest()


class EventServer(ThreadingHTTPServer):
    request_queue_size = 2048

    def __init__(self, fleet: Fleet) -> None:
        super().__init__((fleet.get_host(0), fleet.base_port), EventHandler)
        self.secret = derive_secret(fleet, "events")
        self._values: dict[str, Any] = {}
        self._signals: dict[str, threading.Event] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def publish_value(self, key: str, value: Any) -> None:
        """Keeps the first value of `key`."""
        self._values.setdefault(key, value)
        self._signals.setdefault(key, threading.Event()).set()

    def wait_for_value(self, key: str, timeout_seconds: float) -> Any:
        """Returns None after the timeout."""
        self._signals.setdefault(key, threading.Event()).wait(max(0, timeout_seconds))
        return self._values.get(key)


class EventHandler(BaseHTTPRequestHandler):
    server: EventServer

    def do_POST(self) -> None:
        """Publishes a body that is not empty. Replies with the path's value once it has one."""
        secret = self.headers.get("Authorization", "")
        if not hmac.compare_digest(secret.encode(), self.server.secret.encode()):
            self.send_error(HTTPStatus.UNAUTHORIZED)
            return
        key = self.path.removeprefix("/")
        if body := self.rfile.read(int(self.headers.get("Content-Length", 0))):
            self.server.publish_value(key, json.loads(body))
        reply = json.dumps(self.server.wait_for_value(key, LONG_POLL_SECONDS)).encode()
        self.send_response(HTTPStatus.OK)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, format: str, *args: Any) -> None:
        pass


class EventClient:
    """Its methods raise TimeoutError once machine 0 has been silent for the join timeout."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._secret = derive_secret(fleet, "events")

    def publish_value(self, key: str, value: Any) -> None:
        self._send_request(key, json.dumps(value))

    def wait_for_value(self, key: str) -> Any:
        while (value := self._send_request(key, "")) is None:
            pass
        return value

    def _send_request(self, key: str, body: str) -> Any:
        host, port = self._fleet.get_host(0), self._fleet.base_port
        deadline = time.monotonic() + self._fleet.join_timeout_seconds
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection(host, port, LONG_POLL_SECONDS + 5)
            try:
                connection.request(
                    "POST", f"/{key}", body, {"Authorization": self._secret}
                )
                response = connection.getresponse()
                if response.status != HTTPStatus.OK:
                    raise RuntimeError(f"{host}:{port} replied {response.reason}")
                return json.load(response)
            except (OSError, http.client.HTTPException):
                time.sleep(RETRY_DELAY_SECONDS)
            finally:
                connection.close()
        raise TimeoutError(f"no reply from {host}:{port} for key={key}")
