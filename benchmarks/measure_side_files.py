#!/usr/bin/env python3
"""Time how a reference reaches one worker, all workers and replacements, over capped links.

Needs root. Each worker has a network namespace, and all files are on a tmpfs.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import REPOSITORY, SPOTLINE, parse_positive_count

HOST = "10.202.0.1"
COORDINATOR = f"{HOST}:7000"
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
        self.group = [
            f"--coordinators={COORDINATOR}",
            f"--credentials={self.directory / 'credentials'}",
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
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "address", "add", HOST, "dev", "lo")
        # With a bridge, the workers' ARP entries would exceed the kernel's limit for all namespaces.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_command(
            self.spotline, "credentials", "create", self.directory / "credentials"
        )
        run_command(self.spotline, "create-cache")
        source = REPOSITORY / "benchmarks" / "side-files" / "ReferenceJob.java"
        tools = Path(os.environ["JAVA_HOME"], "bin")
        classes = self.directory / "classes"
        run_command(
            tools / "javac",
            "-cp",
            self.options.installation / "lib" / "*",
            "-d",
            classes,
            source,
        )
        run_command(tools / "jar", "cf", self.directory / "job.jar", "-C", classes, ".")
        self.start_process(
            self.spotline,
            "store",
            f"--data-directory={self.directory / 'store'}",
            f"--host={HOST}",
            f"--port={STORE_PORT}",
            "--bucket=spotline",
            f"--serve=references={self.references}",
            f"--request-log={self.request_log}",
        )
        self.start_process(
            self.spotline,
            "coordinator",
            *self.group,
            f"--address={COORDINATOR}",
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
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        command = [self.spotline, "cluster", "status", "--json", *self.group]
        while len(json.loads(run_command(*command))["workers"]) != worker_count:
            if time.monotonic() > deadline:
                sys.exit(f"the leader does not have worker_count={worker_count}")
            time.sleep(1)

    def create_reference(self, mebibyte_count: int) -> str:
        name = f"reference-{self.job_count}"
        with (self.references / name).open("wb") as file:
            for _ in range(mebibyte_count):
                file.write(os.urandom(1 << 20))
        return name

    def run_job(self, reference: str, command_count: int) -> dict[str, Any]:
        self.job_count += 1
        output = f"s3://spotline/output-{self.job_count}"
        barrier = self.directory / f"barrier-{self.job_count}"
        barrier.mkdir()
        start_offset = self.request_log.stat().st_size
        report = run_command(
            *(self.spotline, "submit", self.directory / "job.jar", "ReferenceJob"),
            *(*self.group, "--wait", "--quiet", "--json", f"--output={output}"),
            f"--arg=reference=s3://references/{reference}",
            f"--arg=workers={len(self.workers)}",
            f"--arg=commands={command_count}",
            f"--arg=barrier={barrier}",
        )
        lines = self.request_log.read_bytes()[start_offset:].splitlines()
        store_bytes = sum(
            request["bytes"]
            for request in map(json.loads, lines)
            if request["bucket"] == "references" and request["method"] == "GET"
        )
        return {
            "seconds": round(json.loads(report)["wall_seconds"], 2),
            "store_reads": round(
                store_bytes / (self.references / reference).stat().st_size, 3
            ),
            "load": round(os.getloadavg()[0]),
        }


def measure_cases(cluster: Cluster, worker_count: int, mebibyte_count: int) -> None:
    def print_case(case: str, reference: str, command_count: int) -> None:
        print(
            json.dumps({"case": case, **cluster.run_job(reference, command_count)}),
            flush=True,
        )

    cluster.start_services()
    cluster.resize_fleet(1)
    small = cluster.create_reference(1)
    cluster.run_job(small, SHORT_COMMAND_COUNT)
    large = cluster.create_reference(mebibyte_count)
    print_case("one worker", large, 1)
    print_case("short commands beside 1 MiB", small, SHORT_COMMAND_COUNT)
    print_case("short commands beside the reference", large, SHORT_COMMAND_COUNT)
    cluster.resize_fleet(worker_count)
    cluster.run_job(cluster.create_reference(16), 1)
    large = cluster.create_reference(mebibyte_count)
    print_case("all workers", large, 1)
    cluster.resize_fleet(worker_count // 2)
    cluster.resize_fleet(worker_count)
    print_case("half replaced", large, 1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--scratch", required=True, type=Path, help="the tmpfs's mount point"
    )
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
    ):
        parser.add_argument(
            name,
            type=parse_positive_count,
            default=default,
            help="default: %(default)s",
        )
    options = parser.parse_args()
    if os.getpid() != 1:
        namespaces = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *namespaces, sys.executable, *sys.argv])
    options.scratch.mkdir(parents=True, exist_ok=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", options.scratch)
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{HOST}:{STORE_PORT}",
        AWS_ENDPOINT_URL_S3=f"http://{HOST}:{STORE_PORT}",
        AWS_ACCESS_KEY_ID="benchmark",
        AWS_SECRET_ACCESS_KEY=os.urandom(16).hex(),
        AWS_REGION="us-east-1",
        AWS_EC2_METADATA_DISABLED="true",
    )
    with ExitStack() as stack:
        measure_cases(Cluster(options, stack), options.workers, options.mebibytes)


if __name__ == "__main__":
    main()
