#!/usr/bin/env python3
"""Measure the latency of a query over 25 rows on a running local cluster."""

import argparse
import http.client
import json
import os
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

TABLE_SCRIPT = (
    "COPY (SELECT i, i % 5 AS region FROM generate_series(1, 25) g(i)) TO 'nation'"
)
# A new constant gives each query another jar.
QUERY = "SELECT region, count(*) FROM read_parquet('tables/nation') WHERE i < {} GROUP BY 1 ORDER BY 1"
EXPECTED_ROWS = [[region, 5] for region in range(5)]
PORTS_PER_COORDINATOR = 3


def run_command(launcher: Path, directory: Path, *arguments: str) -> str:
    environment = os.environ | {"SPOTLINE_CLUSTER": str(directory / "cluster")}
    command = [str(launcher), *arguments]
    return subprocess.check_output(command, cwd=directory, env=environment, text=True)


def query_with_command(launcher: Path, directory: Path, query: str) -> list[Any]:
    output = run_command(
        launcher, directory, "sql", "--quiet", "--format=json", "-c", query
    )
    return [list(json.loads(line).values()) for line in output.splitlines()]


def connect_to_leader(first_port: int) -> http.client.HTTPConnection:
    for index in range(3):
        port = first_port + PORTS_PER_COORDINATOR * index
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request("GET", "/health")
        if json.load(connection.getresponse())["role"] == "leader":
            return connection
    raise RuntimeError(f"no coordinator from first_port={first_port} leads")


def query_with_api(first_port: int, directory: Path, query: str) -> list[Any]:
    connection = connect_to_leader(first_port)
    token = (directory / "cluster/credentials/api-token").read_text().strip()

    def send_request(method: str, path: str, body: str | None = None) -> bytes:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{method} {path}: {response.read()!r}")
        return response.read()

    submission = {
        "idempotency_key": str(uuid.uuid4()),
        "working_directory": str(directory),
        "sql": {"text": query, "result_format": "json"},
    }
    job = json.loads(send_request("POST", "/v1/jobs", json.dumps(submission)))
    job_path = f"/v1/jobs/{job['job_id']}"
    send_request("GET", f"{job_path}?wait_seconds=60")
    file_count = len(
        json.loads(send_request("GET", f"{job_path}/result"))["file_lengths"]
    )
    files = [
        send_request("GET", f"{job_path}/result/{index}") for index in range(file_count)
    ]
    send_request("DELETE", f"{job_path}/result")
    return [json.loads(line) for line in b"".join(files).splitlines()]


def print_latencies(
    name: str, run_query: Callable[[str], list[Any]], bounds: range
) -> None:
    latencies = []
    for bound in bounds:
        start_seconds = time.monotonic()
        rows = run_query(QUERY.format(bound))
        latencies.append(time.monotonic() - start_seconds)
        if rows != EXPECTED_ROWS:
            raise RuntimeError(f"rows={rows}, expected {EXPECTED_ROWS}")
    print(
        f"{name}: first {latencies[0]:.3f} s, median {statistics.median(latencies):.3f} s,"
        f" worst of the others {max(latencies[1:]):.3f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--launcher", type=Path, default=Path(__file__).parents[1] / "bin/spotline"
    )
    parser.add_argument("--queries", type=int, default=20)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument(
        "--api", action="store_true", help="also query through the REST API"
    )
    options = parser.parse_args()
    launcher = options.launcher.resolve()
    count = options.queries
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        # A temporary cluster writes the table, so that the first query finds no planner running.
        run_command(
            launcher,
            directory,
            "sql",
            "--workers=1",
            "--quiet",
            "--output=tables",
            "-c",
            TABLE_SCRIPT,
        )
        run_command(
            launcher,
            directory,
            "cluster",
            "up",
            "--workers=2",
            "--cores=4",
            f"--port={options.port}",
        )
        try:
            print_latencies(
                "command",
                lambda query: query_with_command(launcher, directory, query),
                range(100, 100 + count),
            )
            if options.api:
                print_latencies(
                    "REST API",
                    lambda query: query_with_api(options.port, directory, query),
                    range(100 + count, 100 + 2 * count),
                )
        finally:
            run_command(launcher, directory, "cluster", "down")


if __name__ == "__main__":
    main()
