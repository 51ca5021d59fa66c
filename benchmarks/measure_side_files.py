#!/usr/bin/env python3
"""Time how a reference reaches one worker, all workers and replacements, over capped links.

Needs root. Each worker has a network namespace, and all files are on a tmpfs.

With --host, this machine runs only the store and the coordinator, and waits for the workers of
other machines. Each needs --cores=1, --coordinators=HOST:7000, the same credentials, and the same
AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, with AWS_ENDPOINT_URL=http://HOST:7100.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import REPOSITORY, SPOTLINE, build_jar, parse_positive_count

HOST = "10.202.0.1"
COORDINATOR_PORT = 7000
STORE_PORT = 7100
START_TIMEOUT_SECONDS = 300
SHORT_COMMAND_COUNT = 100


def run_command(*words: object) -> str:
    return subprocess.check_output(list(map(str, words)), text=True)


class Cluster:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options = options
        self.stack = stack
        self.directory: Path = options.scratch.resolve()
        self.spotline = options.installation / "bin" / "spotline"
        self.references = self.directory / "references"
        self.request_log = self.directory / "requests.log"
        self.host: str = options.host or HOST
        self.credentials: Path = options.credentials or self.directory / "credentials"
        self.group = [
            f"--coordinators={self.host}:{COORDINATOR_PORT}",
            f"--credentials={self.credentials}",
        ]
        self.workers: list[subprocess.Popen[bytes]] = []
        self.process_count = 0
        self.job_count = 0

    def start_process(self, *words: object) -> subprocess.Popen[bytes]:
        self.process_count += 1
        with (self.directory / f"{self.process_count}.log").open("w") as log:
            process = subprocess.Popen(
                list(map(str, words)), stdin=subprocess.PIPE, stdout=log, stderr=log
            )
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def start_services(self) -> None:
        self.references.mkdir()
        if not self.options.credentials:
            run_command(self.spotline, "credentials", "create", self.credentials)
        run_command(self.spotline, "create-cache")
        source = REPOSITORY / "benchmarks" / "side-files" / "ReferenceJob.java"
        build_jar(self.options.installation, self.directory, source)
        self.start_process(
            self.spotline,
            "store",
            f"--data-directory={self.directory / 'store'}",
            f"--host={self.host}",
            f"--port={STORE_PORT}",
            "--bucket=spotline",
            f"--serve=references={self.references}",
            f"--request-log={self.request_log}",
        )
        self.start_process(
            self.spotline,
            "coordinator",
            *self.group,
            f"--address={self.host}:{COORDINATOR_PORT}",
            f"--data-directory={self.directory / 'coordinator'}",
            "--store=s3://spotline/cluster",
        )

    def start_worker(self) -> None:
        index = self.process_count
        address = f"10.202.{1 + index // 200}.{1 + index % 200}"
        cap = f"root tbf rate {self.options.link_mbit}mbit burst 256k latency 100ms"
        setup = (
            f"read line && ip link set lo up && ip address add {address} peer {HOST} dev eth0"
            f" && ip link set eth0 up && ip route add default via {HOST}"
            f' && tc qdisc add dev eth0 {cap} && exec "$@"'
        )
        worker = self.start_process(
            *("unshare", "--net", "sh", "-c", setup, "sh", self.spotline, "worker"),
            *self.group,
            f"--data-directory={self.directory / f'worker-{index}'}",
            f"--host={address}",
            "--cores=1",
            "--memory=256m",
        )
        while os.readlink(f"/proc/{worker.pid}/ns/net") == os.readlink(
            "/proc/self/ns/net"
        ):
            time.sleep(0.01)
        for command in (
            f"ip link add veth{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {worker.pid}",
            f"ip address add {HOST} peer {address} dev veth{index}",
            f"ip link set veth{index} up",
            f"tc qdisc add dev veth{index} {cap}",
        ):
            run_command(*command.split())
        assert worker.stdin
        worker.stdin.write(b"\n")
        worker.stdin.close()
        self.workers.append(worker)

    def resize_fleet(self, worker_count: int) -> None:
        """Kill the oldest workers, or start new ones, and wait until the leader agrees."""
        while len(self.workers) > worker_count:
            self.workers.pop(0).kill()
        while len(self.workers) < worker_count:
            self.start_worker()
        self.wait_for_workers(worker_count)

    def wait_for_workers(self, worker_count: int) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        command = [self.spotline, "cluster", "status", "--json", *self.group]
        while len(json.loads(run_command(*command))["workers"]) != worker_count:
            if time.monotonic() > deadline:
                sys.exit(f"the leader does not have worker_count={worker_count}")
            time.sleep(1)

    def create_reference(self, mebibyte_count: int) -> str:
        name = f"reference-{self.job_count}-{mebibyte_count}"
        with (self.references / name).open("wb") as file:
            for _ in range(mebibyte_count):
                file.write(os.urandom(1 << 20))
        return name

    def run_job(
        self,
        reference: str,
        task_count: int = 1,
        command_count: int = 1,
        hold_seconds: float = 0,
    ) -> dict[str, Any]:
        """Return the times from the submission to the first command of each worker."""
        self.job_count += 1
        output = f"s3://spotline/output-{self.job_count}"
        start_offset = self.request_log.stat().st_size
        report = json.loads(
            run_command(
                *(self.spotline, "submit", self.directory / "job.jar", "ReferenceJob"),
                *(*self.group, "--wait", "--quiet", "--json", f"--output={output}"),
                f"--arg=reference=s3://references/{reference}",
                f"--arg=tasks={task_count}",
                f"--arg=commands={command_count}",
                f"--arg=hold_seconds={hold_seconds}",
            )
        )
        output_directory = self.directory / f"output-{self.job_count}"
        run_command(self.spotline, "get", output, output_directory)
        starts = [
            line.split()
            for part in output_directory.glob("starts/part-*")
            for line in part.read_text().splitlines()
        ]
        seconds = sorted(
            min(float(start) for name, start in starts if name == worker)
            - report["submitted_epoch_seconds"]
            for worker in {name for name, _ in starts}
        )
        lines = self.request_log.read_bytes()[start_offset:].splitlines()
        store_bytes = sum(
            request["bytes"]
            for request in map(json.loads, lines)
            if request["bucket"] == "references" and request["method"] == "GET"
        )
        return {
            "worker_count": len(seconds),
            "source_seconds": round(report["stages"][0]["end_seconds"], 2),
            "median_seconds": round(statistics.median(seconds), 2),
            "last_seconds": [round(value, 2) for value in seconds[-4:]],
            "job_seconds": round(report["wall_seconds"], 2),
            "store_reads": round(
                store_bytes / (self.references / reference).stat().st_size, 3
            ),
            "load": round(os.getloadavg()[0]),
        }


def print_case(case: str, result: dict[str, Any]) -> None:
    print(json.dumps({"case": case, **result}), flush=True)


def measure_cases(cluster: Cluster, options: argparse.Namespace) -> None:
    cluster.start_services()
    if options.host:
        cluster.wait_for_workers(options.workers)
    else:
        cluster.resize_fleet(1)
        small = cluster.create_reference(1)
        large = cluster.create_reference(options.mebibytes)
        for reference in (small, large):
            cluster.run_job(reference, command_count=SHORT_COMMAND_COUNT)
        for name, reference in (("1 MiB", small), ("the reference", large)):
            result = cluster.run_job(reference, command_count=SHORT_COMMAND_COUNT)
            print_case(f"short commands beside {name}", result)
        cluster.resize_fleet(options.workers)
    cluster.run_job(cluster.create_reference(16), options.workers, hold_seconds=2)
    for _ in range(options.rounds):
        for path in cluster.references.iterdir():
            path.unlink()
        result = cluster.run_job(cluster.create_reference(options.mebibytes))
        print_case("one worker", result)
        hold_seconds = 2 * result["median_seconds"]
        large = cluster.create_reference(options.mebibytes)
        result = cluster.run_job(large, options.workers, hold_seconds=hold_seconds)
        print_case("all workers", result)
    if not options.host:
        cluster.resize_fleet(options.workers // 2)
        cluster.resize_fleet(options.workers)
        result = cluster.run_job(large, options.workers, hold_seconds=hold_seconds)
        print_case("half replaced", result)


def enter_namespaces(scratch_directory: Path) -> None:
    if os.getpid() != 1:
        namespaces = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    run_command("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "address", "add", HOST, "dev", "lo")
    # With a bridge, the workers' ARP entries would exceed the kernel's limit for all namespaces.
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    os.environ.update(
        AWS_ACCESS_KEY_ID="benchmark",
        AWS_SECRET_ACCESS_KEY=os.urandom(16).hex(),
        AWS_REGION="us-east-1",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--scratch", required=True, type=Path, help="an empty directory"
    )
    parser.add_argument("--host", help="this machine's name, for workers elsewhere")
    parser.add_argument("--credentials", type=Path, help="of those workers")
    parser.add_argument(
        "--installation",
        type=Path,
        default=SPOTLINE.parents[1] / ".runtime" / "current",
        help="a built release",
    )
    for name, default in (
        ("--workers", 48),
        ("--mebibytes", 256),
        ("--link-mbit", 100),
        ("--rounds", 1),
    ):
        parser.add_argument(
            name,
            type=parse_positive_count,
            default=default,
            help="default: %(default)s",
        )
    options = parser.parse_args()
    if options.host and not options.credentials:
        parser.error("--host requires --credentials")
    options.scratch.mkdir(parents=True, exist_ok=True)
    if not options.host:
        enter_namespaces(options.scratch)
    endpoint = f"http://{options.host or HOST}:{STORE_PORT}"
    os.environ.update(
        AWS_ENDPOINT_URL=endpoint,
        AWS_ENDPOINT_URL_S3=endpoint,
        AWS_EC2_METADATA_DISABLED="true",
    )
    with ExitStack() as stack:
        measure_cases(Cluster(options, stack), options)


if __name__ == "__main__":
    main()
