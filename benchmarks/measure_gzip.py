#!/usr/bin/env python3
"""Time a cheap job on one ordinary gzip file, on a new cluster, and check its result."""

import argparse
import json
import os
import random
import struct
import subprocess
import sys
import tempfile
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness import REPOSITORY, build_jar, parse_positive_count, parse_shape

JOB_SOURCE = REPOSITORY / "benchmarks" / "gzip" / "SumReads.java"
SEGMENT_COUNT = 4
READS_PER_SEGMENT = 170_000
READ_LENGTH = 150
BASES = b"ACGT" * 64
QUALITIES = b"F" * 232 + b":" * 14 + b"," * 9 + b"#"


def create_segment(seed: int) -> tuple[bytes, bytes, int]:
    """Return FASTQ text, its deflate blocks without a final one, and its sum as in SumReads."""
    generator = random.Random(seed)
    records, total = [], 0
    for index in range(READS_PER_SEGMENT):
        title = f"A00123:45:HXXXXDSXY:1:1101:{generator.randrange(32000)}:{index // 10} 1:N:0:ACGTACGT+TTGGCCAA"
        bases = generator.randbytes(READ_LENGTH).translate(BASES)
        qualities = generator.randbytes(READ_LENGTH).translate(QUALITIES)
        records.append(b"@%s\n%s\n+\n%s\n" % (title.encode(), bases, qualities))
        total += 31 * bases[0] + qualities[-1] + len(title)
    text = b"".join(records)
    compressor = zlib.compressobj(wbits=-15)
    return text, compressor.compress(text) + compressor.flush(zlib.Z_SYNC_FLUSH), total


def write_input(path: Path, byte_count: int, seed: int) -> int:
    """Write one gzip member of repeated segments, and return the expected sum."""
    with ProcessPoolExecutor() as pool:
        first_seed = seed * SEGMENT_COUNT
        segments = list(
            pool.map(create_segment, range(first_seed, first_seed + SEGMENT_COUNT))
        )
    checksum = text_length = total = 0
    with path.open("wb") as file:
        file.write(b"\x1f\x8b\x08\0\0\0\0\0\0\3")
        while file.tell() < byte_count:
            for text, blocks, segment_total in segments:
                file.write(blocks)
                checksum = zlib.crc32(text, checksum)
                text_length += len(text)
                total += segment_total
        file.write(b"\3\0" + struct.pack("<II", checksum, text_length & 0xFFFFFFFF))
    return total


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scratch", required=True, type=Path, help="keeps the input for later runs")
    add(
        "--installation",
        type=Path,
        default=REPOSITORY / ".runtime" / "current",
        help="a built release",
    )
    add("--megabytes", type=parse_positive_count, default=5000, help="compressed")
    add("--seed", type=int, default=7, help="of the input")
    add(
        "--shape",
        type=parse_shape,
        default="8x3",
        metavar="WORKERSxCORES",
        help="the fleet",
    )
    options = parser.parse_args()
    options.scratch.mkdir(parents=True, exist_ok=True)
    reads = options.scratch / f"reads-{options.megabytes}-{options.seed}.fastq.gz"
    expected_sum = reads.with_suffix(".sum")
    if not expected_sum.exists():
        expected_sum.write_text(
            f"{write_input(reads, options.megabytes * 10**6, options.seed)}\n"
        )
        os.sync()
    with tempfile.TemporaryDirectory(dir=options.scratch) as directory:
        output = Path(directory, "output")
        report = subprocess.check_output(
            [
                options.installation / "bin" / "spotline",
                "run",
                build_jar(options.installation, Path(directory), JOB_SOURCE),
                "SumReads",
                f"--input={reads}",
                f"--output={output}",
                f"--workers={options.shape[0]}",
                f"--cores={options.shape[1]}",
                "--quiet",
                "--json",
            ]
        )
        actual_sum = "".join(part.read_text() for part in output.glob("sum/part-*"))
    if actual_sum != expected_sum.read_text():
        sys.exit(f"sum={actual_sum!r} differs from that in {expected_sum}")
    print(f"wall_seconds={json.loads(report)['wall_seconds']:.2f}")


if __name__ == "__main__":
    main()
