"""Checks Spotline's promises on real processes under load and faults."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from promises import campaign, distributed_run, local_run, mutants, summary
from promises.clients import Deployment
from promises.extended_faults import ExtendedFaults
from promises.faults import list_fault_names
from promises.history import Recorder
from promises.nodes import Node
from promises.workload import Workload

REPOSITORY = Path(__file__).resolve().parents[2]


def parse_seeds(text: str) -> list[int]:
    ranges = [list(map(int, part.split("-"))) for part in text.split(",")]
    return [seed for bounds in ranges for seed in range(bounds[0], bounds[-1] + 1)]


def parse_fault_names(text: str) -> list[str]:
    names = text.split(",") if text else []
    if unknown_names := set(names) - set(list_fault_names(ExtendedFaults)):
        raise argparse.ArgumentTypeError(
            f"{sorted(unknown_names)} are not in {list_fault_names(ExtendedFaults)}"
        )
    return names


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def create_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument(
        "--installation", type=parse_path, help="default: a build of this checkout"
    )
    common.add_argument(
        "--workload",
        type=parse_path,
        help="jar, input, credentials and failure-free results; created if absent",
    )
    common.add_argument(
        "--directory",
        type=parse_path,
        help="receives the histories; default: a temporary one",
    )
    local = argparse.ArgumentParser(add_help=False)
    local.add_argument(
        "--faults",
        type=parse_fault_names,
        help="names, separated by commas; default: chosen by the seed",
    )
    local.add_argument("--fault-seconds", type=float, default=25)
    distributed = argparse.ArgumentParser(add_help=False)
    distributed.add_argument("--seed", type=int, required=True)
    distributed.add_argument("--coordinators", required=True, metavar="HOST:PORT,...")
    distributed.add_argument("--store", required=True, metavar="HOST:PORT")
    distributed.add_argument(
        "--fault-end-time", type=float, required=True, metavar="EPOCH_SECONDS"
    )

    parser = argparse.ArgumentParser(prog="check-promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser(
        "run", parents=[common, local], help="record and verify runs on this machine"
    )
    run.add_argument(
        "--seeds", type=parse_seeds, default="1-3", help="such as 1-200 or 4,7"
    )
    run.add_argument(
        "--parallel", type=int, default=1, help="runs at a time; allow 3 cores for each"
    )
    run.add_argument(
        "--keep", action="store_true", help="keep the histories of passed runs too"
    )
    broken = commands.add_parser(
        "mutants", parents=[common], help="show that each check detects a broken build"
    )
    broken.add_argument(
        "--checks",
        nargs="+",
        choices=mutants.MUTANTS,
        default=list(mutants.MUTANTS),
        metavar="NAME",
    )
    broken.add_argument("--parallel", type=int, default=1)
    commands.add_parser("prepare", parents=[common], help="only create the workload")
    record = commands.add_parser(
        "record",
        parents=[common, local],
        help="internal: one run, inside the namespaces that run creates",
    )
    record.add_argument("--seed", type=int, default=0)
    serve = commands.add_parser(
        "serve",
        parents=[common, distributed],
        help="run one node of a run on separate machines",
    )
    serve.add_argument(
        "--name", required=True, help="store, coordinator0 to 2, or worker0 to 3"
    )
    serve.add_argument("--address", required=True, metavar="HOST:PORT")
    serve.add_argument("--disk", type=parse_path, required=True)
    drive = commands.add_parser(
        "drive",
        parents=[common, distributed],
        help="run the clients of a run on separate machines",
    )
    drive.add_argument("--clock-tolerance", type=float, default=0.1, metavar="SECONDS")
    verify = commands.add_parser("verify", help="verify the history of one run")
    verify.add_argument("directories", nargs="+", type=Path, help="one per machine")
    verify.add_argument(
        "--json", action="store_true", help="print a line for results.jsonl"
    )
    summarize = commands.add_parser("summarize", help="sum up results.jsonl files")
    summarize.add_argument("files", nargs="+", type=Path)
    return parser


def build_installation() -> Path:
    subprocess.run([REPOSITORY / "bin/spotline", "--version"], check=True)
    return (REPOSITORY / ".runtime/current").resolve()


def run_command(
    options: argparse.Namespace, workload: Workload, directory: Path
) -> int:
    if options.command == "prepare":
        campaign.prepare_workload(workload)
    elif options.command == "run":
        campaign.prepare_workload(workload, options.seeds, options.parallel)
        arguments = [f"--fault-seconds={options.fault_seconds}"]
        arguments += [f"--faults={','.join(options.faults)}"] if options.faults else []
        return summary.print_totals(
            campaign.run_seeds(
                workload,
                directory,
                options.seeds,
                options.parallel,
                arguments,
                options.keep,
            )
        )
    elif options.command == "mutants":
        seeds = [mutants.MUTANTS[name].seeds[0] for name in options.checks]
        campaign.prepare_workload(workload, seeds, options.parallel)
        return mutants.run_mutants(
            options.checks, REPOSITORY, workload, directory, options.parallel
        )
    elif options.command == "record":
        fault_names = (
            local_run.choose_fault_names(options.seed)
            if options.faults is None
            else options.faults
        )
        local_run.run_seed(
            options.seed, workload, directory, fault_names, options.fault_seconds
        )
        if fault_names:
            (directory / "result.json").write_text(
                json.dumps(summary.verify_run([directory]))
            )
    elif options.command == "serve":
        deployment = Deployment(options.coordinators.split(","), options.store)
        node = Node(
            options.name,
            options.address,
            options.disk,
            workload,
            deployment,
            Recorder(directory),
        )
        distributed_run.serve_node(node, options.seed, options.fault_end_time)
    else:
        deployment = Deployment(
            options.coordinators.split(","),
            options.store,
            None,
            options.clock_tolerance,
        )
        distributed_run.drive_clients(
            options.seed, workload, deployment, directory, options.fault_end_time
        )
    return 0


def main() -> int:
    options = create_parser().parse_args()
    if options.command == "verify":
        result = summary.verify_run(options.directories)
        print(json.dumps(result) if options.json else summary.format_result(result))
        return 1 if result["violations"] else 0
    if options.command == "summarize":
        lines = [
            line for path in options.files for line in path.read_text().splitlines()
        ]
        return summary.print_totals(list(map(json.loads, lines)))
    directory = options.directory or Path(tempfile.mkdtemp(prefix="spotline-promises-"))
    workload = Workload(
        options.workload or directory / "workload",
        options.installation or build_installation(),
    )
    exit_code = run_command(options, workload, directory)
    if exit_code == 0 and not options.directory and not getattr(options, "keep", False):
        shutil.rmtree(directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
