import os
from collections.abc import Iterator

import pytest

import spotline
from support import LAUNCHER, WORKER_OPTIONS, RemoteCluster, start_remote_cluster

# The workers would inherit it, which hides a missing flush.
os.environ.pop("PYTHONUNBUFFERED", None)


@pytest.fixture(scope="session")
def session() -> Iterator[spotline.Session]:
    """A session on a temporary cluster."""
    with spotline.connect(launcher=LAUNCHER, cluster_options=WORKER_OPTIONS) as session:
        yield session


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RemoteCluster]:
    with start_remote_cluster(tmp_path_factory.mktemp("remote")) as cluster:
        yield cluster


@pytest.fixture
def remote_session(cluster: RemoteCluster) -> Iterator[spotline.Session]:
    with spotline.connect(cluster.url, credentials=cluster.credentials) as session:
        yield session
