#!/usr/bin/env python3
"""Time the sequencing example on MinIO, with and without faults, beside its tools in a shell script."""

import dataclasses
import hashlib
import json
import os
import resource
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

from cpu_sampler import sample_cpu
from duckdb_runs import quote_path, start_duckdb
from harness import (
    FULL_SIZE_SECONDS,
    REPOSITORY,
    SPOTLINE,
    Benchmark,
    Digests,
    Run,
    create_parser,
    parse_positive_count,
    run_example_main,
)
from inputs import prepare_trace
from spotline_runs import SpotlineCluster, run_command, start_spotline

SHELL_SCRIPT = REPOSITORY / "benchmarks" / "sequencing" / "pipeline.sh"
CASES = {
    "shell-batches": "the script with the example's batches, whose results Spotline's must equal",
    "shell-threads": "the script with one multithreaded bwa per lane",
    "lineage": "Spotline without faults, copies or checkpoints: the baseline",
    "adaptive": "Spotline without faults, with the default policy",
    "crash": "Spotline under the crash trace; needs an earlier lineage run",
}
QUERIED_REGION = "chr2:2001-9000"
QC_COUNTS = ["primary", "primary mapped", "properly paired", "primary duplicates"]
NOTICE_SECONDS = 30
BUCKET = "sequencing"
MINIO_START_TIMEOUT_SECONDS = 60


def digest_command_output(*command: object) -> str:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        digest = hashlib.sha256()
        while process.stdout and (block := process.stdout.read(1 << 20)):
            digest.update(block)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return digest.hexdigest()


def digest_records(bams: list[Path], vcf: Path) -> Digests:
    """Digest what samtools and bcftools read, from the whole files and through their indexes."""
    subprocess.run(["samtools", "quickcheck", *bams], check=True)
    commands: dict[str, list[object]] = {
        "variants": ["bcftools", "view", "-H", vcf],
        "variants region": ["bcftools", "view", "-H", "-r", QUERIED_REGION, vcf],
    }
    for bam in bams:
        # samtools merge moves the RG tag, so it selects the records and is then removed.
        view = ["samtools", "view", "-d", f"RG:{bam.stem}", "-x", "RG", bam]
        commands[bam.name] = [*view]
        commands[f"{bam.name} region"] = [*view, QUERIED_REGION]
    with ThreadPoolExecutor() as pool:
        digests = pool.map(
            lambda words: digest_command_output(*words), commands.values()
        )
        return dict(zip(commands, digests, strict=True))


def digest_files(directory: Path) -> Digests:
    digests = {}
    for path in sorted(filter(Path.is_file, directory.glob("*/*"))):
        with path.open("rb") as file:
            digest = hashlib.file_digest(file, "sha256")
        digests[str(path.relative_to(directory))] = digest.hexdigest()
    return digests


def compute_qc_row(bam: Path) -> str:
    report = subprocess.check_output(["samtools", "flagstat", "-@2", "-O", "json", bam])
    counts = json.loads(report)["QC-passed reads"]
    return ",".join([bam.stem, *(str(counts[name]) for name in QC_COUNTS)]) + "\n"


def read_qc_table(benchmark: Benchmark, parquet: Path) -> str:
    with start_duckdb(benchmark, benchmark.fleets[0]) as duckdb:
        table = duckdb.data_directory / "qc.csv"
        duckdb.run_statement(
            "COPY (SELECT sample, readCount, mappedCount, properlyPairedCount, duplicateCount"
            f" FROM read_parquet({quote_path(parquet)}) ORDER BY sample)"
            f" TO {quote_path(table)} (header false)"
        )
        return table.read_text()


def measure_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@contextmanager
def start_process(*command: object, log_path: Path) -> Iterator[None]:
    with (
        log_path.open("a") as log,
        subprocess.Popen(list(map(str, command)), stdout=log, stderr=log) as process,
    ):
        try:
            yield
        finally:
            process.terminate()


@contextmanager
def start_minio(benchmark: Benchmark, input_directory: Path) -> Iterator[None]:
    """Serve the input on loopback, and point this process's S3 variables at that server."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    key = os.urandom(16).hex()
    os.environ.pop("AWS_SESSION_TOKEN", None)
    os.environ.update(
        dict.fromkeys(["AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"], f"http://{address}"),
        **dict.fromkeys(["AWS_ACCESS_KEY_ID", "MINIO_ROOT_USER"], "benchmark"),
        **dict.fromkeys(["AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_PASSWORD"], key),
        **dict.fromkeys(
            ["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off"
        ),
        AWS_REGION="us-east-1",
    )
    log_directory = benchmark.create_log_directory("minio")
    with benchmark.create_data_directory() as directory:
        # MinIO treats a directory in its data directory as a bucket.
        (directory / "data" / BUCKET).mkdir(parents=True)
        options = [
            "--quiet",
            f"--address={address}",
            f"--certs-dir={directory / 'certs'}",
        ]
        with start_process(
            "minio",
            "server",
            *options,
            directory / "data",
            log_path=log_directory / "minio.log",
        ):
            deadline = time.monotonic() + MINIO_START_TIMEOUT_SECONDS
            while True:
                try:
                    run_command(
                        log_directory,
                        "put",
                        input_directory,
                        f"s3://{BUCKET}/input",
                        check=True,
                    )
                    break
                except subprocess.CalledProcessError:
                    if time.monotonic() > deadline:
                        raise
            yield


def prepare_samples(benchmark: Benchmark, sample_count: int, pair_count: int) -> Path:
    """Return the directory of the generated samples and their indexed reference."""
    seed = benchmark.options.seed
    directory = (
        benchmark.scratch_directory
        / f"inputs/sequencing-{sample_count}x{pair_count}-{seed}"
    )
    reference = directory / "genome.fa"
    if not Path(f"{reference}.fai").exists():
        shutil.rmtree(directory, ignore_errors=True)
        run_example_main(
            "sequencing.GenerateSamples", directory, sample_count, pair_count, seed
        )
        subprocess.run(["bwa", "index", reference], capture_output=True, check=True)
        subprocess.run(["samtools", "faidx", reference], check=True)
    return directory


@contextmanager
def replay_crash_trace(
    benchmark: Benchmark,
    cluster: SpotlineCluster,
    failure_free_seconds: float,
    seed: int,
) -> Iterator[None]:
    with start_process(
        SPOTLINE,
        "chaos",
        cluster.get_cluster_option(),
        f"--trace={prepare_trace(benchmark, 'crash', seed)}",
        f"--time-scale={FULL_SIZE_SECONDS / failure_free_seconds}",
        log_path=cluster.log_directory / "chaos.log",
    ):
        yield


class Experiment:
    def __init__(self, benchmark: Benchmark) -> None:
        self.benchmark = benchmark
        self.options = benchmark.options
        self.fleet = benchmark.fleets[0]
        self.core_count = self.fleet.worker_count * self.fleet.core_count
        self.spare_cores = sorted(os.sched_getaffinity(0))[self.core_count :]
        self.input_directory = prepare_samples(
            benchmark, self.options.samples, self.options.pairs
        )
        if self.options.append and self.options.results.exists():
            earlier = json.loads(self.options.results.read_text())
            benchmark.runs += earlier["runs"]
            benchmark.problems += earlier["problems"]
        for run in self.list_runs("shell-batches", "lineage", "adaptive", "crash"):
            benchmark.expected_digests.setdefault(self.input_directory, run["digests"])

    def list_runs(self, *cases: str) -> list[dict[str, Any]]:
        return [
            run
            for run in self.benchmark.runs
            if run["case"] in cases and run["state"] == "completed"
        ]

    def run_case(self, case: str) -> None:
        run = (
            self.run_shell(case)
            if case.startswith("shell")
            else self.run_spotline(case)
        )
        for earlier in self.list_runs("lineage", "adaptive", "crash")[:1]:
            expected = earlier["details"]["file_digests"]
            if run.details.get("file_digests", expected) != expected:
                self.benchmark.problems.append(
                    f"{case}: the files' bytes differ from an earlier run's"
                )
        # Other batches give other alignments.
        digest_key = Path(case) if case == "shell-threads" else self.input_directory
        self.benchmark.record_run(run, digest_key, case=case)

    def run_shell(self, case: str) -> Run:
        batch_pair_count = self.options.batch_pairs if case == "shell-batches" else 0
        with self.benchmark.create_data_directory() as directory:
            output = directory / "output"
            arguments = [
                self.input_directory,
                output,
                batch_pair_count,
                self.options.region_length,
            ]
            start_cpu_seconds, start_seconds = (
                measure_child_cpu_seconds(),
                time.monotonic(),
            )
            line = subprocess.check_output(
                [SHELL_SCRIPT, *map(str, arguments)], text=True
            )
            wall_seconds = time.monotonic() - start_seconds
            details = {
                "tool_cpu_seconds": measure_child_cpu_seconds() - start_cpu_seconds,
                "alignment_seconds": float(line.partition("=")[2]),
            }
            bams = sorted(output.glob("bams/*.bam"))
            digests = digest_records(bams, output / "variants.vcf.gz")
            with ThreadPoolExecutor() as pool:
                digests["qc"] = "".join(pool.map(compute_qc_row, bams))
        return Run("completed", wall_seconds, digests, details)

    def run_spotline(self, case: str) -> Run:
        time_scale = (
            FULL_SIZE_SECONDS / self.find_baseline()["wall_seconds"]
            if case == "crash"
            else 1
        )
        uri = f"s3://{BUCKET}"
        with start_minio(self.benchmark, self.input_directory):
            free_mib = shutil.disk_usage(self.benchmark.scratch_directory).free >> 20
            disk_mib = min(free_mib * 3 // 4, self.options.max_disk_gib << 10)
            cluster_options = [
                f"--store={uri}/cluster",
                f"--worker-option=--notice={1000 * NOTICE_SECONDS / time_scale:.0f}ms",
                f"--worker-option=--disk-budget={disk_mib // self.fleet.worker_count}m",
                *self.options.cluster_option,
            ]
            with start_spotline(
                self.benchmark, self.fleet, *cluster_options
            ) as cluster:
                with (
                    replay_crash_trace(
                        self.benchmark,
                        cluster,
                        FULL_SIZE_SECONDS / time_scale,
                        self.options.seed + len(self.list_runs("crash")),
                    )
                    if case == "crash"
                    else nullcontext(),
                    sample_cpu(
                        self.benchmark.scratch_directory, self.spare_cores
                    ) as sampler,
                ):
                    run = cluster.submit_job(
                        "sequencing.SequencingPipeline",
                        f"{uri}/output",
                        f"--policy={'lineage' if case == 'lineage' else 'adaptive'}",
                        f"--arg=sheet={uri}/input/samples.csv",
                        f"--arg=reference={uri}/input/genome.fa",
                        f"--arg=batch_pairs={self.options.batch_pairs}",
                        f"--arg=region_length={self.options.region_length}",
                        f"--arg=aligner_cores={self.options.aligner_cores}",
                    )
                if not run.is_completed():
                    return run
                start_time = run.details["submitted_epoch_seconds"]
                core_seconds = sampler.divide_time(
                    start_time, start_time + run.wall_seconds
                )
                run.details["core_seconds"] = core_seconds
                # Repeated commands do not count for the ratio.
                run.details["tool_cpu_seconds"] = (
                    self.find_baseline()["details"]["tool_cpu_seconds"]
                    if case == "crash"
                    else core_seconds["tools"]
                )
                stages = json.loads(run.details["report"].read_text())["stages"]
                run.details["alignment_seconds"] = next(
                    stage["end_seconds"]
                    for stage in stages
                    if stage["name"] == "bwa mem"
                )
                output = cluster.data_directory / "output"
                run_command(
                    cluster.log_directory, "get", f"{uri}/output", output, check=True
                )
                run.details["file_digests"] = digest_files(output)
                digests = digest_records(
                    sorted(output.glob("bams/*.bam")),
                    output / "variants" / "variants.vcf.gz",
                )
                digests["qc"] = read_qc_table(
                    self.benchmark, output / "qc" / "qc.parquet"
                )
        return dataclasses.replace(run, digests=digests)

    def find_baseline(self) -> dict[str, Any]:
        if not self.list_runs("lineage"):
            sys.exit("the case crash needs a completed run of the case lineage")
        return min(self.list_runs("lineage"), key=lambda run: run["wall_seconds"])

    def summarize_run(self, run: dict[str, Any]) -> dict[str, Any]:
        details, seconds = run["details"], run["wall_seconds"]
        tool_seconds = details.get("tool_cpu_seconds")
        shell_seconds = [
            other["wall_seconds"]
            for other in self.list_runs("shell-batches", "shell-threads")
        ]
        is_billed = "billed_worker_seconds" in details and self.list_runs("lineage")
        return {
            "case": run["case"],
            "seconds": seconds,
            "alignment_end": details.get("alignment_seconds"),
            "tool_cpu": tool_seconds,
            "per_tool_cpu": seconds * self.core_count / tool_seconds
            if tool_seconds
            else None,
            "per_shell": seconds / min(shell_seconds) if shell_seconds else None,
            "overhead": details["billed_worker_seconds"]
            / self.find_baseline()["details"]["billed_worker_seconds"]
            if is_billed
            else None,
            "revocations": details.get("revocation_count"),
            "core_seconds": [
                f"{name}={value:.0f}"
                for name, value in details.get("core_seconds", {}).items()
            ],
        }


def main() -> int:
    parser = create_parser(__doc__, ["8x3"])
    for name, default, description in (
        ("--samples", 4, "each with two lanes"),
        ("--pairs", 2_500_000, "per sample"),
        ("--batch-pairs", 5000, "per process of bwa"),
        ("--region-length", 50_000, "per process of bcftools"),
        ("--max-disk-gib", 200, "for all workers, within 3/4 of the free space"),
        ("--aligner-cores", 1, "per process of bwa in Spotline"),
    ):
        parser.add_argument(
            name, type=parse_positive_count, default=default, help=description
        )
    parser.add_argument(
        "--cases",
        nargs="*",
        choices=CASES,
        default=list(CASES),
        help="; ".join(f"{name}: {text}" for name, text in CASES.items()),
    )
    parser.add_argument(
        "--append", action="store_true", help="adds to the runs in --results"
    )
    parser.add_argument(
        "--cluster-option", action="append", default=[], help="of 'spotline cluster up'"
    )
    benchmark = Benchmark(parser)
    experiment = Experiment(benchmark)
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < experiment.core_count:
        parser.error(
            f"--shape needs {experiment.core_count} cores, but there are {len(cores)}"
        )
    # MinIO and the coordinators share these cores.
    os.sched_setaffinity(0, cores[: experiment.core_count])
    for _ in range(benchmark.options.rounds):
        for case in benchmark.options.cases:
            experiment.run_case(case)
    rows = [experiment.summarize_run(run) for run in benchmark.runs]
    return benchmark.report_summary(rows) if rows else 0


if __name__ == "__main__":
    sys.exit(main())
