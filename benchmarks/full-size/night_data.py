"""The sparse input of a night, and its outputs as computed without the engine."""

from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

SAMPLE_BYTES = 18_750_000_000
LANE_COUNT = 4
FILES_PER_SAMPLE = 2 * LANE_COUNT
FILE_BYTES = SAMPLE_BYTES // FILES_PER_SAMPLE
# These equal the constants of SparseReads, NightlyShape and SequencingShape.
READ_BYTES = 30_100_000
MODULUS = 2_147_483_647
MULTIPLIER = 48_271
NIGHTLY_KEY_COUNT = 4096
BATCH_COUNT = 115
CONTIG_COUNT = 25
KEY_COUNT = 16

# A sample, the read's index in it, and a value.
Read = tuple[int, int, int]
# The lines of each dataset: an output, or one branch's part of it.
Lines = dict[str, list[str]]


def format_sample(sample: int) -> str:
    return f"S{sample:05d}"


def list_lane_files(sample: int) -> list[list[str]]:
    """Return the names of the two mates' files for each lane."""
    return [
        [f"{format_sample(sample)}_L{lane:03d}_R{mate}.fastq.gz" for mate in (1, 2)]
        for lane in range(1, LANE_COUNT + 1)
    ]


def write_sparse_files(directory: Path, sample_count: int, prefix: bytes = b"") -> None:
    directory.mkdir(parents=True)
    for sample in range(sample_count):
        for names in list_lane_files(sample):
            for name in names:
                with (directory / name).open("wb") as file:
                    file.write(prefix)
                    file.truncate(FILE_BYTES)


def list_reads(sample: int) -> list[Read]:
    """Return the reads in the order of the files and offsets."""
    return [
        (sample, index, (sample * 1000 + index) * MULTIPLIER % MODULUS)
        for file_index in range(FILES_PER_SAMPLE)
        for unit in range(-(-FILE_BYTES // READ_BYTES))
        for index in [unit * FILES_PER_SAMPLE + file_index]
    ]


def format_reads(reads: Iterable[Read]) -> list[str]:
    return [f"{sample} {index} {value}" for sample, index, value in reads]


def compute_nightly_lines(sample_count: int, shuffle_count: int) -> Lines:
    reads = [read for sample in range(sample_count) for read in list_reads(sample)]
    values = [value for _, _, value in reads]
    for _ in range(shuffle_count):
        sums = [0] * NIGHTLY_KEY_COUNT
        for value in values:
            sums[value % NIGHTLY_KEY_COUNT] += value
        values = [
            (value * MULTIPLIER + sums[value % NIGHTLY_KEY_COUNT]) % MODULUS
            for value in values
        ]
    return {
        "reads": format_reads(
            (sample, index, value)
            for (sample, index, _), value in zip(reads, values, strict=True)
        )
    }


def append_digit(reads: Iterable[Read], digit: int) -> list[Read]:
    return [(sample, index, 10 * value + digit) for sample, index, value in reads]


def format_totals(reads: Iterable[Read], step: str, key_count: int) -> Iterator[str]:
    sums: Counter[tuple[int, int]] = Counter()
    for sample, index, value in reads:
        sums[sample, index % key_count] += value
    return (
        f"{sample}\t{step}\t{key}\t{total}" for (sample, key), total in sums.items()
    )


def compute_sequencing_lines(
    sample_count: int, process_divisor: int, part_divisor: int
) -> Lines:
    """The lines of qc and variants, whose order follows key hashes, are sorted."""
    lines: Lines = {"qc": [], "variants": []}
    for sample in range(sample_count):
        reads = list_reads(sample)
        command_reads = [read for read in reads if read[1] % process_divisor == 0]
        aligned = append_digit(
            (read for read in command_reads if read[1] < BATCH_COUNT), 1
        )
        marked = append_digit((read for read in aligned if read[1] < CONTIG_COUNT), 2)
        lines[f"bams/{format_sample(sample)}"] = format_reads(
            read for read in reads if read[1] % part_divisor == 0
        )
        lines[f"sorted/{format_sample(sample)}"] = format_reads(
            sorted(reads, key=lambda read: read[2])
        )
        lines["variants"] += format_reads(
            (sample, index, value + 1) for _, index, value in reads
        )
        lines["qc"] += [
            *format_totals(reads, "batches", KEY_COUNT),
            *format_totals(aligned, "aligned", KEY_COUNT),
            *format_totals(marked, "marked", KEY_COUNT),
            *format_totals(append_digit(command_reads, 3), "called", KEY_COUNT),
            *format_totals(reads, "reads", 1),
        ]
    return sort_unordered_lines(lines)


def sort_unordered_lines(lines: Lines) -> Lines:
    for name in lines.keys() & {"qc", "variants"}:
        lines[name].sort()
    return lines


def read_output_lines(directory: Path) -> Lines:
    """Read a downloaded or exported output, in the form of compute_sequencing_lines."""
    lines: Lines = {}
    for path in sorted(directory.glob("[!_]*/**/[!_]*.*")):
        output_name, entry_name = path.relative_to(directory).parts[:2]
        name = output_name
        if output_name in ("bams", "sorted"):
            name += "/" + entry_name.partition(".")[0]
        lines.setdefault(name, []).extend(path.read_text().splitlines())
    return sort_unordered_lines(lines)
