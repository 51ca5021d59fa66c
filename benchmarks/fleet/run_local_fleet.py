#!/usr/bin/env python3
"""Runs the weighted nightly pipeline on a fleet that one machine emulates, without and with faults.

Each machine of run_fleet.py is a network namespace with a capped link. The weight is a wait, and
the data, the store's caps and the links are scaled down together, so all times keep their size.
It needs root or user namespaces, iproute2, and about 350 MB of memory per worker.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from fleet_summary import format_headline, format_table

DIRECTORY = Path(__file__).resolve().parent
ROUTER_ADDRESS = "10.201.0.1"
NAMESPACE_VARIABLE = "SPOTLINE_LOCAL_FLEET_DIRECTORY"
ISOLATION_OPTIONS = ["--pid", "--fork", "--mount-proc", "--kill-child"]

# The test fleet of docs/reference/scale.md, per slot.
REFERENCE_PAIR_COUNT = 250_000
REFERENCE_WAIT_MICROS = 60
REFERENCE_LINK_MB_PER_SECOND = 50

HEAP_BYTES_PER_PAIR = 5000
MIN_HEAP_MB = 128

# Each worker has a chaos driver, which needs 100 MB less without the ahead-of-time cache.
MEMORY_VARIABLES = {"SPOTLINE_JVM_OPTIONS": "-XX:AOTMode=off", "MALLOC_ARENA_MAX": "2"}
DEFAULT_RUNS = ["name=baseline,policy=lineage", "name=crash,trace=crash,seed=9107"]


def parse_command_line() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--scratch", required=True, type=Path, help="for disks and logs")
    add(
        "--results-directory",
        required=True,
        type=Path,
        help="its earlier runs without faults also give the ideal time and the baseline",
    )
    add("--workers", type=int, default=100, help="default %(default)s")
    add("--cores", type=int, default=1, help="slots per worker; default %(default)s")
    add("--data-divisor", type=int, default=10, help="default %(default)s")
    add("--store-machines", type=int, default=2, help="default %(default)s")
    add("--installation", type=Path, help="default: this checkout, which is built")
    add(
        "--run",
        action="append",
        metavar="SETTINGS",
        help=f"as for run_fleet.py; default {' and '.join(DEFAULT_RUNS)}",
    )
    options = parser.parse_args()
    for name in ["workers", "cores", "data_divisor", "store_machines"]:
        if getattr(options, name) < 1:
            parser.error(f"--{name.replace('_', '-')} must be positive")
    return options


def get_address(machine_index: int) -> str:
    return f"10.200.{machine_index // 250}.{machine_index % 250 + 1}"


def run_batch(command: list[str], lines: list[str]) -> None:
    subprocess.run(
        [*command, "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True
    )


def connect_machine(machine_index: int, link_mb_per_second: float | None) -> None:
    """Routes instead of bridging, because all namespaces share the limit of the ARP table."""
    name, address = f"m{machine_index}", get_address(machine_index)
    run_batch(
        ["ip"],
        [
            f"netns add {name}",
            f"link add name {name} mtu 9000 type veth peer name eth0 mtu 9000 netns {name}",
            f"address add {ROUTER_ADDRESS} peer {address} dev {name}",
            f"link set dev {name} up",
        ],
    )
    run_batch(
        ["ip", "-netns", name],
        [
            f"address add {address} peer {ROUTER_ADDRESS} dev eth0",
            "link set dev eth0 up",
            "link set dev lo up",
            # Without a default route, a reverse name lookup fails at once.
            f"route add 10.200.0.0/16 via {ROUTER_ADDRESS}",
        ],
    )
    if link_mb_per_second is not None:
        cap = f"root tbf rate {link_mb_per_second * 8}mbit burst 96k latency 100ms"
        run_batch(["tc"], [f"qdisc add dev {name} {cap}"])
        run_batch(["tc", "-netns", name], [f"qdisc add dev eth0 {cap}"])


def create_fleet_command(
    options: argparse.Namespace, directory: Path, machine_count: int
) -> list[str]:
    divisor = options.data_divisor
    pair_count = REFERENCE_PAIR_COUNT * options.workers * options.cores // divisor
    heap_mb = max(
        MIN_HEAP_MB, HEAP_BYTES_PER_PAIR * pair_count // options.workers >> 20
    )
    defaults = [
        f"job=weighted-nightly,pairs={pair_count}",
        f"rounds=0,wait_us={REFERENCE_WAIT_MICROS * divisor}",
        f"chaos_option=--worker-memory={heap_mb}m",
        # Huge pages would make the untouched parts of each heap resident.
        "chaos_option=--worker-jvm-option=-XX:-UseTransparentHugePages",
        # Without relocation, the workers share most pages of the cache.
        "chaos_option=--worker-jvm-option=-XX:ArchiveRelocationMode=0",
    ]
    generation = "name=generate,job=generate-nightly,policy=lineage"
    return [
        *[sys.executable, str(DIRECTORY / "run_fleet.py")],
        f"--hosts={','.join(map(get_address, range(machine_count)))}",
        f"--workers={options.workers}",
        f"--cores={options.cores}",
        f"--store-machines={options.store_machines}",
        f"--installation={options.installation}",
        f"--credentials={directory / 'credentials'}",
        f"--work-directory={directory}",
        f"--results-directory={options.results_directory}",
        f"--defaults={','.join(defaults)}",
        *(f"--run={run}" for run in [generation, *(options.run or DEFAULT_RUNS)]),
    ]


def run_machines(options: argparse.Namespace, directory: Path) -> int:
    """Runs as the first process of new namespaces, so its exit ends all machines."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    first_worker_index = options.store_machines + 1
    machine_count = first_worker_index + options.workers
    link_cap = REFERENCE_LINK_MB_PER_SECOND * options.cores / options.data_divisor
    for index in range(machine_count):
        connect_machine(index, link_cap if index >= first_worker_index else None)
    command = create_fleet_command(options, directory, machine_count)
    machines = [
        subprocess.Popen(
            [
                *["ip", "netns", "exec", f"m{index}", "unshare", *ISOLATION_OPTIONS],
                # The shell reaps the orphans of revoked workers.
                *["sh", "-c", '"$@"; exit', "sh", *command, f"--index={index}"],
            ]
        )
        for index in range(machine_count)
    ]
    return machines[0].wait()


def print_results(results_directory: Path) -> None:
    summaries = json.loads((results_directory / "summary.json").read_text())
    summaries = [summary for summary in summaries if summary["name"] != "generate"]
    print("", *map(format_headline, summaries), "", "Wall seconds by cause:", sep="\n")
    times_by_name = {
        summary["name"]: summary["stages"]["job"]
        for summary in summaries
        if "job" in summary["stages"]
    }
    print(format_table(times_by_name))
    print(f"The stages are in {results_directory / 'summary.txt'}")


def main() -> None:
    options = parse_command_line()
    if NAMESPACE_VARIABLE in os.environ:
        sys.exit(run_machines(options, Path(os.environ[NAMESPACE_VARIABLE])))
    checkout = DIRECTORY.parent.parent
    launcher = (options.installation or checkout) / "bin/spotline"
    subprocess.run([launcher, "create-cache"], check=True, stdout=subprocess.DEVNULL)
    options.scratch.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix="fleet-", dir=options.scratch)).resolve()
    # A build during the runs must not replace their installation.
    installation = directory / "installation"
    shutil.copytree(options.installation or checkout / ".runtime/current", installation)
    subprocess.run(
        [
            installation / "bin/spotline",
            "credentials",
            "create",
            directory / "credentials",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    exit_code = subprocess.run(
        [
            *["unshare", *(["--map-root-user"] if os.geteuid() else [])],
            *["--net", *ISOLATION_OPTIONS, sys.executable, __file__],
            *[*sys.argv[1:], f"--installation={installation}"],
        ],
        env=os.environ | MEMORY_VARIABLES | {NAMESPACE_VARIABLE: str(directory)},
        check=False,
    ).returncode
    if (options.results_directory / "summary.json").exists():
        print_results(options.results_directory)
    if exit_code != 0:
        sys.exit(f"a run has failed; the logs are in {directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
