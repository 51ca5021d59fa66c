"""A minimal S3 client for the stand-in store and its fault endpoint."""

import hashlib
import hmac
import http.client
import json
import time
from urllib.parse import quote
from xml.etree import ElementTree

from promises.history import Json

REGION = "us-east-1"
ALL_REQUESTS = 2**31 - 1


class StoreClient:
    """Reads go through the bucket `view`, which mounts the store's data directory.

    They therefore never trigger a fault rule. Every method can raise OSError.
    """

    def __init__(self, address: str, key_id: str, secret: str) -> None:
        self.address = address
        self.key_id = key_id
        self.secret = secret

    def sign_request(
        self, method: str, path: str, query: str, body: bytes
    ) -> dict[str, str]:
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = {
            "host": self.address,
            "x-amz-content-sha256": body_hash,
            "x-amz-date": timestamp,
        }
        names = ";".join(headers)
        header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        request = f"{method}\n{path}\n{query}\n{header_lines}\n{names}\n{body_hash}"
        scope = f"{timestamp[:8]}/{REGION}/s3/aws4_request"
        request_hash = hashlib.sha256(request.encode()).hexdigest()
        signature = f"AWS4{self.secret}".encode()
        for part in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}",
        ]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.key_id}/{scope}, "
            f"SignedHeaders={names}, Signature={signature.hex()}"
        )
        return headers

    def send_request(
        self,
        method: str,
        path: str,
        parameters: dict[str, str] | None = None,
        body: bytes = b"",
    ) -> bytes | None:
        """Return the body of the reply, or None for status 404."""
        query = "&".join(
            f"{name}={quote(value, safe='')}"
            for name, value in sorted((parameters or {}).items())
        )
        path = quote(f"/{path}")
        connection = http.client.HTTPConnection(self.address, timeout=5)
        try:
            headers = self.sign_request(method, path, query, body)
            connection.request(
                method, f"{path}?{query}" if query else path, body, headers
            )
            response = connection.getresponse()
            content = response.read()
        except http.client.HTTPException as error:
            raise OSError(f"{method} {path}: {error!r}") from error
        finally:
            connection.close()
        if response.status == 404:
            return None
        if response.status >= 300:
            raise OSError(
                f"{method} {path}: status={response.status} {content[:300]!r}"
            )
        return content

    def read_object(self, path: str) -> bytes | None:
        return self.send_request("GET", f"view/{path}")

    def list_objects(self, prefix: str) -> list[str]:
        paths: list[str] = []
        parameters = {"list-type": "2", "prefix": prefix}
        while True:
            page = ElementTree.fromstring(
                self.send_request("GET", "view", parameters) or b""
            )
            paths += [key.text or "" for key in page.findall("{*}Contents/{*}Key")]
            token = page.findtext("{*}NextContinuationToken")
            if not token:
                return paths
            parameters["continuation-token"] = token

    def list_unfinished_uploads(self) -> list[str]:
        """Return the paths of up to 1,000 multipart uploads per bucket. Fault rules apply."""
        return [
            f"{bucket}/{key.text}"
            for bucket in ("cluster", "output")
            for key in ElementTree.fromstring(
                self.send_request("GET", bucket, {"uploads": ""}) or b""
            ).findall("{*}Upload/{*}Key")
        ]

    def add_rule(
        self,
        method: str,
        pattern: str,
        action: str,
        skip: int = 0,
        count: int = 1,
        delay_millis: int = 0,
    ) -> None:
        rule = {
            "method": method,
            "keyPattern": pattern,
            "action": action,
            "skip": skip,
            "count": count,
            "delayMillis": delay_millis,
        }
        self.send_request("POST", "_faults/rules", body=json.dumps(rule).encode())

    def list_held_requests(self) -> list[Json]:
        return list(json.loads(self.send_request("GET", "_faults/held") or b"[]"))

    def clear_faults(self) -> None:
        self.send_request("DELETE", "_faults/rules")
        self.send_request("DELETE", "_faults/held")
