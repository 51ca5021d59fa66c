"""The inputs of the programs in programs.py, and their results computed in memory."""

import functools
import gzip
import random
import re
import shutil
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterable
from fnmatch import fnmatch
from pathlib import Path

from promises.programs import (
    CHAINED_QUERY_KIND,
    GLOBS_BY_SAMPLE,
    JAR_KIND,
    LARGE_SAMPLE,
    TABLE_NAMES,
    TRUNCATED_SAMPLE,
    Step,
    generate_program,
    get_kind_prefix,
    replace_kind_prefix,
)
from promises.reference import MODULUS

SIDE_FILE_DIRECTORY = Path(__file__).parent / "side_files"
GENE_COUNT = 100
HEADER = "gene,score"
LARGE_FILE_NAME = GLOBS_BY_SAMPLE[LARGE_SAMPLE]
ROW_COUNTS_BY_FILE = {
    **{glob: 2000 for glob in GLOBS_BY_SAMPLE.values() if "*" not in glob},
    "lane0.csv": 1500,
    "lane1.csv.gz": 1,
    "lane2.csv": 700,
    LARGE_FILE_NAME: 16_000,
}
# A gzip file is split from 32 MiB.
LARGE_PADDING_BYTES = 2000
SMALL_PADDING_BYTES = 40

# A gene and a score.
Row = tuple[int, int]


def generate_file_rows(file_name: str) -> list[Row]:
    generator = random.Random(file_name)
    return [
        (generator.randrange(GENE_COUNT), generator.randrange(MODULUS))
        for _ in range(ROW_COUNTS_BY_FILE[file_name])
    ]


def generate_weights(table_name: str) -> dict[int, int]:
    """Every tenth gene has no weight."""
    generator = random.Random(table_name)
    return {
        gene: generator.randint(1, 1000) for gene in range(GENE_COUNT) if gene % 10 != 9
    }


def write_inputs(directory: Path) -> None:
    shutil.copytree(SIDE_FILE_DIRECTORY, directory)
    generator = random.Random(0)
    for name in ROW_COUNTS_BY_FILE:
        size = LARGE_PADDING_BYTES if name == LARGE_FILE_NAME else SMALL_PADDING_BYTES
        lines = [f"{HEADER},padding\n"] + [
            f"{gene},{score},x{generator.randbytes(size).hex()}\n"
            for gene, score in generate_file_rows(name)
        ]
        content = "".join(lines).encode()
        if name.endswith(".gz"):
            content = gzip.compress(content, 1)
        if name == GLOBS_BY_SAMPLE[TRUNCATED_SAMPLE]:
            content = content[: len(content) // 2]
        (directory / name).write_bytes(content)
    for name in TABLE_NAMES:
        lines = [
            f"{gene},{weight}\n" for gene, weight in generate_weights(name).items()
        ]
        (directory / name).write_text("".join(["gene,weight\n", *lines]))


def list_sample_rows(sample: str) -> list[Row]:
    return [
        row
        for name in ROW_COUNTS_BY_FILE
        if fnmatch(name, GLOBS_BY_SAMPLE[sample])
        for row in generate_file_rows(name)
    ]


def mix_score(row: Row, addend: int) -> Row:
    return row[0], (row[1] * 31 + addend) % MODULUS


def sum_scores(rows: list[Row]) -> Counter[int]:
    sums: Counter[int] = Counter()
    for gene, score in rows:
        sums[gene] += score
    return sums


def apply_step(step: Step, rows: list[Row], weights: dict[int, int]) -> list[Row]:
    """No result depends on the order of `rows`."""
    match step.name:
        case "delay" | "repartition":
            return rows
        case "add":
            return [mix_score(row, step.parameter) for row in rows]
        case "filter":
            return [row for row in rows if sum(row) % step.parameter != 0]
        case "rekey":
            return [(score % GENE_COUNT, score) for _, score in rows]
        case "skew":
            return [(0 if score % 10 < 6 else gene, score) for gene, score in rows]
        case "duplicate":
            return rows + [mix_score(row, step.parameter) for row in rows]
        case "lookup" | "command" | "key_command":
            return [mix_score(row, weights.get(row[0], 0)) for row in rows]
        case "join" | "broadcast_join":
            return [
                mix_score(row, weights[row[0]]) for row in rows if row[0] in weights
            ]
        case "semi_join":
            return [row for row in rows if row[0] in weights]
        case "python":
            return [mix_score(row, row[0]) for row in rows]
        case "group":
            sums = sum_scores(rows)
            return [mix_score(row, sums[row[0]]) for row in rows]
        case "sum":
            return [(gene, total % MODULUS) for gene, total in sum_scores(rows).items()]
        case "distinct":
            return list({(gene, score % step.parameter) for gene, score in rows})
        case "rank":
            ranked_rows = sorted(rows, key=lambda row: (row[1], row[0]))
            return [mix_score(row, index) for index, row in enumerate(ranked_rows)]
    raise ValueError(f"step={step} is unknown")


def apply_steps(steps: Iterable[Step], rows: list[Row], table_name: str) -> list[Row]:
    weights = generate_weights(table_name)
    for step in steps:
        rows = apply_step(step, rows, weights)
    return rows


@functools.cache
def compute_outputs(kind: str) -> dict[str, list[Row]]:
    """Return the rows of the output `cohort`, and for a jar those of each sample."""
    program = generate_program(kind)
    inputs = {name: list_sample_rows(name) for name in program.list_intact_samples()}
    if get_kind_prefix(kind) == CHAINED_QUERY_KIND:
        inputs[""] = compute_outputs(replace_kind_prefix(kind, JAR_KIND))["cohort"]
    outputs = {
        f"samples/{name}": apply_steps(program.sample_steps, rows, program.table_name)
        for name, rows in inputs.items()
    }
    rows = [row for sample_rows in outputs.values() for row in sample_rows]
    cohort = {"cohort": apply_steps(program.cohort_steps, rows, program.table_name)}
    return cohort | outputs if get_kind_prefix(kind) == JAR_KIND else cohort


def get_output_name(path: str) -> str:
    """A sample's files are samples/NAME.* or samples/NAME/* in a branch, otherwise samples-NAME/*."""
    directory, name = re.split("[/.]", path)[:2]
    return f"samples/{name}" if directory == "samples" else directory.replace("-", "/")


def find_wrong_program_files(kind: str, contents: dict[str, bytes]) -> list[str]:
    """Compare the lines of each output in any order. Each file starts with HEADER."""
    errors = []
    actual: dict[str, Counter[str]] = defaultdict(Counter)
    for path, content in contents.items():
        try:
            content = gzip.decompress(content) if path.endswith(".gz") else content
        except (OSError, EOFError, zlib.error) as error:
            errors.append(f"file={path} is no valid gzip file: {error}")
        lines = content.decode(errors="replace").splitlines()
        if lines[:1] != [HEADER]:
            errors.append(f"file={path} has no header")
        actual[get_output_name(path)].update(lines[1:])
    expected = {
        name: Counter(f"{gene},{score}" for gene, score in rows)
        for name, rows in compute_outputs(kind).items()
    }
    for name in sorted(expected.keys() | actual.keys()):
        expected_lines = expected.get(name, Counter())
        if expected_lines != actual[name]:
            errors.append(
                f"output={name} of kind={kind} lacks {(expected_lines - actual[name]).total()} "
                + f"of the reference's {expected_lines.total()} rows, "
                + f"and has {(actual[name] - expected_lines).total()} others"
            )
    return errors
