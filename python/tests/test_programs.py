"""Whole programs, whose batch functions must compute on a worker what they compute locally."""

import os
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import cloudpickle
import pytest

from support import REPOSITORY, RemoteCluster

PRELUDE = """\
import hashlib, os, sys
import spotline
from spotline._batch_functions import create_batch_query

def run_remotely(evaluate, row_count=1, **options):
    def describe_value(batch):
        return {"value": [repr(evaluate())]}
    return run_batches(describe_value, row_count, **options)

def run_batches(function, row_count, **options):
    with spotline.connect(sys.argv[1], credentials=sys.argv[2]) as session:
        rows = session.sql("SELECT * FROM generate_series(1, $count)", count=row_count)
        frame = rows.map_batches(function, schema={"value": "string"}, batch_rows=1, **options)
        return frame.to_arrow()["value"].to_pylist()

def compare_results(evaluate, **options):
    (actual,) = run_remotely(evaluate, **options)
    expected = repr(evaluate())
    assert actual == expected, f"\\n{actual}\\n{expected}"

def expect_failure(evaluate, text, **options):
    try:
        actual = run_remotely(evaluate, **options)
    except spotline.JobError as error:
        actual = str(error)
    assert text in actual, actual

def print_identity(function):
    query = create_batch_query("SELECT 1", function, {"n": "int64"})
    print(hashlib.sha256(repr(query).encode()).hexdigest())

"""

IDIOMS = """
import dataclasses, decimal, enum, functools, threading, typing

class Rule:
    names = []
    def __init_subclass__(cls): Rule.names.append(cls.__name__)
class TooShort(Rule): pass
class TooLong(Rule): pass

decimal.getcontext().rounding = decimal.ROUND_HALF_UP
LIMIT_chrX = 30
LOCK = threading.Lock()
THREAD_STATE = threading.local()
THREAD_STATE.count = 1
ABSENT = object()
T = typing.TypeVar("T")

def create_accumulator():
    total = 0
    def add_value(value):
        nonlocal total
        total += value
    return add_value, lambda: total
add_value, get_total = create_accumulator()

class Sex(enum.Enum):
    MALE = 1
    FEMALE = 2
    F = 2
    def __init__(self, code): self.label = f"sex {code}"

class Base(str, enum.Enum):
    def __new__(cls, code, letter):
        member = str.__new__(cls, letter)
        member._value_ = code
        return member
    ADENINE = 1, "A"

@functools.singledispatch
def describe(value): return "object"
@describe.register
def _(value: int): return "integer"

@functools.cache
def sum_integers(count): return count and count + sum_integers(count - 1)

@dataclasses.dataclass(frozen=True)
class Region(typing.Generic[T]):
    name: T
    tags: tuple = dataclasses.field(default_factory=tuple)
    @property
    def label(self): return self.name.upper()
REGIONS = {Region(name) for name in "abcdef"}

def evaluate(marker=ABSENT):
    add_value(5)
    return [
        [rule.__name__ for rule in Rule.__subclasses__()], Rule.names,
        decimal.Decimal("2.665").quantize(decimal.Decimal("0.01")),
        globals().get("LIMIT_" + "chrX".strip(), 0), get_total(), marker is ABSENT,
        Sex.__members__.get("F"), Sex(2).label, describe(1), describe(""), sum_integers(4),
        Base(1).lower(), vars(THREAD_STATE), Region("a") in REGIONS, sorted(region.label for region in REGIONS),
        [field.default is dataclasses.MISSING for field in dataclasses.fields(Region)],
    ]
"""


class Program:
    def __init__(self, directory: Path, cluster: RemoteCluster) -> None:
        self.directory = directory
        self.prelude = PRELUDE
        self._cluster = cluster

    def write_file(self, path: str, text: str) -> None:
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / path).write_text(textwrap.dedent(text))

    def run_script(self, source: str, **variables: str) -> str:
        self.write_file("main.py", self.prelude + textwrap.dedent(source))
        return subprocess.check_output(
            [sys.executable, "main.py", self._cluster.url, self._cluster.credentials],
            cwd=self.directory,
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")} | variables,
            text=True,
        )


@pytest.fixture
def program(tmp_path: Path, cluster: RemoteCluster) -> Program:
    return Program(tmp_path / "program", cluster)


def test_module_keeps_its_idioms(program: Program) -> None:
    program.write_file("rules.py", IDIOMS)
    program.run_script("from rules import evaluate\ncompare_results(evaluate)")


def test_script_keeps_its_idioms(program: Program) -> None:
    program.run_script(IDIOMS + "compare_results(evaluate)")


def test_module_has_the_changes_of_its_program(program: Program) -> None:
    program.write_file("rules.py", IDIOMS)
    program.write_file(
        "settings.py",
        """
        import functools, os
        FACTOR = 1
        CONFIG = {"model": {"k": 1}}
        class Limits:
            depth = 1
        def get_k(config=CONFIG): return config["model"]["k"]
        def get_offset(): return 1
        def get_scale(): return 1
        class Clamped:
            def __init__(self, function):
                functools.update_wrapper(self, function)
                self.limit = 1
            def __call__(self): return min(self.limit, self.__wrapped__())
        @Clamped
        def get_depth(): return 50
        if os.environ.get("MODE") == "fast":
            def get_mode(): return "fast"
        else:
            def get_mode(): return "slow"
        """,
    )
    program.write_file(
        "model.py",
        """
        from settings import FACTOR
        def scale(value=FACTOR * 2): return value
        """,
    )
    program.run_script(
        """
        import functools, rules, settings
        settings.FACTOR = 5
        import model
        settings.Limits.depth = 7
        parameters = settings.CONFIG["model"]
        settings.get_offset = lambda: 9
        get_scale = settings.get_scale
        settings.get_scale = functools.wraps(get_scale)(lambda: get_scale() + 1)
        settings.get_depth.limit = 20
        rules.LIMIT_chrX = 40
        rules.add_value(100)
        rules.describe.register(str, lambda _: "text")
        class TooDark(rules.Rule): pass

        def evaluate():
            parameters["k"] += 2
            return [
                model.scale(), settings.Limits.depth, settings.get_k(), settings.get_offset(),
                settings.get_scale(), settings.get_mode(), settings.get_depth(), rules.evaluate(),
            ]
        compare_results(evaluate)
        """,
        MODE="fast",
    )


def test_module_can_need_what_only_the_client_has(program: Program) -> None:
    program.write_file("libraries/site-packages/plots.py", "def use(name): pass")
    program.write_file("panel.txt", "BRCA1 TP53")
    program.write_file(
        "pipeline.py",
        """
        import os, pathlib, sqlite3
        import plots, spotline
        plots.use("svg")
        with open("panel.txt") as file:
            GENES = file.read().split()
        GENES.append("KRAS")
        SIZE = len(pathlib.Path(__file__).with_name("panel.txt").read_text())
        REGION = os.environ["REGION"]
        DATABASE = sqlite3.connect(":memory:")
        def evaluate(count=len(GENES)): return GENES, SIZE, REGION, count
        def submit(session: spotline.Session): pass
        def plot():
            try: plots.use("png")
            except Exception: pass
        def query(): return DATABASE.execute("SELECT 1").fetchall()
        """,
    )
    program.run_script(
        """
        sys.path.append("libraries/site-packages")
        import pipeline
        compare_results(pipeline.evaluate)
        expect_failure(pipeline.plot, "No module named 'plots'")
        expect_failure(pipeline.query, "value of pipeline.DATABASE: it cannot be serialized")
        """,
        REGION="north",
    )


def test_function_imports_modules_in_order_of_its_statements(program: Program) -> None:
    program.write_file("scaling.py", "import os\nFACTOR = os.environ.get('FACTOR')")
    program.write_file("plugins/__init__.py", "")
    program.write_file("plugins/first.py", "from . import second\nVALUE = second.VALUE")
    program.write_file("plugins/second.py", "VALUE = 2")
    program.write_file("side/offsets.py", "import os\nVALUE = os.environ.get('FACTOR')")
    program.run_script("""
        import importlib
        def evaluate():
            os.environ["FACTOR"] = "10"
            import offsets, plugins, scaling
            name = "FIRST".lower()
            return offsets.VALUE, scaling.FACTOR, importlib.import_module(f"plugins.{name}").VALUE
        assert run_remotely(evaluate, side_files=os.path.abspath("side/offsets.py")) == ["('10', '10', 2)"]
        """)


def test_side_file_cannot_import_an_unsent_module(program: Program) -> None:
    program.write_file("settings.py", "OFFSET = 0")
    program.write_file("side/plugin.py", "from settings import OFFSET")
    program.run_script("""
        import settings
        settings.OFFSET = 100
        def evaluate():
            import plugin
            return plugin.OFFSET
        side_files = [os.path.abspath("side/plugin.py"), settings.__file__]
        expect_failure(evaluate, "settings would load a second copy", side_files=side_files)
        """)


def test_modules_can_import_each_other(program: Program) -> None:
    program.write_file(
        "first.py", "def get_one(): return 1\nfrom second import get_two"
    )
    program.write_file(
        "second.py", "from first import get_one\ndef get_two(n=get_one()): return n + 1"
    )
    program.run_script("import first\ncompare_results(first.get_two)")


@pytest.mark.parametrize(
    "statements",
    [
        "import nightly",
        # Airflow loads a DAG's file like this.
        """
        import importlib.util
        spec = importlib.util.spec_from_file_location("unusual_prefix_1_nightly", "nightly.py")
        sys.modules[spec.name] = module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
        compare_results(module.evaluate)
        """,
    ],
    ids=["import", "file"],
)
def test_module_that_submits_does_not_run_on_a_worker(
    program: Program, statements: str
) -> None:
    program.write_file(
        "nightly.py",
        """
        with open(__file__ + ".log", "a") as log: log.write("run")
        class Limits:
            depth = 3
        def evaluate(): return Limits.depth
        if __name__ == "nightly":
            __import__("__main__").compare_results(evaluate)
        """,
    )
    program.run_script(statements)

    assert (program.directory / "nightly.py.log").read_text() == "run"


def test_global_generators_are_seeded_at_load_and_for_each_batch(
    program: Program,
) -> None:
    source = """
        from random import random
        from numpy.random import rand
        class Sampler:
            def __init__(self): self.key = random(), rand()
            def __call__(self, batch): return {"value": [repr((self.key, random(), rand()))]}
        rows = run_batches(Sampler, 4)
        assert [len(set(column)) for column in zip(*map(eval, rows))] == [1, 4, 4], rows
        print(rows)
        """

    assert program.run_script(source) == program.run_script(source)


def test_unchanged_program_has_one_identity(program: Program) -> None:
    program.write_file("rules.py", IDIOMS)
    program.write_file(
        "scoring.py",
        """
        import dataclasses, enum, time
        START_TIME = time.time()
        Strand = enum.Enum("Strand", "FORWARD REVERSE")
        @dataclasses.dataclass(frozen=True, slots=True)
        class Hit:
            start: int
        CONTIGS = {"chr1", "chr2", "chr3", ("chrX", "chrY")}
        def get_elapsed_seconds(): return time.time() - START_TIME
        def select_names(batch): return {"name": batch["name"] in CONTIGS}
        """,
    )
    source = IDIOMS + textwrap.dedent("""
        import rules, scoring
        LABELS = {"a", "b", "c", "d", frozenset("xyz"), Sex.MALE, Sex.FEMALE}
        print_identity(scoring.select_names)
        print_identity(rules.evaluate)
        print_identity(lambda batch: (LABELS, REGIONS, describe, batch in {"e", "f", "g", "h"}))
        """)
    identities = set()
    for hash_seed in "123":
        identities.add(
            program.run_script(
                source, PYTHONHASHSEED=hash_seed, PYTHONDONTWRITEBYTECODE=""
            )
        )
        program.directory = program.directory.rename(
            program.directory.with_name(hash_seed)
        )

    assert len(identities) == 1


def test_library_in_a_target_directory_is_not_sent(program: Program) -> None:
    shutil.copytree(cloudpickle.__path__[0], program.directory / "target/cloudpickle")
    program.write_file(
        "target/cloudpickle-3.dist-info/RECORD",
        "".join(
            f"cloudpickle/{file.name},,\n"
            for file in Path(cloudpickle.__path__[0]).glob("*.py")
        ),
    )
    program.run_script(
        f"""
        import cloudpickle
        assert run_remotely(lambda: cloudpickle.__file__) == [{repr(cloudpickle.__file__)!r}]
        """,
        PYTHONPATH=f"{program.directory / 'target'}:{REPOSITORY / 'python/src'}",
    )


def test_function_can_use_child_processes(program: Program) -> None:
    program.run_script("""
        import multiprocessing
        OFFSET = 3
        def add_offset(number): return number + OFFSET
        def evaluate():
            values = []
            for method in ("fork", "spawn"):
                with multiprocessing.get_context(method).Pool(1) as pool:
                    values += pool.map_async(add_offset, [1]).get(120)
            if (pid := os.fork()) == 0:
                sys.exit(7)
            return values, os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert run_remotely(evaluate) == ["([4, 4], 7)"]
        """)


CHANGED_MODULES = {
    "module_getattr": (
        """
        VALUES = {"factor": 1}
        def __getattr__(name):
            if name == "factor": return VALUES[name]
            raise AttributeError(name)
        """,
        """
        settings.VALUES["factor"] = 5
        def evaluate(): return settings.factor
        """,
    ),
    "cache_filled_by_import": (
        """
        FACTOR = int(os.environ.get("FACTOR", 1))
        @functools.cache
        def get_weight(quality): return quality * FACTOR
        MAX_WEIGHT = get_weight(40)
        """,
        "def evaluate(): return settings.get_weight(40)",
    ),
    "enum_members": (
        """
        class Limit(enum.Enum):
            DEPTH = int(os.environ.get("FACTOR", 1))
            def __init__(self, value): self.weight = 1
        """,
        """
        settings.Limit.DEPTH.weight = 7
        def evaluate(): return settings.Limit(5), settings.Limit.DEPTH.weight
        """,
    ),
    "named_tuple_default": (
        """
        class Options(typing.NamedTuple):
            depth: int = int(os.environ.get("FACTOR", 1))
        """,
        "def evaluate(): return settings.Options()",
    ),
    "bases": (
        """
        Read = collections.namedtuple("ReadRecord", "name")
        class Mate(Read): pass
        class Fast: depth = 5
        class Slow: depth = 1
        class Model(Fast if "FACTOR" in os.environ else Slow): pass
        """,
        """
        from settings import Mate, Model, Read
        def evaluate(): return isinstance(Mate("a"), Read), Model.depth
        """,
    ),
    "absent_names": (
        """
        class Base: depth = 5
        class Model(Base):
            if "FACTOR" not in os.environ: depth = 1
        OVERRIDE = 3
        """,
        """
        del settings.OVERRIDE
        def evaluate(): return settings.Model.depth, getattr(settings, "OVERRIDE", 0)
        """,
    ),
    "virtual_subclass": (
        "class Number(abc.ABC): pass",
        """
        settings.Number.register(int)
        def evaluate(): return isinstance(1, settings.Number)
        """,
    ),
    "failed_item_assignment": (
        """
        CONFIG = {"model": {}}
        CONFIG["model"]["factor"] = os.environ["FACTOR"]
        """,
        "def evaluate(): return settings.CONFIG",
    ),
    "failed_class_attribute": (
        """
        class Config:
            FACTOR = int(os.environ["FACTOR"])
            LIMIT = FACTOR * 2
        @dataclasses.dataclass
        class Options:
            factor: str = os.environ["FACTOR"]
            depth: int = 1
        """,
        "def evaluate(): return settings.Config.LIMIT, settings.Options()",
    ),
}


@pytest.mark.parametrize("case_name", CHANGED_MODULES)
def test_module_differs_from_the_import_of_a_worker(
    program: Program, case_name: str
) -> None:
    module, script = map(textwrap.dedent, CHANGED_MODULES[case_name])
    program.write_file(
        "settings.py",
        f"import abc, collections, dataclasses, enum, functools, os, typing\n{module}",
    )
    program.run_script(
        f"import settings\n{script}\ncompare_results(evaluate)", FACTOR="5"
    )


def test_definition_that_cannot_be_reproduced_fails_the_job(program: Program) -> None:
    program.write_file(
        "limits.py",
        """
        import enum, os, sqlite3
        class Limit(enum.IntEnum):
            DEPTH = int(os.environ.get("FACTOR", 1))
            def query(self, database=sqlite3.connect(":memory:")): pass
        """,
    )
    program.write_file(
        "model.py", "from limits import Limit\ndef get_depth(): return Limit.DEPTH + 0"
    )
    program.run_script(
        """
        import model
        expect_failure(model.get_depth, "value of limits.Limit.")
        """,
        FACTOR="5",
    )


CLIENT_DEPENDENT_MODULES = {
    "calls": """
        CONFIG = {}
        CONFIG.update(k=os.environ["FACTOR"])
        def load_panel():
            global GENES
            GENES = open("panel.txt").read().split()
        load_panel()
        assert os.path.exists("panel.txt")
        if "FACTOR" not in os.environ: sys.exit("set FACTOR")
        logging.basicConfig(filename="logs/client.log")
        os.environ["DEPTH"] = os.environ["FACTOR"]
        def evaluate(): return CONFIG, GENES, os.environ["DEPTH"]
        """,
    "default_arguments": """
        def get_factor(factor=os.environ["FACTOR"]): return factor
        INITIAL_FACTOR = get_factor()
        class Base:
            def __init__(self, genes): self.genes = genes
        class Model(Base):
            def __init__(self, *, genes=open("panel.txt").read()): super().__init__(genes)
        MODEL = Model()
        class Limits: depth = 3
        Model.limits = Limits
        def evaluate(factor=os.environ["FACTOR"]):
            return factor, get_factor(), INITIAL_FACTOR, Model().genes, isinstance(MODEL, Model), MODEL.limits.depth
        """,
    "decorators": """
        RULES = []
        def scale(factor):
            def decorate(function):
                @functools.wraps(function)
                def call(*arguments): return factor * function(*arguments)
                RULES.append(call)
                return call if factor > 1 else function
            return decorate
        @scale(int(os.environ["FACTOR"]))
        def get_depth(): return 2
        @scale(int(os.environ.get("FACTOR", 1)))
        def get_width(): return 3
        @functools.lru_cache(maxsize=int(os.environ["FACTOR"]))
        def count_down(count): return count and 1 + count_down(count - 1)
        class Model:
            @scale(int(os.environ["FACTOR"]))
            def get_height(self): return 4
        def evaluate():
            return get_depth(), get_width(), count_down(3), Model().get_height(), RULES[0] is get_depth
        """,
    "library_decorator": """
        FACTOR = int(os.environ.get("FACTOR", 1))
        @scaling.multiply(FACTOR)
        def get_depth(): return 2
        def evaluate(): return get_depth()
        """,
    "writers": """
        import shutil
        scaling.save_options("logs/options.txt")
        shutil.copy("panel.txt", "logs")
        def evaluate(): return scaling.FACTOR, shutil.__name__
        """,
    "changed_decorator_option": """
        CONFIG = {"factor": 1}
        CONFIG["factor"] = int(os.environ.get("FACTOR", 1))
        @scaling.multiply(CONFIG["factor"])
        def evaluate(): return 2
        """,
    "volatile_wrappers": """
        import threading
        CONFIG = {"attempts": 3}
        TIMEOUT_SECONDS = 5 * 60
        LOGGER = logging.getLogger(__name__)
        @scaling.record_time(CONFIG["attempts"], TIMEOUT_SECONDS, LOGGER, threading.Lock())
        def get_depth(): return 2
        get_depth()
        @scaling.CompiledFunction
        def get_width(width=int("3")): return width
        def evaluate(): return get_depth(), get_width()
        """,
    "computed_environment_names": """
        os.environ.update({gene: "on" for gene in open("panel.txt").read().split()})
        def evaluate(): return os.environ.get("BRCA1"), os.getenv("TP53")
        """,
    "computed_and_constant_environment_names": """
        os.environ.update({gene: "on" for gene in open("panel.txt").read().split()}, MODE="fast")
        def evaluate(): return os.environ.get("BRCA1"), os.getenv("MODE")
        """,
    "environment_union": """
        os.environ |= {gene: "on" for gene in open("panel.txt").read().split()}
        def evaluate(): return os.environ.get("BRCA1")
        """,
    "library_object_with_environment_option": """
        @functools.partial(scaling.ScaledFunction, int(os.environ["FACTOR"]))
        def get_depth(): return 2
        @functools.partial(scaling.ScaledFunction, int(os.getenv("FACTOR", 1)))
        def get_width(): return 3
        def evaluate(): return get_depth(), get_width()
        """,
    "enums": """
        class Limit(enum.IntEnum):
            DEPTH = int(os.environ.get("FACTOR", 1))
            WIDTH = 2
        class Level(enum.IntEnum):
            HIGH = int(os.environ["FACTOR"])
        class Config:
            class Mode(enum.StrEnum):
                NAME = os.environ.get("FACTOR", "")
        Gene = enum.Enum("Gene", open("panel.txt").read())
        NAMES = {Limit.DEPTH: "depth", Limit.WIDTH: "width"}
        DEFAULT = Limit.WIDTH
        def evaluate():
            return NAMES[5], DEFAULT is Limit(2), Level.HIGH + 0, list(Gene), Config.Mode.NAME + ""
        """,
    "computed_classes": """
        Row = collections.namedtuple("Row", open("panel.txt").read())
        class Panel(collections.namedtuple("Fields", open("panel.txt").read())): pass
        if os.environ["FACTOR"]:
            def get_mode(): return "fast"
        def evaluate(): return Row(1, 2), Panel(1, 2), get_mode()
        """,
}

LIBRARY = """
import functools, time, types, uuid
FACTOR = 1
OPTIONS = {"depth": 1}
RULES = {}
PROFILE = types.SimpleNamespace(width=1)
_offset = _bounds = 0
_registry = {}
_opaque_state = [[0]]
class Model:
    height = 1
def set_offset(offset):
    global _offset
    _offset = offset
    _rebuild_bounds()
def _rebuild_bounds():
    global _bounds
    _bounds = _offset, _offset + 1
def register_rule(name, rule): _registry[name] = rule
def set_opaque_value(value): next(iter(_opaque_state))[0] = value
def load_dictionary(path): set_opaque_value(open(path).read())
def save_options(path): open(path, "w").close()
def get_options(): return OPTIONS
def get_label(): return "library"
@functools.cache
def load_table(): return {"A": 1}
def multiply(factor):
    return lambda function: functools.wraps(function)(lambda: factor * function())
def record_time(*options):
    def decorate(function):
        @functools.wraps(function)
        def call():
            call.start_time = time.time()
            return function()
        return call
    return decorate
class CompiledFunction:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.uuid = uuid.uuid4().hex
    def __call__(self): return self.__wrapped__()
class ScaledFunction:
    def __init__(self, factor, function):
        functools.update_wrapper(self, function)
        self.factor = factor
    def __call__(self): return self.factor * self.__wrapped__()
class ReferencedFunction(CompiledFunction):
    def __reduce__(self): return self.__name__
def describe_state(options=OPTIONS, rules=RULES):
    return FACTOR, options, rules, PROFILE, _offset, _bounds, Model.height, get_label(), [
        rule() for rule in _registry.values()
    ]
"""


@pytest.fixture
def library_program(program: Program) -> Program:
    """The workers get its libraries as side files, in LIBRARIES."""
    program.write_file("site-packages/scaling.py", LIBRARY)
    program.write_file("site-packages/reports.py", "from scaling import describe_state")
    program.write_file("panel.txt", "BRCA1 TP53")
    program.write_file("logs/client.log", "")
    program.prelude += (
        "sys.path.append(os.path.abspath('site-packages'))\n"
        "LIBRARIES = {'side_files': os.path.abspath('site-packages/*.py')}\n"
    )
    return program


@pytest.mark.parametrize("case_name", CLIENT_DEPENDENT_MODULES)
def test_any_statement_can_need_what_only_the_client_has(
    library_program: Program, case_name: str
) -> None:
    library_program.write_file(
        "settings.py",
        "import collections, enum, functools, logging, os, scaling, sys\n"
        + textwrap.dedent(CLIENT_DEPENDENT_MODULES[case_name]),
    )
    source = """
        import settings
        print_identity(settings.evaluate)
        if "COMPARES" in os.environ: compare_results(settings.evaluate, **LIBRARIES)
        """

    identity = library_program.run_script(source, FACTOR="5", COMPARES="1")

    assert library_program.run_script(source, FACTOR="5") == identity


def test_library_has_the_changes_of_the_program(library_program: Program) -> None:
    library_program.write_file(
        "setup.py", "from scaling import RULES\nRULES.update(strict=True)"
    )
    library_program.run_script("""
        import reports, scaling, setup
        scaling.FACTOR = 5
        scaling.Model.height = 6
        options = scaling.get_options()
        options["depth"] = 7
        scaling.get_label = lambda: "program"
        def configure():
            import scaling as library
            library.PROFILE.width += 7
            library.set_offset(9)
            library.register_rule("ten", lambda: 10)
        configure()
        compare_results(lambda: reports.describe_state(), **LIBRARIES)
        """)


def test_results_of_getters_have_the_changes_of_the_program(
    library_program: Program,
) -> None:
    library_program.write_file(
        "settings.py",
        """
        import functools
        FACTOR = 1
        @functools.cache
        def get_config(): return {"depth": 1, "factor": FACTOR}
        """,
    )
    library_program.run_script("""
        import functools, scaling, settings
        @functools.cache
        def get_names(): return ["a"]
        def configure():
            scaling.get_options()["depth"] = 2
            profile = scaling.PROFILE
            profile.width = 3
            table = scaling.load_table()
            table["A"] = 4
            settings.FACTOR = 5
            settings.get_config()["depth"] = 6
            get_names().append("b")
        configure()
        compare_results(
            lambda: (scaling.describe_state(), scaling.load_table(), settings.get_config(), get_names()),
            **LIBRARIES,
        )
        """)


def test_wrapper_of_a_compiled_function_calls_the_original(program: Program) -> None:
    # The worker's import repeats this replacement, which must not be wrapped again.
    program.write_file(
        "rounding.py",
        """
        import math
        compute_floor = math.floor
        math.floor = lambda value: compute_floor(value) + 10
        """,
    )
    program.run_script("""
        import builtins, functools, io, math, numpy, rounding
        builtins.print = functools.partial(print, end="!")
        compute_mean = numpy.mean
        numpy.mean = lambda values: compute_mean(values) + 1
        compute_log = math.log
        math.log = math.log2
        def evaluate():
            print("text", file=(output := io.StringIO()))
            return (
                output.getvalue(), numpy.mean([1, 3]), math.log(8), compute_log(8),
                math.floor(1.5), rounding.compute_floor(1.5),
            )
        compare_results(evaluate)
        """)


def test_failure_is_reported_although_print_is_replaced(program: Program) -> None:
    program.run_script("""
        import builtins
        builtins.print = lambda *values, **options: None
        expect_failure(lambda: 1 / 0, "ZeroDivisionError")
        """)


def test_settings_of_common_libraries_are_sent(program: Program) -> None:
    program.run_script("""
        import calendar, csv, time, numpy, pandas
        numpy.seterr(divide="raise")
        numpy.set_printoptions(precision=2)
        pandas.set_option("display.max_rows", 3)
        pandas.options.display.precision = 1
        pandas.set_option("display.float_format", lambda value: f"{value:.4f}")
        csv.register_dialect("pipes", delimiter="|")
        csv.field_size_limit(1 << 20)
        calendar.setfirstweekday(calendar.SUNDAY)
        sys.setrecursionlimit(4321)
        os.environ["MODE"] = "fast"
        os.environ["TZ"] = "EST5"
        time.tzset()
        def evaluate():
            return [
                numpy.geterr(), str(numpy.array([1 / 3])), str(pandas.Series([1 / 3] * 9)),
                list(csv.reader(["a|b"], "pipes")), csv.field_size_limit(), calendar.firstweekday(),
                sys.getrecursionlimit(), os.environ.get("MODE"), time.localtime(0).tm_hour,
            ]
        compare_results(evaluate)
        """)


def test_unused_changes_are_not_sent(library_program: Program) -> None:
    library_program.write_file("site-packages/corpora.py", "path = []")
    source = """
        import logging, scaling, tempfile, uuid
        scaling.FACTOR = os.environ["SECRET"] = uuid.uuid4().hex
        tempfile.tempdir = scaling.FACTOR
        import corpora
        corpora.path.append(scaling.FACTOR)
        logging.basicConfig(datefmt=scaling.FACTOR)
        def evaluate():
            os.environ["HOME"] += "/cache"
            return tempfile.gettempdir(), logging.info(""), corpora.path
        print_identity(evaluate)
        """

    first, second = (library_program.run_script(source, HOME=name) for name in "ab")

    assert first == second


def test_library_state_that_cannot_be_sent_fails_the_job(
    library_program: Program,
) -> None:
    library_program.write_file(
        "settings.py",
        """
        import scaling
        scaling.set_opaque_value(open("panel.txt").read())
        def evaluate(): return scaling.describe_state()
        """,
    )
    library_program.run_script("""
        import scaling, settings, sqlite3
        expect_failure(settings.evaluate, "panel.txt", **LIBRARIES)
        scaling.FACTOR = sqlite3.connect(":memory:")
        expect_failure(scaling.describe_state, "value of scaling.FACTOR", **LIBRARIES)
        """)


@pytest.mark.parametrize(
    "statement",
    [
        "scaling.load_dictionary('panel.txt')",
        "from scaling import load_dictionary\nload_dictionary('panel.txt')",
        "def configure(): scaling.load_dictionary('panel.txt')\nconfigure()",
        "scaling.set_opaque_value(\n    open('panel.txt').read()\n)",
        "get_table('genes').update(panel=open('panel.txt').read())",
        "with open('panel.txt') as file:\n    scaling.set_opaque_value(file.read())",
        pytest.param(
            "def configure():\n    text = open('panel.txt').read()\n"
            "    scaling.set_opaque_value(text)\nconfigure()",
            marks=pytest.mark.xfail(strict=True, reason="it fails before the call"),
        ),
        pytest.param(
            "with open('panel.txt') as file:\n    scaling.load_dictionary(file.name)",
            marks=pytest.mark.xfail(strict=True, reason="it fails before the call"),
        ),
    ],
    ids=[
        "procedure",
        "alias",
        "nested",
        "multiline",
        "cached_result",
        "block",
        "before_call",
        "procedure_in_block",
    ],
)
def test_statement_whose_effect_is_not_sent_is_not_skipped(
    library_program: Program, statement: str
) -> None:
    library_program.write_file(
        "settings.py",
        "import functools, scaling\n"
        "@functools.cache\n"
        "def get_table(name): return {}\n"
        "def evaluate(): return scaling._opaque_state, get_table('genes')\n"
        + statement,
    )
    library_program.run_script(
        "import settings\nexpect_failure(settings.evaluate, 'panel.txt', **LIBRARIES)"
    )


def test_statement_is_not_skipped_if_another_module_uses_its_library(
    library_program: Program,
) -> None:
    library_program.write_file(
        "setup.py", "import scaling as library\nlibrary.load_dictionary('panel.txt')"
    )
    library_program.write_file(
        "settings.py",
        "import scaling, setup\ndef evaluate(): return scaling._opaque_state",
    )
    library_program.run_script(
        "import settings\nexpect_failure(settings.evaluate, 'panel.txt', **LIBRARIES)"
    )


def test_wrapper_that_is_pickled_by_name_fails_the_job(
    library_program: Program,
) -> None:
    library_program.write_file(
        "settings.py",
        """
        import os, scaling
        @scaling.ReferencedFunction
        def evaluate(factor=os.environ["FACTOR"]): return factor
        """,
    )
    library_program.run_script(
        "import settings\nexpect_failure(settings.evaluate, 'FACTOR', **LIBRARIES)",
        FACTOR="5",
    )


def test_set_in_a_decorator_keeps_the_identity(library_program: Program) -> None:
    library_program.write_file(
        "settings.py",
        """
        import scaling
        GENES = {"BRCA1", "TP53"}
        @scaling.record_time(GENES)
        def evaluate(): return 2
        """,
    )
    source = "import settings\nprint_identity(settings.evaluate)"

    identities = {
        library_program.run_script(source, PYTHONHASHSEED=str(seed))
        for seed in range(1, 7)
    }

    assert len(identities) == 1


@pytest.mark.xfail(strict=True, reason="only names in a function's code are sent")
def test_function_reads_an_environment_name_from_a_variable(
    library_program: Program,
) -> None:
    library_program.write_file(
        "settings.py",
        """
        import os
        NAME = "GENES"
        os.environ.update({NAME: open("panel.txt").read()})
        def evaluate(): return os.environ.get(NAME)
        """,
    )
    library_program.run_script("import settings\ncompare_results(settings.evaluate)")


def test_worker_needs_no_plotting_backend_or_client_session(
    library_program: Program,
) -> None:
    library_program.write_file("client/site-packages/charts.py", "plot = print")
    library_program.write_file(
        "site-packages/boto3.py",
        """
        DEFAULT_SESSION = None
        def setup_default_session(session):
            global DEFAULT_SESSION
            DEFAULT_SESSION = session
        def create_client(): return (DEFAULT_SESSION or object()) and "client"
        """,
    )
    library_program.run_script("""
        import boto3, pandas, sqlite3
        sys.path.append(os.path.abspath("client/site-packages"))
        pandas.set_option("plotting.backend", "charts")
        boto3.setup_default_session(sqlite3.connect(":memory:"))
        compare_results(lambda: (pandas.get_option("plotting.backend"), boto3.create_client()), **LIBRARIES)
        """)


@pytest.mark.xfail(strict=True, reason="a wrapper with a computed option is copied")
def test_wrapper_with_a_computed_option_keeps_the_identity(
    library_program: Program,
) -> None:
    library_program.write_file(
        "settings.py",
        "import scaling\n@scaling.record_time(int('3'))\ndef evaluate(): return 2",
    )
    source = "import settings\nsettings.evaluate()\nprint_identity(settings.evaluate)"

    assert library_program.run_script(source) == library_program.run_script(source)


@pytest.mark.xfail(strict=True, reason="the client cannot tell which state a call sets")
def test_library_has_state_that_only_its_code_can_reach(
    library_program: Program,
) -> None:
    library_program.run_script("""
        import scaling
        scaling.set_opaque_value(5)
        compare_results(lambda: scaling._opaque_state, **LIBRARIES)
        """)


def test_worker_imports_the_sent_files_despite_a_shared_volume(
    program: Program,
) -> None:
    program.write_file(
        "pipeline.py",
        """
        import os, sys
        sys.path.insert(0, os.path.dirname(__file__))
        import helper
        def evaluate(batch):
            import late_helper, plugins.first
            return {"value": [helper.get_name() + late_helper.NAME + plugins.first.NAME]}
        """,
    )
    files = {
        "helper.py": "def get_name(): return 'a'",
        "late_helper.py": "NAME = 'b'",
        "plugins/first.py": "NAME = 'c'",
    }
    for path, text in files.items():
        program.write_file(path, text)
    program.run_script(f"""
        import pathlib, pipeline
        with spotline.connect(sys.argv[1], credentials=sys.argv[2]) as session:
            frame = session.sql("SELECT 1").map_batches(pipeline.evaluate, schema={{"value": "string"}})
            for path in {list(files)}:
                pathlib.Path(path).write_text("NAME = 'edited'\\nget_name = lambda: NAME")
            assert frame.to_arrow()["value"].to_pylist() == ["abc"]
        """)


def test_module_does_not_hide_side_files_on_a_shared_volume(program: Program) -> None:
    program.write_file(
        "pipeline.py",
        """
        import os, sys
        os.chdir(os.path.dirname(__file__))
        sys.path.insert(0, os.path.dirname(__file__))
        def evaluate(): return open("panel.txt").read(), __import__("PLUGIN".lower()).NAME
        """,
    )
    for directory in (".", "side"):
        program.write_file(f"{directory}/panel.txt", directory)
        program.write_file(f"{directory}/plugin.py", f"NAME = {directory!r}")
    program.run_script("""
        import pipeline
        values = run_remotely(pipeline.evaluate, side_files=os.path.abspath("side/*"))
        assert values == ["('side', 'side')"], values
        """)


def test_address_of_a_class_is_no_part_of_the_identity(program: Program) -> None:
    """pydantic gives each model such a reference."""
    source = """
        class Read: pass
        class Pair: pass
        Pair.references = [f"{kind.__module__}.{kind.__qualname__}:{id(kind)}" for kind in (Read, Pair)]
        print_identity(lambda batch: Pair)
        """

    assert program.run_script(source) == program.run_script(
        "        padding = [type('A', (), {}) for _ in range(99)]" + source
    )
