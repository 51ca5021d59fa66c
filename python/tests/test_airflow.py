"""The guide's DAG, which Airflow runs with its own retries."""

import os
import subprocess
from pathlib import Path

import pytest

from support import EXAMPLES_JAR, REPOSITORY, RemoteCluster, read_guide_code

AIRFLOW_PYTHON = os.environ.get("SPOTLINE_TEST_AIRFLOW_PYTHON", "")

# The first try's job fails on the damaged input, which is then repaired. The second try loses its
# connection after it has submitted another job, and the third after that job's end.
FAULTS = """
import gzip, pathlib
from airflow.sdk import get_current_context
wait_for_job = spotline.Job.wait

def wait_with_faults(job):
    try_number = get_current_context()["ti"].try_number
    if try_number != 2:
        try:
            wait_for_job(job)
        except spotline.JobError:
            pathlib.Path("texts/2026-03-01/a.txt.gz").write_bytes(gzip.compress(b"a a"))
            raise
    pathlib.Path(f"try-{try_number}").touch()
    if try_number < 4:
        raise spotline.ClusterUnavailableError("injected")

spotline.Job.wait = wait_with_faults
if __name__ == "__main__":
    print("state:", nightly_dag.test(logical_date=datetime(2026, 3, 1, 2, tzinfo=UTC)).state)
"""


@pytest.mark.skipif(
    not AIRFLOW_PYTHON, reason="SPOTLINE_TEST_AIRFLOW_PYTHON is not set"
)
def test_retries_repeat_only_failed_job(cluster: RemoteCluster, tmp_path: Path) -> None:
    (tmp_path / "texts/2026-03-01").mkdir(parents=True)
    (tmp_path / "texts/2026-03-01/a.txt.gz").write_bytes(
        b"\x1f\x8b\x08damaged gzip file"
    )
    code = read_guide_code("airflow")
    for old, new in {
        "s3://lab": str(tmp_path),
        "https://coordinator-1:7400": cluster.url,
        "/etc/spotline/credentials": str(cluster.credentials),
        "/opt/spotline/lib/spotline-examples.jar": str(EXAMPLES_JAR),
        "timedelta(minutes=10)": "timedelta(0)",
    }.items():
        assert old in code
        code = code.replace(old, new)
    dag_file = tmp_path / "airflow/dags/nightly.py"
    dag_file.parent.mkdir(parents=True)
    dag_file.write_text(code + FAULTS)
    environment = {
        "AIRFLOW_HOME": str(tmp_path / "airflow"),
        "AIRFLOW__CORE__LOAD_EXAMPLES": "false",
        "PYTHONPATH": str(REPOSITORY / "python/src"),
    }

    subprocess.check_call(
        [AIRFLOW_PYTHON, "-m", "airflow", "db", "migrate"], env=environment
    )
    output = subprocess.check_output(
        [AIRFLOW_PYTHON, dag_file], cwd=tmp_path, env=environment, text=True
    )

    assert "state: success" in output
    assert (tmp_path / "try-4").exists()
    assert cluster.list_job_states("nightly") == ["failed", "completed"]
    parts = tmp_path.glob("counts/2026-03-01/counts/part-*")
    assert "a\t2\n" in "".join(part.read_text() for part in parts)
