"""The command line of run_fleet.py: the machines' roles, and the settings of each run."""

import argparse
import re
import zlib
from dataclasses import dataclass
from pathlib import Path

HASHING_JOBS = {"hash-chain": "HashChain", "reduce-chain": "ReduceChain"}
JOBS = [*HASHING_JOBS, "nightly", "weighted-nightly", "generate-nightly"]
TRACE_PROFILES = ["calm", "steady", "peak", "crash", "shift"]
INPUT_BYTES_PER_PAIR = 720
HASH_CHAIN_TIME_SCALE = 13.1
HASH_CHAIN_STORE_MB_PER_SLOT_SECOND = 0.12
WEIGHTED_TIME_SCALE = 26
WEIGHTED_ROUND_COUNT = 20_000

RUN_HELP = """settings of a run, as KEY=VALUE,...:
  name             required; unique among all runs on these machines
  job              hash-chain (default), reduce-chain, nightly, weighted-nightly or
                   generate-nightly
  stages           of the two chains; default 45
  rows, rounds     of the two chains; default 67000 rows per slot and 50000 rounds
  pairs            selects the input of the nightly jobs, which generate-nightly writes
  rounds, wait_us  of weighted-nightly: hash rounds (default 20000) and a wait before each call.
                   The reference has 250000 pairs per slot
  policy           default adaptive
  trace            none (default), a profile of 'spotline trace', or a file
  seed, jitter     of a profile; default 7411 and 1000 s
  time_scale       S, which also sets the store's caps and latency; 0 removes them.
                   Default 13.1 for the chains, 26 for weighted-nightly, otherwise 0
  time_scale_from  an earlier run of this command; S is 9000 s / its wall time
  installation     has bin/spotline and lib/; default --installation
  ideal_seconds    default: from the runs without faults in --results-directory
  baseline_seconds the wall time of a baseline, for overhead and bill; same default
  timeout          the job is cancelled after this many seconds; default 1800
  chaos_option     an option of 'spotline chaos'; can be repeated
"""


@dataclass(frozen=True)
class Run:
    name: str
    job: str
    stage_count: int
    rows_per_slot: int
    round_count: int
    wait_micros: int
    pair_count: int
    policy: str
    trace: str
    seed: int
    jitter_seconds: int
    time_scale: float
    time_scale_from: str
    installation: Path
    ideal_seconds: float
    baseline_seconds: float
    timeout_seconds: int
    chaos_options: list[str]

    def get_launcher(self) -> str:
        return str(self.installation / "bin/spotline")

    def get_bucket(self) -> str:
        """Each run has its own cap, so the download of its output does not slow the next run."""
        return f"run-{self.name}"

    def compute_store_cap(self, slot_count: int, time_scale: float) -> float:
        """Returns the MB/s of all shards for checkpoints and output, or 0 for no cap."""
        if self.job in HASHING_JOBS:
            time_factor = time_scale / HASH_CHAIN_TIME_SCALE
            return HASH_CHAIN_STORE_MB_PER_SLOT_SECOND * slot_count * time_factor
        return 2000 * self.pair_count * INPUT_BYTES_PER_PAIR / 30e12 * time_scale


def parse_run(text: str, default_installation: Path) -> Run:
    """Later settings replace earlier ones. Raises ValueError for an invalid setting."""
    pairs = [item.partition("=")[::2] for item in text.split(",") if item]
    settings = {key: value for key, value in pairs if key != "chaos_option"}
    job = settings.pop("job", "hash-chain")
    default_time_scale = HASH_CHAIN_TIME_SCALE if job in HASHING_JOBS else 0
    default_round_count = 50_000
    if job == "weighted-nightly":
        default_time_scale = WEIGHTED_TIME_SCALE
        default_round_count = WEIGHTED_ROUND_COUNT
    run = Run(
        name=settings.pop("name", ""),
        job=job,
        stage_count=int(settings.pop("stages", 45)),
        rows_per_slot=int(settings.pop("rows", 67_000)),
        round_count=int(settings.pop("rounds", default_round_count)),
        wait_micros=int(settings.pop("wait_us", 0)),
        pair_count=int(settings.pop("pairs", 0)),
        policy=settings.pop("policy", "adaptive"),
        trace=settings.pop("trace", "none"),
        seed=int(settings.pop("seed", 7411)),
        jitter_seconds=int(settings.pop("jitter", 1000)),
        time_scale=float(settings.pop("time_scale", default_time_scale)),
        time_scale_from=settings.pop("time_scale_from", ""),
        installation=Path(settings.pop("installation", default_installation)).resolve(),
        ideal_seconds=float(settings.pop("ideal_seconds", 0)),
        baseline_seconds=float(settings.pop("baseline_seconds", 0)),
        timeout_seconds=int(settings.pop("timeout", 1800)),
        chaos_options=[value for key, value in pairs if key == "chaos_option"],
    )
    if settings:
        raise ValueError(f"unknown settings {sorted(settings)}")
    if not re.fullmatch(r"[a-z0-9]([a-z0-9-]{0,40}[a-z0-9])?", run.name):
        raise ValueError(f"name={run.name!r} must have only a-z, 0-9 and inner hyphens")
    if job not in JOBS:
        raise ValueError(f"job={job} is not one of {JOBS}")
    if job not in HASHING_JOBS and run.pair_count <= 0:
        raise ValueError(f"job={job} requires pairs")
    if run.trace not in ["none", *TRACE_PROFILES] and not Path(run.trace).is_file():
        raise ValueError(f"trace={run.trace} is neither a profile nor a file")
    if not Path(run.get_launcher()).is_file():
        raise ValueError(f"installation={run.installation} has no bin/spotline")
    return run


class Fleet:
    """The store's machines come first, then the coordinators', then the workers'."""

    def __init__(self, options: argparse.Namespace, runs: list[Run]) -> None:
        self.runs = runs
        self.machine_index: int = options.index
        self.store_count: int = options.store_machines
        self.coordinator_count: int = options.coordinators
        self.coordinator_machine_count: int = options.coordinator_machines
        self.first_worker_index = self.store_count + self.coordinator_machine_count
        self.worker_count: int = options.workers
        self.machine_count = self.first_worker_index + self.worker_count
        self.max_missing_count: int = (
            max(1, self.worker_count // 50)
            if options.max_missing is None
            else options.max_missing
        )
        self.join_timeout_seconds: float = options.join_timeout
        self.core_count: int = options.cores
        self.slot_count = self.worker_count * self.core_count
        self.base_port: int = options.base_port
        self.installation: Path = options.installation.resolve()
        self.examples_jar = self.installation / "lib/spotline-examples.jar"
        self.credentials: Path = options.credentials.resolve()
        self.work_directory: Path = options.work_directory.resolve()
        self.results_directory: Path = options.results_directory.resolve()
        self._hosts: str = options.hosts

    def get_host(self, machine_index: int) -> str:
        if "," in self._hosts:
            return self._hosts.split(",")[machine_index]
        return self._hosts.replace("{}", str(machine_index))

    def get_store_port(self, shard_index: int) -> int:
        return self.base_port + 1 + shard_index

    def get_coordinator_machine(self, coordinator_index: int) -> int:
        return self.store_count + coordinator_index % self.coordinator_machine_count

    def list_coordinators(self, run: Run) -> list[str]:
        """Successive runs have other ports, so that no process joins the previous run's group."""
        port_range_index = zlib.crc32(self.runs[0].name.encode()) + self.runs.index(run)
        first_port = self.base_port + 2000 + 15 * (port_range_index % 200)
        return [
            f"{self.get_host(self.get_coordinator_machine(index))}:{first_port + 3 * index}"
            for index in range(self.coordinator_count)
        ]

    def list_connection_options(self, run: Run) -> list[str]:
        return [
            f"--coordinators={','.join(self.list_coordinators(run))}",
            f"--credentials={self.credentials}",
        ]

    def create_directory(self, run: Run, process_name: str) -> Path:
        directory = self.work_directory / run.name / process_name
        directory.mkdir(parents=True, exist_ok=True)
        return directory


def parse_command_line(description: str | None) -> Fleet:
    parser = argparse.ArgumentParser(
        description=description,
        epilog=RUN_HELP,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--index", required=True, type=int, help="of this machine, from 0")
    add("--hosts", required=True, help="HOST,... or a name in which {} is the index")
    add("--workers", required=True, type=int, help="the number of worker machines")
    add("--cores", type=int, default=1, help="the task slots of each worker")
    add("--store-machines", type=int, default=1, help="the first is also the client")
    add("--coordinator-machines", type=int, default=1, choices=range(1, 6))
    add("--coordinators", type=int, default=3, choices=[1, 3, 5])
    add("--max-missing", type=int, help="workers; default 2%%, and at least 1")
    add("--join-timeout", type=float, default=180, help="in seconds, for each run")
    add("--installation", required=True, type=Path, help="has the jobs of all runs")
    add("--credentials", required=True, type=Path)
    add("--work-directory", required=True, type=Path, help="for disks and logs")
    add("--results-directory", required=True, type=Path, help="used on machine 0")
    add("--base-port", type=int, default=7000, help="and up to 5,000 above it")
    add("--defaults", default="", metavar="SETTINGS", help="for all runs")
    add("--run", required=True, action="append", metavar="SETTINGS")
    options = parser.parse_args()
    runs: list[Run] = []
    for text in options.run:
        try:
            run = parse_run(f"{options.defaults},{text}", options.installation)
        except ValueError as error:
            parser.error(f"--run {text}: {error}")
        earlier_names = [earlier.name for earlier in runs]
        if run.name in earlier_names:
            parser.error(f"name={run.name} is repeated")
        if run.time_scale_from not in ["", *earlier_names]:
            parser.error(f"time_scale_from={run.time_scale_from} is no earlier run")
        runs.append(run)
    fleet = Fleet(options, runs)
    if not 0 <= fleet.machine_index < fleet.machine_count:
        parser.error(f"--index must be below machine_count={fleet.machine_count}")
    if "," in options.hosts and options.hosts.count(",") + 1 != fleet.machine_count:
        parser.error(f"--hosts must list machine_count={fleet.machine_count} hosts")
    if not (fleet.credentials / "api-token").is_file():
        parser.error(f"--credentials={fleet.credentials} has no api-token")
    return fleet
