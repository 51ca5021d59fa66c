"""Jar jobs, cleanup and failover, on a cluster that outlives each session."""

import concurrent.futures
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

import spotline
from spotline._connection import LeaderConnection
from support import (
    ENDLESS_QUERY,
    EXAMPLES_JAR,
    LAUNCHER,
    REPOSITORY,
    RESTORE_SIGINT,
    WORKER_OPTIONS,
    RemoteCluster,
    start_remote_cluster,
    wait_until,
)

WORD_COUNT = "io.spotline.examples.WordCount"
UNREACHABLE_WORKER_COUNT = 99


@pytest.fixture
def arguments(tmp_path: Path) -> dict[str, str]:
    (tmp_path / "words.txt").write_text("b a b\n")
    return {"input": str(tmp_path / "words.txt")}


def list_result_files(cluster: RemoteCluster) -> list[Path]:
    return list(cluster.directory.parent.glob("store/query-results/*/**/part-*"))


def test_runs_jar_once_per_key(
    remote_session: spotline.Session, arguments: dict[str, str], tmp_path: Path
) -> None:
    def submit_job() -> spotline.Job:
        return remote_session.submit(
            EXAMPLES_JAR,
            WORD_COUNT,
            arguments,
            output=tmp_path / "out",
            idempotency_key=str(tmp_path),
        )

    job = submit_job()

    assert job.wait().state == "completed"
    parts = sorted(tmp_path.glob("out/counts/part-*"))
    assert "".join(part.read_text() for part in parts).endswith("b\t2\na\t1\n")
    assert submit_job().job_id == job.job_id
    assert job.cancel().state == "completed"


def test_timeout_keeps_job_and_cancel_ends_it(
    cluster: RemoteCluster,
    arguments: dict[str, str],
    tmp_path: Path,
    capsys: pytest.CaptureFixture[str],
) -> None:
    with spotline.connect(
        cluster.url, credentials=cluster.credentials, progress=True
    ) as session:
        job = session.submit(
            EXAMPLES_JAR,
            WORD_COUNT,
            arguments,
            output=tmp_path / "out",
            min_worker_count=UNREACHABLE_WORKER_COUNT,
        )

        with pytest.raises(TimeoutError, match="stalled"):
            job.wait(timeout_seconds=3)
        assert "WordCount stalled   0%|" in capsys.readouterr().err
        assert job.get_status().state == "stalled"
        assert job.cancel().state == "cancelled"
        with pytest.raises(spotline.JobError, match="was cancelled"):
            job.wait()


def test_close_cancels_all_but_detached_jobs(
    cluster: RemoteCluster,
    remote_session: spotline.Session,
    arguments: dict[str, str],
    tmp_path: Path,
) -> None:
    with spotline.connect(cluster.url, credentials=cluster.credentials) as session:
        owned, detached = (
            session.submit(
                EXAMPLES_JAR,
                WORD_COUNT,
                arguments,
                output=tmp_path / str(detach),
                min_worker_count=UNREACHABLE_WORKER_COUNT,
                detach=detach,
            )
            for detach in (False, True)
        )

    assert remote_session.get_job(owned.job_id).get_status().state == "cancelled"
    assert remote_session.get_job(detached.job_id).get_status().state in (
        "running",
        "stalled",
    )
    remote_session.get_job(detached.job_id).cancel()
    with pytest.raises(spotline.SpotlineError, match="closed"):
        owned.get_status()


def test_temporary_cluster_leaves_no_parts(
    arguments: dict[str, str], tmp_path: Path
) -> None:
    with spotline.connect(launcher=LAUNCHER, cluster_options=WORKER_OPTIONS) as session:
        session.sql("SELECT 1 AS a").write_parquet(tmp_path / "completed")
        session.submit(
            EXAMPLES_JAR,
            WORD_COUNT,
            arguments,
            output=tmp_path / "out",
            min_worker_count=UNREACHABLE_WORKER_COUNT,
            detach=True,
        )

    assert sorted(os.listdir(tmp_path)) == ["completed", "words.txt"]


def test_deletes_results_that_are_read_or_abandoned(
    cluster: RemoteCluster, remote_session: spotline.Session
) -> None:
    frame = remote_session.sql("SELECT 1")
    frame.to_arrow()
    frame.to_batches()
    assert list_result_files(cluster) == []

    reader = frame.to_batches()
    assert list_result_files(cluster) != []
    remote_session.close()

    assert list_result_files(cluster) == []
    assert len(reader.schema) == 1


def test_interrupt_cancels_query_and_keeps_session(cluster: RemoteCluster) -> None:
    program_text = f"""
import sys, spotline
session = spotline.connect(sys.argv[1], credentials=sys.argv[2])
try:
    session.sql({ENDLESS_QUERY!r}).to_arrow()
except KeyboardInterrupt:
    print(session.sql("SELECT 7 AS a").to_arrow()["a"][0], flush=True)
    sys.stdin.read()
"""
    with subprocess.Popen(
        [
            sys.executable,
            "-c",
            RESTORE_SIGINT + program_text,
            cluster.url,
            cluster.credentials,
        ],
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python/src")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as program:
        assert program.stdout is not None
        wait_until(lambda: "running" in cluster.list_job_states("Query"))
        program.send_signal(signal.SIGINT)

        assert program.stdout.readline() == b"7\n"
        assert cluster.list_job_states("Query")[-2:] == ["cancelled", "completed"]


def test_interrupt_cancels_job_whose_reply_is_unread(
    cluster: RemoteCluster,
    remote_session: spotline.Session,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    request_bytes = LeaderConnection.request_bytes

    def interrupt_reply(*arguments: Any, **options: Any) -> bytes:
        request_bytes(*arguments, **options)
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(LeaderConnection, "request_bytes", interrupt_reply)
    with pytest.raises(KeyboardInterrupt):
        remote_session.sql(ENDLESS_QUERY).write_parquet(tmp_path / "out", name="unread")

    assert cluster.list_job_states("unread") == ["cancelled"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_continues_result_and_queries_at_next_leader(
    tmp_path: Path, signal_number: int
) -> None:
    row_count = 500_000
    with start_remote_cluster(tmp_path) as cluster:
        address, process_id = cluster.find_leader()
        with spotline.connect(address, credentials=cluster.credentials) as session:
            reader = session.sql(
                "SELECT n, md5(n::text), md5((-n)::text) FROM generate_series(1, $count) n ORDER BY n",
                count=row_count,
            ).to_batches()

            os.kill(process_id, signal_number)

            assert reader.read_all()["n"].to_pylist() == list(range(1, row_count + 1))
            assert session.sql("SELECT 7 AS a").to_arrow()["a"].to_pylist() == [7]


def test_close_ends_the_submission_of_another_thread(
    cluster: RemoteCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    session = spotline.connect(cluster.url, credentials=cluster.credentials)
    request_bytes = LeaderConnection.request_bytes

    def close_before_reply(*arguments: Any, **options: Any) -> bytes:
        reply = request_bytes(*arguments, **options)
        monkeypatch.undo()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            executor.submit(session.close).result()
        return reply

    monkeypatch.setattr(LeaderConnection, "request_bytes", close_before_reply)
    with pytest.raises(spotline.SpotlineError, match="closed"):
        session.sql(ENDLESS_QUERY).write_parquet(tmp_path / "out", name="closed")

    assert cluster.list_job_states("closed") == ["cancelled"]


def test_handles_sigterm_only_while_it_has_jobs(
    remote_session: spotline.Session,
) -> None:
    reader = remote_session.sql("SELECT 1").to_batches()
    assert signal.getsignal(signal.SIGTERM) != signal.SIG_DFL
    reader.read_all()
    assert signal.getsignal(signal.SIGTERM) == signal.SIG_DFL

    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    remote_session.sql("SELECT 1").to_arrow()
    assert signal.signal(signal.SIGTERM, signal.SIG_DFL) == signal.SIG_IGN


def test_reports_invalid_use(
    cluster: RemoteCluster, remote_session: spotline.Session, tmp_path: Path
) -> None:
    with pytest.raises(spotline.RequestError, match="unauthorized"):
        spotline.connect(cluster.url, token="wrong")
    with pytest.raises(ValueError, match="requires credentials"):
        spotline.connect(cluster.url)
    with pytest.raises(spotline.RequestError, match="no.Such"):
        remote_session.submit(EXAMPLES_JAR, "no.Such", output=tmp_path / "out")
    with pytest.raises(spotline.RequestError, match="relative.parquet"):
        remote_session.read_parquet("relative.parquet").to_arrow()
    with pytest.raises(TypeError, match="unknown job options: prority"):
        remote_session.sql("SELECT 1").write_parquet(tmp_path / "out", prority=1)  # type: ignore[call-arg]


def test_forked_child_ends_only_its_own_jobs(cluster: RemoteCluster) -> None:
    program = """
import os, sys, spotline
with spotline.connect(sys.argv[1], credentials=sys.argv[2]) as session:
    reader = session.sql("SELECT * FROM generate_series(1, 100)").to_batches()
    if (pid := os.fork()) == 0:
        print(session.sql("SELECT 7 AS n").to_arrow()["n"][0])
        try:
            reader.read_all()
        except spotline.SpotlineError as error:
            print(error)
        sys.exit()
    os.waitpid(pid, 0)
    print(reader.read_all().num_rows)
"""
    output = subprocess.check_output(
        [sys.executable, "-c", program, cluster.url, cluster.credentials],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python/src")},
        text=True,
        timeout=120,
    )

    assert re.fullmatch("7\na forked process cannot use .*\n100\n", output)


@pytest.mark.parametrize(
    ("key", "message"),
    [(b"caf\xe9", "not valid UTF-8"), (rb"caf\udce9", "unpaired surrogate")],
)
def test_api_refuses_invalid_unicode(
    cluster: RemoteCluster, key: bytes, message: str
) -> None:
    token = (cluster.credentials / "api-token").read_text().strip()
    body = b'{"idempotency_key": "%s", "sql": {"text": "SELECT 1"}}' % key

    with pytest.raises(spotline.RequestError, match=message):
        LeaderConnection(cluster.addresses, token, None, 60).request_bytes(
            "POST", "/v1/jobs", body
        )
