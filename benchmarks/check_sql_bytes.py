#!/usr/bin/env python3
"""Check that each TPC query writes the same bytes on one small slot, on a fleet, and under crash."""

import sys
from pathlib import Path

from harness import FULL_SIZE_SECONDS, Benchmark, Fleet, Run, create_parser
from inputs import generate_once, prepare_trace
from spotline_runs import create_run, format_fleet_options, run_command
from sql_inputs import format_copy, format_views, load_queries, write_tpc_input

SMALL_SLOT = Fleet(worker_count=1, core_count=1, heap_mb=512)


def run_script(benchmark: Benchmark, script: str, fleet: Fleet, *options: str) -> Run:
    log_directory = benchmark.create_log_directory("spotline")
    report_path = log_directory / "report.json"
    with benchmark.create_data_directory() as directory:
        (directory / "script.sql").write_text(script)
        arguments = [*format_fleet_options(fleet), "--json", "--quiet", *options]
        arguments += [
            f"--output={directory / 'output'}",
            f"--work-directory={directory}",
        ]
        arguments += [f"--timeout={benchmark.options.timeout_seconds}s"]
        report_path.write_text(
            run_command(log_directory, "sql", directory / "script.sql", *arguments)
        )
        return create_run(report_path, directory / "output")


def main() -> int:
    parser = create_parser(__doc__, ["6x4"])
    parser.set_defaults(heap_mb_per_core=400, timeout_seconds=3600)
    parser.add_argument(
        "--suite", choices=["tpch", "tpcds"], default="tpch", help="to run"
    )
    parser.add_argument("--scale", type=float, default=2, help="the scale factor")
    benchmark = Benchmark(parser)
    suite, scale = benchmark.options.suite, benchmark.options.scale
    directory: Path = generate_once(
        benchmark.scratch_directory / "inputs" / f"{suite}-{scale:g}",
        lambda output: write_tpc_input(output, suite, scale),
    )
    script = format_views(directory) + "".join(
        format_copy(query, name) for name, query in load_queries(directory).items()
    )
    fleet = benchmark.fleets[0]
    runs = {"fleet": run_script(benchmark, script, fleet)}
    trace = prepare_trace(benchmark, "crash", benchmark.options.seed)
    time_scale = FULL_SIZE_SECONDS / runs["fleet"].wall_seconds
    runs["crash"] = run_script(
        benchmark, script, fleet, f"--trace={trace}", f"--time-scale={time_scale:.1f}"
    )
    runs["small slot"] = run_script(benchmark, script, SMALL_SLOT)
    return benchmark.report_summary(
        [
            {
                "case": case,
                "seconds": benchmark.record_run(run, directory, case=case).wall_seconds,
                "outputs": len(run.digests),
                "revocations": run.details["revocation_count"],
            }
            for case, run in runs.items()
        ]
    )


if __name__ == "__main__":
    sys.exit(main())
