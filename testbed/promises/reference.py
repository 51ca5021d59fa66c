"""The input of the jobs in CheckedJob.java, and their results computed in memory."""

import base64
import functools
import math
import random
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import NamedTuple

ROW_COUNT = 9000
MODULUS = 1_000_003
SAMPLE_FRACTION = 0.3
REPETITION_COUNT = 20
WIDE_PARTITION_COUNT = 7000
# See TaskLog.getRowDelayMicros.
ROW_DELAY_MICROS_PER_MILLI = 25

SLOW_JOB_KINDS = tuple(
    f"slow_{origin}_{consumer}"
    for origin in ("source", "group", "join", "pipe")
    for consumer in ("sums", "sampled", "indexed", "top")
)

VARYING_JOB_KINDS = tuple(
    f"varying_{variation}_{site}"
    for variation in ("jvm_order", "attempt_order", "jvm_filter", "attempt_filter")
    for site in (
        "ordinal",
        "pipe",
        "key",
        "broadcast_join",
        "partitioned_join",
        "partitioned_lookup",
    )
)
JVM_ORDER_JOB_KINDS = tuple(kind for kind in VARYING_JOB_KINDS if "jvm_order" in kind)
STATE_CHANGING_JOB_KINDS = (
    "changed_defaults",
    "restored_defaults",
    "reflected_defaults",
)
SHUFFLE_JOB_KINDS = ("shuffle_groups", "shuffle_sums")
SHUFFLE_STAGE_COUNT = 3

# The lines of each output of a job, in the order of its part files.
Outputs = dict[str, list[str]]


def compute_row_delay_seconds(kind: str, delay_millis: int) -> float:
    """Return a lower bound of the time for which a completed job has delayed its rows."""
    row_count = 0
    if kind in VARYING_JOB_KINDS:
        row_count = ROW_COUNT // 2 if "filter" in kind else ROW_COUNT
    elif kind in (*SLOW_JOB_KINDS, *SHUFFLE_JOB_KINDS, "default_formats", "nan_bits"):
        row_count = ROW_COUNT * (SHUFFLE_STAGE_COUNT if kind == "shuffle_groups" else 1)
    return row_count * delay_millis * ROW_DELAY_MICROS_PER_MILLI / 1e6


class Row(NamedTuple):
    id: int
    key: int
    value: float
    payload: str

    def format_input_line(self) -> bytes:
        return f"{self.id}\t{self.key}\t{self.value!r}\t{self.payload}\n".encode()

    def format_line(self) -> str:
        return f"{self.id}\t{self.key}\t{zlib.crc32(self.payload.encode())}"


@functools.cache
def generate_rows() -> list[Row]:
    """Return rows with skewed keys, and values whose sum depends on the order."""
    generator = random.Random(1)
    return [
        Row(
            row_id,
            int(6000 * generator.random() ** 3),
            generator.uniform(-1, 1) * 10 ** generator.randint(-6, 6),
            base64.b64encode(generator.randbytes(300)).decode(),
        )
        for row_id in generator.sample(range(ROW_COUNT), ROW_COUNT)
    ]


def group_rows(rows: list[Row], get_key: Callable[[Row], int]) -> dict[int, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


def format_lines(rows: Iterable[Row]) -> list[str]:
    return [row.format_line() for row in rows]


def mix_keys(rows: list[Row]) -> list[Row]:
    mixed = []
    for group in group_rows(rows, lambda row: row.key % 997).values():
        key_sum = sum(row.key for row in group)
        mixed += [row._replace(key=(key_sum * 31 + row.id) % MODULUS) for row in group]
    return mixed


def compare_chain(outputs: Outputs) -> dict[str, bool]:
    early = mix_keys(mix_keys(generate_rows()))
    early_keys = {row.id: row.key for row in early}
    counts = Counter(row.key % 13 for row in early)
    counted = []
    for row in mix_keys(mix_keys(early)):
        key = row.key + early_keys[row.id]
        counted.append(row._replace(key=key + counts[key % 13]))
    return {
        "early": sorted(outputs["early"]) == sorted(format_lines(early)),
        "final": sorted(outputs["final"]) == sorted(format_lines(mix_keys(counted))),
    }


def is_sum_correct(value: float, group: list[Row]) -> bool:
    return math.isclose(
        value,
        math.fsum(row.value for row in group),
        rel_tol=0,
        abs_tol=len(group) * 2**-52 * math.fsum(abs(row.value) for row in group),
    )


def are_sums_correct(lines: list[str]) -> bool:
    groups = group_rows(generate_rows(), lambda row: row.key)
    sums = dict(line.rsplit("\t", 1) for line in lines)
    return len(lines) == len(groups) and all(
        is_sum_correct(float(sums.get(group[0].format_line(), "nan")), group)
        for group in groups.values()
    )


def list_first_values_and_order_hashes(groups: dict[int, list[Row]]) -> list[str]:
    lines = []
    for key, group in groups.items():
        order_hash = 0
        for row in group:
            order_hash = (order_hash * 31 + row.id) % MODULUS
        lines.append(f"{key}\t{group[0].id}\t{order_hash}")
    return lines


def compare_skewed_join(outputs: Outputs) -> dict[str, bool]:
    """The results of a key are in left order, and those of a left row in right order."""
    right_groups = group_rows(
        [row for row in generate_rows() if row.id < 100], lambda row: row.id % 50
    )
    joined = [
        left._replace(key=right.id)
        for left in sorted(generate_rows())
        for right in right_groups.get(left.id % 60 + 1 if left.id % 3 == 0 else 0, [])
    ]
    firsts = list_first_values_and_order_hashes(group_rows(joined, lambda row: row.key))
    indexes = [int(line.split("\t", 1)[0]) for line in outputs["indexed"]]
    lines = [line.split("\t", 1)[1] for line in outputs["indexed"]]

    def get_join_key(line: str) -> int:
        return int(line.split("\t")[1]) % 50

    return {
        "indexed": indexes == list(range(len(joined)))
        and sorted(lines, key=get_join_key)
        == sorted(format_lines(joined), key=get_join_key),
        "firsts": sorted(outputs["firsts"]) == sorted(firsts),
    }


def compare_ordered(outputs: Outputs) -> dict[str, bool]:
    rows = generate_rows()
    firsts = list_first_values_and_order_hashes(
        group_rows(rows, lambda row: row.key % 101)
    )
    top = [
        row
        for group in group_rows(rows, lambda row: row.key % 1009).values()
        for row in sorted(group, key=lambda row: row.id % 3)[:2]
    ]
    indexes = [int(line.split("\t", 1)[0]) for line in outputs["indexed"]]
    repartitioned = [line.split("\t", 1)[1] for line in outputs["indexed"]]
    sample = set(outputs["sampled"])
    deviation = math.sqrt(ROW_COUNT * SAMPLE_FRACTION * (1 - SAMPLE_FRACTION))
    return {
        "sums": are_sums_correct(outputs["sums"]),
        "firsts": sorted(outputs["firsts"]) == sorted(firsts),
        "top": sorted(outputs["top"]) == sorted(format_lines(top)),
        "sorted": outputs["sorted"]
        == format_lines(sorted(rows, key=lambda row: row.key % 7)),
        "indexed": indexes == list(range(ROW_COUNT))
        and sorted(repartitioned) == sorted(format_lines(rows)),
        "sampled": outputs["sampled"]
        == [line for line in repartitioned if line in sample]
        and abs(len(sample) - ROW_COUNT * SAMPLE_FRACTION) < 5 * deviation,
    }


def compare_nondeterministic(outputs: Outputs) -> dict[str, bool]:
    """Each row occurs once, and all rows of a source partition are from one attempt."""
    rows = [line.split("\t") for line in outputs["early"]]
    tags = {int(row[1]) for row in rows}
    return {
        "early": sorted(int(row[0]) for row in rows) == list(range(ROW_COUNT))
        and len(tags) == len({tag >> 32 for tag in tags}),
        "final": sorted(outputs["final"]) == sorted(outputs["early"]),
    }


def compare_large_objects(outputs: Outputs) -> dict[str, bool]:
    rows = generate_rows() * REPETITION_COUNT
    lines = [f"{index}\t{row.payload}" for index, row in enumerate(rows)]
    return {"large": outputs["large"] == lines}


def compare_wide(outputs: Outputs) -> dict[str, bool]:
    rows = [Row(index, index * 32, 0, "") for index in range(WIDE_PARTITION_COUNT)]
    lines = format_lines(mix_keys(mix_keys(mix_keys(rows))))
    return {"final": sorted(outputs["final"]) == sorted(lines)}


def compare_slow(outputs: Outputs) -> dict[str, bool]:
    """Check what holds for any order of rows. The undivided run fixes the order."""
    rows = generate_rows()
    groups = group_rows(rows, lambda row: row.key % 101)
    ((name, lines),) = outputs.items()
    fields = [line.split("\t") for line in lines]
    if name == "indexed" and [int(row.pop(0)) for row in fields] != list(
        range(ROW_COUNT)
    ):
        return {}
    pairs = [(int(row[0]), int(row[1])) for row in fields]
    if len({(row.id, row.key) for row in rows}.intersection(pairs)) != len(pairs):
        return {}
    deviation = math.sqrt(ROW_COUNT * SAMPLE_FRACTION * (1 - SAMPLE_FRACTION))
    return {
        "indexed": True,
        "sampled": abs(len(pairs) - ROW_COUNT * SAMPLE_FRACTION) < 5 * deviation,
        "top": sorted((key % 101, row_id % 3) for row_id, key in pairs)
        == [
            (key, rank)
            for key, group in sorted(groups.items())
            for rank in sorted(row.id % 3 for row in group)[:2]
        ],
        "sums": name == "sums"
        and sorted(key % 101 for _, key in pairs) == sorted(groups)
        and all(
            is_sum_correct(float(row[3]), groups[int(row[1]) % 101]) for row in fields
        ),
    }


def compare_varying(outputs: Outputs, is_filtered: bool) -> dict[str, bool]:
    """No row is repeated, changed or unmatched. Only a filter omits rows, and only odd ids."""
    rows = generate_rows()
    allowed_lines = {f"{row.id}\t{row.key}" for row in rows}
    required_lines = {
        f"{row.id}\t{row.key}" for row in rows if row.id % 2 == 0 or not is_filtered
    }
    lines = set(outputs["early"])
    return {
        "early": len(lines) == len(outputs["early"])
        and required_lines <= lines <= allowed_lines,
        "final": sorted(outputs["final"]) == sorted(outputs["early"]),
    }


def compare_default_formats(outputs: Outputs) -> dict[str, bool]:
    """Every worker uses UTC, UTF-8 and a locale with a decimal point, whatever other jobs do."""
    lines = []
    for row in generate_rows():
        time = datetime.fromtimestamp(row.id * 3600, UTC)
        text = f"{row.id} {row.key / 4:.2f} {time:%Y-%m-%d %H} {time:%Y-%m-%d} ID UTF-8"
        lines.append(f"{text}\t{text}")
    return {"formatted": sorted(outputs["formatted"]) == sorted(lines)}


def compare_unchanged_rows(outputs: Outputs) -> dict[str, bool]:
    return {"final": outputs["final"] == format_lines(generate_rows())}


def compare_shuffled_rows(outputs: Outputs) -> dict[str, bool]:
    return {"final": sorted(outputs["final"]) == sorted(format_lines(generate_rows()))}


def compare_nan_bits(outputs: Outputs) -> dict[str, bool]:
    """The undivided run fixes the bits in the last field."""
    lines = [line.rsplit("\t", 1)[0] for line in outputs["final"]]
    return compare_unchanged_rows({"final": lines})


def skew_key(value: int) -> int:
    return (value * 7919 % MODULUS) ** 2 // (MODULUS**2 // ROW_COUNT + 1)


def compare_shuffle_groups(outputs: Outputs) -> dict[str, bool]:
    """The running sums depend on the order of rows, which the undivided run fixes."""
    rows = generate_rows()
    for _ in range(SHUFFLE_STAGE_COUNT):
        groups = group_rows(rows, lambda row: row.key).values()
        rows = []
        for group in groups:
            id_sum = sum(row.id for row in group)
            rows += [row._replace(key=skew_key(id_sum + row.id)) for row in group]
    lines = [line.rsplit("\t", 1)[0] for line in outputs["grouped"]]
    return {"grouped": sorted(lines) == sorted(format_lines(rows))}


def compare_shuffle_sums(outputs: Outputs) -> dict[str, bool]:
    """Each sum is compared with that of all input values that contribute to it."""
    addends = {(row.id, row.key): [row] for row in generate_rows()}
    for _ in range(SHUFFLE_STAGE_COUNT):
        id_sums: Counter[int] = Counter()
        groups: dict[int, list[Row]] = defaultdict(list)
        for (row_id, key), rows in addends.items():
            for index in range(3):
                new_key = skew_key(row_id * 3 + key + index)
                id_sums[new_key] += row_id
                groups[new_key] += rows
        addends = {(id_sums[key], key): rows for key, rows in groups.items()}
    fields = [line.split("\t") for line in outputs["summed"]]
    sums = {(int(row[0]), int(row[1])): float(row[2]) for row in fields}
    return {
        "summed": len(fields) == len(addends)
        and all(
            is_sum_correct(sums.get(pair, math.nan), rows)
            for pair, rows in addends.items()
        )
    }


def find_wrong_outputs(kind: str, outputs: Outputs) -> list[str]:
    """Return a description of each difference between `outputs` and the reference."""
    comparisons: dict[str, Callable[[Outputs], dict[str, bool]]] = {
        "ordered": compare_ordered,
        "skewed_join": compare_skewed_join,
        "chain": compare_chain,
        "changed_input": compare_chain,
        "nondeterministic": compare_nondeterministic,
        "large_objects": compare_large_objects,
        "wide": compare_wide,
        "long_tasks": compare_shuffled_rows,
        "nan_bits": compare_nan_bits,
        "default_formats": compare_default_formats,
        "shuffle_groups": compare_shuffle_groups,
        "shuffle_sums": compare_shuffle_sums,
        **dict.fromkeys(SLOW_JOB_KINDS, compare_slow),
        **dict.fromkeys(STATE_CHANGING_JOB_KINDS, compare_unchanged_rows),
        **dict.fromkeys(
            VARYING_JOB_KINDS,
            functools.partial(compare_varying, is_filtered="filter" in kind),
        ),
    }
    if kind not in comparisons:
        return [f"a job of kind={kind} has no valid output"]
    try:
        results = comparisons[kind](outputs)
    except (KeyError, ValueError, IndexError) as error:
        return [f"an output is absent or malformed: {error!r}"]
    return [
        f"output={name} differs from the reference"
        for name in outputs
        if not results.get(name)
    ]
