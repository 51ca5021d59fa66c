"""The files that all runs of one build share: jar, input, graphs and credentials."""

import gzip
import http.server
import json
import os
import secrets
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.branch_reference import SAMPLE_PREFIX, SHEETS, format_sheet
from promises.history import REVISED_JOB_KIND, Json
from promises.program_reference import write_inputs
from promises.reference import WIDE_PARTITION_COUNT, generate_rows
from promises.store_client import REGION, StoreClient

DETERMINISTIC_JOB_KINDS = ("ordered", "skewed_join", "chain", "changed_input")
COMMON_JOB_KINDS = (*DETERMINISTIC_JOB_KINDS, "nondeterministic", "throwing")
JOB_DIRECTORY = Path(__file__).parent / "jobs"
TOOL_DIRECTORY = Path(__file__).parent / "tools"
CHANGED_INPUT_PATH = "mutable/rows.tsv"
RESUMABLE_INPUT_PATH = "mutable/resumable.tsv"
# A source has sqrt(bytes / 32 KiB) tasks, and one file gets one split less than that.
SPARSE_FILE_BYTES = (WIDE_PARTITION_COUNT + 1) ** 2 * 32768


class SubmissionCapture(http.server.BaseHTTPRequestHandler):
    """A mock coordinator that accepts every jar, and saves and refuses every submission."""

    requests: dict[str, Json]

    def send_json(self, status: int, body: Json) -> None:
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self) -> None:
        self.send_json(200, {"role": "leader"} if self.path == "/health" else {})

    def do_PUT(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_json(200, {})

    def do_POST(self) -> None:
        if self.path.endswith("/withdraw"):
            self.send_json(200, {})
            return
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.requests[request["arguments"]["kind"]] = request
        self.send_json(400, {"code": "invalid_request", "message": "captured"})

    def log_message(self, *arguments: object) -> None:
        """Suppress the access log."""


class Workload:
    def __init__(self, directory: Path, installation: Path) -> None:
        self.directory = directory
        self.installation = installation
        self.launcher = str(installation / "bin/spotline")
        self.credentials = directory / "credentials"
        self.input_directory = directory / "input"
        self.sample_directory = directory / "samples"
        self.sparse_file = directory / "sparse/input"
        self.requests_file = directory / "requests.json"
        self.expected_directory = directory / "expected"
        self.secret_file = directory / "store-secret"

    def create_environment(self, store_address: str) -> dict[str, str]:
        """Return the whole environment of a Spotline process."""
        return {
            "PATH": f"{TOOL_DIRECTORY}:{os.environ['PATH']}",
            "JAVA_HOME": os.environ["JAVA_HOME"],
            "AWS_ACCESS_KEY_ID": "checker",
            "AWS_SECRET_ACCESS_KEY": self.secret_file.read_text(),
            "AWS_REGION": REGION,
            "AWS_ENDPOINT_URL": f"http://{store_address}",
            "AWS_EC2_METADATA_DISABLED": "true",
            # The processes are short-lived, so the optimizing compiler only costs CPU time.
            "SPOTLINE_JVM_OPTIONS": "-XX:TieredStopAtLevel=1",
        }

    def create_store_client(self, store_address: str) -> StoreClient:
        return StoreClient(store_address, "checker", self.secret_file.read_text())

    def get_jar(self, kind: str) -> Path:
        return self.directory / (
            "revised.jar" if kind == REVISED_JOB_KIND else "jobs.jar"
        )

    def read_requests(self) -> dict[str, Json]:
        """Return a SubmitRequest for each captured job kind."""
        if not self.requests_file.exists():
            return {}
        return dict(json.loads(self.requests_file.read_text()))

    def read_expected_files(self) -> dict[str, dict[str, str]]:
        return {
            path.stem: json.loads(path.read_text())
            for path in self.expected_directory.glob("*.json")
        }

    def write_expected_files(self, files_by_kind: dict[str, dict[str, str]]) -> None:
        """Concurrent failure-free runs read the directory, so each file appears atomically."""
        for kind, files in files_by_kind.items():
            path = self.expected_directory / f"{kind}.{secrets.token_hex(8)}"
            path.write_text(json.dumps(files))
            path.rename(path.with_suffix(".json"))

    def create_files(self) -> None:
        self.input_directory.mkdir(parents=True)
        self.secret_file.touch(mode=0o600)
        self.secret_file.write_text(secrets.token_hex(16))
        lines = format_input_lines()
        for name, start, end in (
            ("a.tsv", 0, 5000),
            ("b.tsv.gz", 5000, 5600),
            ("c.tsv", 5600, 5601),
            ("d.tsv", 5601, len(lines)),
        ):
            content = b"".join(lines[start:end])
            (self.input_directory / name).write_bytes(
                gzip.compress(content) if name.endswith(".gz") else content
            )
        write_inputs(self.sample_directory)
        sources = {path.name: path for path in JOB_DIRECTORY.glob("*.java")}
        self.build_jar(self.get_jar(""), list(sources.values()))
        revised_source = self.directory / "CountingJobs.java"
        revised_source.write_text(
            sources[revised_source.name].read_text().replace("return 0;", "return 2;")
        )
        sources[revised_source.name] = revised_source
        self.build_jar(self.get_jar(REVISED_JOB_KIND), list(sources.values()))
        subprocess.run(
            [self.launcher, "credentials", "create", self.credentials],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        self.expected_directory.mkdir()

    def build_jar(self, jar: Path, sources: list[Path]) -> None:
        tools = Path(os.environ["JAVA_HOME"]) / "bin"
        classes = jar.with_suffix(".classes")
        subprocess.run(
            [
                tools / "javac",
                "-cp",
                self.installation / "lib/*",
                "-d",
                classes,
                *sources,
            ],
            check=True,
        )
        subprocess.run(
            [tools / "jar", "--create", "--file", jar, "-C", classes, "."], check=True
        )

    def create_aot_cache(self) -> None:
        """Let the launcher create its cache now, instead of during a run."""
        subprocess.run(
            [self.launcher, "create-cache"], capture_output=True, check=False
        )

    def capture_requests(self, kinds: set[str]) -> None:
        """Obtain the missing graphs from `spotline submit`, so that runs need no client JVM."""
        SubmissionCapture.requests = self.read_requests()
        missing_kinds = kinds - SubmissionCapture.requests.keys()
        if not missing_kinds:
            return
        with http.server.ThreadingHTTPServer(
            ("127.0.0.1", 0), SubmissionCapture
        ) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()

            def submit_job(kind: str) -> None:
                glob = {
                    "changed_input": f"s3://{CHANGED_INPUT_PATH}",
                    "resumable_failing_mutable": f"s3://{RESUMABLE_INPUT_PATH}",
                    "resumable_fixed_mutable": f"s3://{RESUMABLE_INPUT_PATH}",
                    "wide": f"file://{self.sparse_file}",
                    **dict.fromkeys(SHEETS, f"s3://{SAMPLE_PREFIX}"),
                }.get(kind, "s3://input/*")
                branch_options = (
                    [f"--arg=sheet={format_sheet(kind)}", "--cache=captured"]
                    if kind in SHEETS
                    else []
                )
                result = subprocess.run(
                    [
                        self.launcher,
                        "submit",
                        str(self.get_jar(kind)),
                        "promises.CheckedJob",
                        f"--coordinators=127.0.0.1:{server.server_port}",
                        f"--credentials={self.credentials}",
                        f"--input={glob}",
                        "--output=s3://output/captured",
                        f"--arg=kind={kind}",
                        "--arg=tag=captured",
                        "--arg=delay_millis=0",
                        *branch_options,
                    ],
                    env=self.create_environment(f"127.0.0.1:{server.server_port}"),
                    capture_output=True,
                    text=True,
                    check=False,
                )
                if kind not in SubmissionCapture.requests:
                    raise RuntimeError(
                        f"submit sent no request for kind={kind}: {result.stderr}"
                    )

            with ThreadPoolExecutor(8) as executor:
                list(executor.map(submit_job, missing_kinds))
            server.shutdown()
        self.requests_file.write_text(json.dumps(SubmissionCapture.requests))


def format_input_lines() -> list[bytes]:
    return [row.format_input_line() for row in generate_rows()]
