#!/usr/bin/env python3
"""Divide the workers' CPU time on the nightly pipeline among the rows of the roofline."""

import re
import sys
import time
import zipfile
from collections import Counter
from pathlib import Path
from platform import machine

from harness import Benchmark, create_parser, download_jar
from inputs import add_nightly_options, prepare_nightly_input
from spotline_runs import NIGHTLY_CLASS, start_spotline

PROFILER_VERSION = "4.6"
SAMPLE_SECONDS = 0.005
DUMP_SECONDS = 1
# A sample belongs to the category of its innermost frame that matches any pattern.
CATEGORIES = {
    "inflate": r"libdeflate|source/(Gzip|Isal|Zlib)",
    "parse": r"spotline/(genomics|execution/source|api/(LineReader|TabFields))",
    "codecs": r"execution/(codec|sink)|Codec",
    "shuffle": r"execution/shuffle",
    "partition files": r"execution/partition|worker/disk",
    "transfer": r"worker/shuffle|PartitionTransfer",
    "job functions": r"spotline/examples",
    "operators": r"execution/operator",
    "jit": r"CompileBroker",
    "network loop": r"io/netty",
}


def download_profiler(directory: Path) -> Path:
    artifact = f"tools.profiler:async-profiler:{PROFILER_VERSION}"
    architecture = "arm64" if machine() == "aarch64" else "x64"
    with zipfile.ZipFile(download_jar(artifact, directory)) as jar:
        return Path(jar.extract(f"linux-{architecture}/libasyncProfiler.so", directory))


def count_samples(profiles: list[Path]) -> Counter[str]:
    """Read stacks in the collapsed format: frames from the root, and a sample count."""
    counts: Counter[str] = Counter()
    category_by_frame: dict[str, str] = {}
    for profile in profiles:
        for line in profile.read_text().splitlines():
            stack, _, sample_count = line.rpartition(" ")
            category = ""
            for frame in reversed(stack.split(";")):
                if frame not in category_by_frame:
                    category_by_frame[frame] = find_category(frame)
                if category := category_by_frame[frame]:
                    break
            counts[category or "other"] += int(sample_count)
    return counts


def find_category(frame: str) -> str:
    names = (name for name, regex in CATEGORIES.items() if re.search(regex, frame))
    return next(names, "")


def main() -> int:
    parser = create_parser(__doc__, ["24x1"])
    add_nightly_options(parser)
    benchmark = Benchmark(parser)
    input_directory = prepare_nightly_input(benchmark)
    library = download_profiler(benchmark.create_log_directory("profiler"))
    counts_by_round = []
    for _ in range(benchmark.options.rounds):
        directory = benchmark.create_log_directory("profiles")
        option = (
            f"--worker-jvm-option=-agentpath:{library}=start,event=cpu,collapsed,"
            f"interval={SAMPLE_SECONDS * 1000:.0f}ms,loop={DUMP_SECONDS}s,file={directory}/%p-%n"
        )
        with start_spotline(benchmark, benchmark.fleets[0], option) as spotline:
            time.sleep(2 * DUMP_SECONDS)
            startup_profiles = set(directory.iterdir())
            run = spotline.run_job(NIGHTLY_CLASS, input_directory)
            time.sleep(DUMP_SECONDS)
        benchmark.record_run(run, input_directory, engine="spotline")
        counts_by_round.append(
            count_samples(sorted(set(directory.iterdir()) - startup_profiles))
        )
    return benchmark.report_summary(
        [
            {
                "category": name,
                "cpu_seconds": [
                    counts[name] * SAMPLE_SECONDS for counts in counts_by_round
                ],
            }
            for name in [*CATEGORIES, "other"]
        ]
    )


if __name__ == "__main__":
    sys.exit(main())
