"""The guide's example, in an environment that has the package installed and not its checkout."""

import gzip
import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path
from xml.etree import ElementTree

import pytest

from support import LAUNCHER, REPOSITORY, WORKER_OPTIONS, RemoteCluster, read_guide_code

PIP = [
    sys.executable,
    "-m",
    "pip",
    "--quiet",
    "--isolated",
    "--disable-pip-version-check",
]
OFFLINE_OPTIONS = ["--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"]


def build_wheel(directory: Path) -> str:
    subprocess.check_call(
        [
            *PIP,
            "wheel",
            *OFFLINE_OPTIONS,
            "--wheel-dir",
            directory,
            REPOSITORY / "python",
        ]
    )
    (wheel,) = directory.glob("spotline-*-py3-none-any.whl")
    return str(wheel)


def create_git_url(directory: Path) -> str:
    """A new repository, because the checkout's own lacks the uncommitted changes."""
    shutil.copytree(
        REPOSITORY / "python",
        directory / "python",
        ignore=shutil.ignore_patterns(".*", "__pycache__"),
    )
    git = [
        "git",
        "-C",
        str(directory),
        "-c",
        "user.name=test",
        "-c",
        "user.email=test@example.invalid",
    ]
    for arguments in (
        ["init", "--quiet"],
        ["add", "python"],
        ["commit", "--quiet", "--message=test"],
    ):
        subprocess.check_call([*git, *arguments])
    return f"git+{directory.as_uri()}#subdirectory=python"


@pytest.fixture(scope="module", params=[build_wheel, create_git_url])
def site_directory(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Path:
    source = request.param(tmp_path_factory.mktemp("source"))
    directory = tmp_path_factory.mktemp("site")
    subprocess.check_call(
        [*PIP, "install", *OFFLINE_OPTIONS, "--target", directory, source]
    )
    assert (directory / "spotline/py.typed").is_file()
    return directory


def run_example(
    connect_arguments: str, directory: Path, environment: dict[str, str]
) -> None:
    reads = {"weak": "ATAT", "strong": "GCGC", "mixed": "GCAT"}
    (directory / "a.fastq.gz").write_bytes(
        gzip.compress(
            "".join(
                f"@{name}\n{bases}\n+\nIIII\n" for name, bases in reads.items()
            ).encode()
        )
    )
    code = read_guide_code("map_batches(").replace("s3://lab", str(directory))
    (directory / "example.py").write_text(
        code.replace("connect()", f"connect({connect_arguments})")
        + "print(*best['name'])\n"
    )

    output = subprocess.check_output(
        [sys.executable, "example.py"], cwd=directory, env=environment
    )

    assert output == b"strong mixed weak\n"


def test_example_runs_on_temporary_cluster(
    site_directory: Path, tmp_path: Path
) -> None:
    path = f"{LAUNCHER.parent}:{os.environ['PATH']}"
    run_example(
        f"cluster_options={WORKER_OPTIONS}",
        tmp_path,
        {**os.environ, "PATH": path, "PYTHONPATH": str(site_directory)},
    )


def test_example_runs_on_remote_cluster_without_java(
    site_directory: Path, cluster: RemoteCluster, tmp_path: Path
) -> None:
    run_example(
        f"{cluster.url!r}, credentials={str(cluster.credentials)!r}",
        tmp_path,
        {"PATH": str(tmp_path), "PYTHONPATH": str(site_directory)},
    )


def test_version_is_that_of_engine() -> None:
    project = tomllib.loads((REPOSITORY / "python/pyproject.toml").read_text())[
        "project"
    ]

    assert project["version"] == ElementTree.parse(REPOSITORY / "pom.xml").findtext(
        "{*}version"
    )
