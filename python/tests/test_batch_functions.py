import contextlib
import ctypes
import datetime
import decimal
import importlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy
import polars
import pyarrow
import pytest

import spotline
from support import REPOSITORY

NUMBER_SCHEMA = pyarrow.schema({"n": pyarrow.int64()})


def create_numbers(session: spotline.Session, count: int = 3) -> spotline.Frame:
    """The rows are in one partition."""
    return session.sql(
        "SELECT n FROM generate_series(1, $count) n ORDER BY n LIMIT $count",
        count=count,
    )


def list_numbers(frame: spotline.Frame, function: Any, **options: Any) -> list[int]:
    table = frame.map_batches(function, schema=NUMBER_SCHEMA, **options).to_arrow()
    return list(table["n"].to_pylist())


def double_values(values: Any) -> Any:
    return values * 2


def test_closure_travels_with_its_values_and_local_modules(
    session: spotline.Session,
) -> None:
    offsets = numpy.arange(1_000_000)

    def add_offsets(batch: pyarrow.RecordBatch) -> dict[str, Any]:
        return {"n": double_values(offsets[-batch["n"].to_numpy()])}

    assert list_numbers(create_numbers(session), add_offsets) == [
        1999998,
        1999996,
        1999994,
    ]


def test_own_module_and_its_functions_share_their_variables(
    session: spotline.Session, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "gene_panel.py").write_text("""
import functools
GENE_COUNT = MIN_QUALITY = OFFSET = 0
def load_genes():
    global GENE_COUNT
    GENE_COUNT = 7
def get_min_quality(): return MIN_QUALITY + OFFSET
@functools.cache
def sum_integers(count): return count and count + sum_integers(count - 1)
""")
    monkeypatch.syspath_prepend(tmp_path)
    panel: Any = importlib.import_module("gene_panel")
    panel.OFFSET = 100
    get_min_quality = panel.get_min_quality

    class Model:
        def __init__(self) -> None:
            panel.load_genes()
            panel.MIN_QUALITY = 30

        def __call__(self, _: pyarrow.RecordBatch) -> dict[str, Any]:
            return {"n": [panel.GENE_COUNT, get_min_quality(), panel.sum_integers(4)]}

    assert list_numbers(create_numbers(session), Model) == [7, 130, 10]


@pytest.fixture
def settings(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Any]:
    """An imported module, beside the module `score_model` that is not imported."""
    (tmp_path / "score_settings.py").write_text("""
FACTOR = OFFSET = 0
def get_factor(): return FACTOR
""")
    (tmp_path / "score_model.py").write_text("from score_settings import OFFSET")
    monkeypatch.syspath_prepend(tmp_path)
    yield importlib.import_module("score_settings")
    del sys.modules["score_settings"]


def test_import_inside_a_function_returns_the_sent_module(
    session: spotline.Session, settings: Any, tmp_path: Path
) -> None:
    settings.OFFSET = 100
    get_factor = settings.get_factor

    def assign_factor(_: pyarrow.RecordBatch) -> dict[str, Any]:
        import score_model  # type: ignore[import-not-found]
        import score_settings  # type: ignore[import-not-found]

        score_settings.FACTOR = 7
        return {"n": [get_factor(), score_model.OFFSET]}

    assert list_numbers(
        create_numbers(session), assign_factor, side_files=tmp_path / "*.py"
    ) == [7, 100]


def test_computed_import_returns_the_sent_module(
    session: spotline.Session, settings: Any, tmp_path: Path
) -> None:
    get_factor = settings.get_factor

    def compare_modules(_: pyarrow.RecordBatch) -> dict[str, Any]:
        return {"n": [int(importlib.import_module("score_settings") is settings)]}

    def assign_factor(_: pyarrow.RecordBatch) -> dict[str, Any]:
        vars(importlib.import_module("score_settings"))["FACTOR"] = 7
        return {"n": [get_factor()]}

    frame = create_numbers(session)
    assert list_numbers(frame, compare_modules, side_files=tmp_path / "*.py") == [1]
    assert list_numbers(frame, assign_factor, side_files=tmp_path / "*.py") == [7]


@pytest.mark.parametrize("package", ["regular_package", "namespace_package"])
def test_imports_inside_a_package_return_the_sent_module(
    session: spotline.Session,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    package: str,
) -> None:
    (tmp_path / package).mkdir()
    if package == "regular_package":
        (tmp_path / package / "__init__.py").touch()
    (tmp_path / package / "model.py").write_text(f"""
FACTOR = 0
def score_batch(batch):
    import {package}.model
    from . import model
    model.FACTOR = 7
    return dict(n=[FACTOR, {package}.model.FACTOR])
""")
    monkeypatch.syspath_prepend(tmp_path)
    model = importlib.import_module(f"{package}.model")

    assert list_numbers(create_numbers(session), model.score_batch) == [7, 7]


def test_class_loads_a_side_file_once_and_keeps_no_state(
    session: spotline.Session, tmp_path: Path
) -> None:
    (tmp_path / "factor").write_text("10")

    class Model:
        def __init__(self) -> None:
            self.factor = int(Path("factor").read_text())
            self.process_id = os.getpid()

        def __call__(self, batch: pyarrow.RecordBatch) -> Iterator[Any]:
            assert self.process_id == os.getppid()
            self.factor += 1
            yield batch.to_pandas() * self.factor

    assert list_numbers(
        create_numbers(session), Model, side_files=[tmp_path / "factor"], batch_rows=1
    ) == [11, 22, 33]


def test_polars_works_with_and_without_threads_at_load(
    session: spotline.Session,
) -> None:
    def sum_rows(batch: Any) -> polars.DataFrame:
        return polars.DataFrame(batch).group_by(polars.lit(0)).sum().select("n")

    class WarmSum:
        def __init__(self) -> None:
            sum_rows({"n": [1]})

        def __call__(self, batch: pyarrow.RecordBatch) -> polars.DataFrame:
            return sum_rows(batch)

    for function in (sum_rows, WarmSum):
        assert list_numbers(create_numbers(session), function, batch_rows=2) == [3, 3]


def test_schema_supports_each_type(session: spotline.Session) -> None:
    row = {
        'a "b", c': True,
        "tiny": -1,
        "unsigned": 2**32 - 1,
        "real": 0.5,
        "text": "é",
        "category": "x",
        "blob": b"\0",
        "day": datetime.date(1960, 1, 2),
        "time": datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC),
        "price": decimal.Decimal("-1.25"),
        "vector": [1.0, None],
        "hits": [{"name": "a", "score": None}, None],
    }
    types = [
        pyarrow.bool_(),
        pyarrow.int8(),
        pyarrow.uint32(),
        pyarrow.float32(),
        pyarrow.large_string(),
        pyarrow.dictionary(pyarrow.int8(), pyarrow.string()),
        pyarrow.binary(),
        pyarrow.date32(),
        pyarrow.timestamp("ns", "Europe/Paris"),
        pyarrow.decimal128(5, 2),
        pyarrow.list_(pyarrow.float64(), 2),
        pyarrow.large_list(pyarrow.struct({"name": "string", "score": "double"})),
    ]
    schema = pyarrow.schema(zip(row, types, strict=True))
    rows = [row, dict.fromkeys(row)]

    frame = create_numbers(session).map_batches(
        lambda _: pyarrow.Table.from_pylist(rows, schema), schema=schema
    )

    assert frame.to_arrow().to_pylist() == rows


def test_chained_functions_keep_their_parameters(session: spotline.Session) -> None:
    first = create_numbers(session).map_batches(
        lambda batch: {"n": batch["n"].to_numpy() + 1}, schema=NUMBER_SCHEMA
    )

    assert list_numbers(first, lambda batch: {"n": batch["n"].to_numpy() * 10}) == [
        20,
        30,
        40,
    ]


def test_equal_programs_serialize_equal_functions() -> None:
    program = """
import enum, numpy
from spotline._batch_functions import create_batch_query
Strand = enum.Enum("Strand", "FORWARD REVERSE")
weights = numpy.arange(3)
class Model:
    def __call__(self, batch): return {"n": weights * Strand.REVERSE.value}
print(create_batch_query("SELECT 1", Model, {"n": "int64"}))
"""
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", program],
            env=os.environ
            | {"PYTHONPATH": str(REPOSITORY / "python/src"), "PYTHONHASHSEED": seed},
        )
        for seed in "12"
    )

    assert first == second


def test_exception_shows_its_traceback(session: spotline.Session) -> None:
    def read_missing_column(batch: pyarrow.RecordBatch) -> Any:
        return batch["missing"]

    with pytest.raises(spotline.JobError, match="(?s)in read_missing_column.*KeyError"):
        list_numbers(create_numbers(session), read_missing_column)


@pytest.mark.parametrize("value", ["read1", b"read1", {1: 2}])
def test_single_value_is_not_split_into_rows(
    session: spotline.Session, value: object
) -> None:
    with pytest.raises(spotline.JobError, match='column "n" of the result is one'):
        list_numbers(create_numbers(session), lambda _: [{"n": value}])


def test_polars_categories_become_strings(session: spotline.Session) -> None:
    names = ["b", None, "a"]

    def create_categories(_: pyarrow.RecordBatch) -> polars.DataFrame:
        return polars.DataFrame({"name": names}).select(
            category=polars.col("name").cast(polars.Categorical),
            enum=polars.col("name").cast(polars.Enum(["a", "b"])),
        )

    schema = pyarrow.schema({"category": "string", "enum": "string"})
    frame = create_numbers(session).map_batches(create_categories, schema=schema)

    assert frame.to_arrow().to_pydict() == {"category": names, "enum": names}


def test_invalid_arguments_are_refused_before_submission(
    session: spotline.Session,
) -> None:
    frame = create_numbers(session)
    lock = threading.Lock()
    content = bytes(21 << 20)

    with pytest.raises(TypeError, match="cannot serialize.*lock"):
        list_numbers(frame, lambda _: lock)
    with pytest.raises(ValueError, match="pass large data in side_files"):
        list_numbers(frame, lambda _: content)
    with pytest.raises(TypeError, match="expected a callable"):
        list_numbers(frame, sys.version)
    with pytest.raises(TypeError, match="batch_size.* unknown"):
        list_numbers(frame, double_values, batch_size=1)
    with pytest.raises(TypeError, match='column "t" .* unsupported type time'):
        frame.map_batches(
            double_values, schema=pyarrow.schema({"t": pyarrow.time64("us")})
        )


def test_batch_sees_no_file_that_another_has_overwritten(
    session: spotline.Session,
) -> None:
    class NamedFileReader:
        def __init__(self) -> None:
            self.write_number("1")

        def write_number(self, text: str) -> None:
            Path("number").write_text(text)
            os.utime("number", (0, 0))

        def __call__(self, _: pyarrow.RecordBatch) -> dict[str, Any]:
            number = int(Path("number").read_text())
            self.write_number("2")
            return {"n": [number]}

    class UnlinkedFileReader:
        def __init__(self) -> None:
            self.descriptor, path = tempfile.mkstemp(dir=".")
            os.unlink(path)
            os.write(self.descriptor, b"1")

        def __call__(self, _: pyarrow.RecordBatch) -> dict[str, Any]:
            number = int(os.pread(self.descriptor, 1, 0))
            os.pwrite(self.descriptor, b"2", 0)
            return {"n": [number]}

    # The batches outnumber the slots, so an interpreter gets several.
    for function in (NamedFileReader, UnlinkedFileReader):
        assert (
            list_numbers(create_numbers(session, 5), function, batch_rows=1) == [1] * 5
        )


def test_processes_of_a_batch_end_with_it(session: spotline.Session) -> None:
    class ProcessCounter:
        def __init__(self) -> None:
            self.server = subprocess.Popen(["sleep", "987"])

        def __call__(self, _: pyarrow.RecordBatch) -> dict[str, list[int]]:
            command_lines = []
            for path in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(OSError):
                    if os.path.samefile(path / "cwd", "."):
                        command_lines.append((path / "cmdline").read_text())
            subprocess.Popen(["sh", "-c", "sleep 986 & wait"])
            return {
                "n": [
                    sum(line.count("98") for line in command_lines if "sleep" in line)
                ]
            }

    assert (
        list_numbers(create_numbers(session), ProcessCounter, batch_rows=1) == [1] * 3
    )


def test_batch_can_leave_a_path_above_the_limit(session: spotline.Session) -> None:
    def create_tree(batch: pyarrow.RecordBatch) -> dict[str, list[int]]:
        is_clean = not os.path.exists("d" * 200)
        for _ in range(30):
            os.mkdir("d" * 200)
            os.chdir("d" * 200)
        return {"n": [int(is_clean)]}

    assert list_numbers(create_numbers(session), create_tree, batch_rows=1) == [1] * 3


def test_constructor_can_ignore_child_signals(session: spotline.Session) -> None:
    class Model:
        def __init__(self) -> None:
            signal.signal(signal.SIGCHLD, signal.SIG_IGN)

        def __call__(self, _: pyarrow.RecordBatch) -> dict[str, Any]:
            return {"n": [int(signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN)]}

    assert list_numbers(create_numbers(session, 2), Model, batch_rows=1) == [1, 1]


def test_buffered_prints_reach_the_log(session: spotline.Session) -> None:
    def print_lines(_: pyarrow.RecordBatch) -> None:
        ctypes.CDLL(None).puts(b"native line")
        print("original line", file=sys.__stdout__)
        raise ValueError

    with pytest.raises(spotline.JobError, match="(?s)native line.*original line"):
        list_numbers(create_numbers(session), print_lines)
