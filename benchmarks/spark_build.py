"""Builds benchmarks/spark, with a class data archive that shortens the start of every Spark JVM."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import REPOSITORY, get_java_path
from inputs import write_nightly_input
from spark_settings import (
    LOOPBACK_ADDRESS,
    MODULE_OPTIONS,
    format_properties,
    get_sql_properties,
)

PROJECT_DIRECTORY = REPOSITORY / "benchmarks" / "spark"
SPARK_HOME = PROJECT_DIRECTORY / "target"
CLASS_ARCHIVE = SPARK_HOME / "classes.jsa"
DRIVER_CLASS = "io.spotline.benchmarks.BenchmarkDriver"


def get_class_path() -> str:
    """The AWS bundle has by far the most entries. As the last jar, it is opened only if needed."""
    jars = sorted(
        (SPARK_HOME / "jars").glob("*.jar"),
        key=lambda jar: (jar.name.startswith("bundle-"), jar),
    )
    return os.pathsep.join(map(str, jars))


def build_spark_jobs() -> None:
    sources = [
        PROJECT_DIRECTORY / "pom.xml",
        get_java_path(),
        *(PROJECT_DIRECTORY / "src").rglob("*"),
    ]
    if CLASS_ARCHIVE.exists() and all(
        source.stat().st_mtime < CLASS_ARCHIVE.stat().st_mtime for source in sources
    ):
        return
    print("building the Spark jobs", file=sys.stderr)
    CLASS_ARCHIVE.unlink(missing_ok=True)
    subprocess.run(
        ["mvn", "-q", "-B", "package"],
        cwd=PROJECT_DIRECTORY,
        stdout=sys.stderr,
        check=True,
    )
    properties = get_sql_properties(4) | {
        "spark.master": "local[4]",
        "spark.driver.host": LOOPBACK_ADDRESS,
    }
    command = [str(get_java_path()), *MODULE_OPTIONS, *format_properties(properties)]
    command += [f"-XX:ArchiveClassesAtExit={CLASS_ARCHIVE}", "-Xlog:cds=off"]
    with tempfile.TemporaryDirectory() as directory:
        write_nightly_input(Path(directory, "input"), pair_count=2000, seed=1)
        subprocess.run(
            [*command, "-cp", get_class_path(), DRIVER_CLASS],
            input=b"nightly\tinput\toutput\t\n",
            cwd=directory,
            env=os.environ | {"SPARK_LOCAL_IP": LOOPBACK_ADDRESS},
            stdout=subprocess.DEVNULL,
            check=True,
        )
