"""Reads job outputs as a user would, by the layout in docs/reference/storage.md."""

import hashlib
import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from promises.branch_reference import SHEETS, find_wrong_branch_files
from promises.counting_reference import COUNTING_JOB_KINDS, find_wrong_files
from promises.history import OutputRead
from promises.program_reference import find_wrong_program_files
from promises.programs import is_program
from promises.reference import Outputs, find_wrong_outputs
from promises.store_client import StoreClient

MANIFEST_NAME = "_manifest.json"
# An output path with OUTER_SUFFIX can contain another job's output, named INNER_NAME.
OUTER_SUFFIX = "-outer"
INNER_NAME = "inner"


def list_files(directory: Path) -> dict[str, Path]:
    return {
        str(path.relative_to(directory)): path
        for path in directory.rglob("*")
        if path.is_file()
    }


def list_failed_branches(manifest: dict[str, Any]) -> list[str]:
    return [branch["name"] for branch in manifest.get("failedBranches", [])]


class OutputReader:
    def __init__(
        self, store: StoreClient, archive_directory: Path, known_digests: set[str]
    ) -> None:
        """Each file whose SHA-256 is not in `known_digests` is archived under that name."""
        self.store = store
        self.archive_directory = archive_directory
        self.known_digests = known_digests
        self.errors_by_content: dict[str, list[str]] = {}

    def read_output(self, uri: str, get_kind: Callable[[str], str]) -> OutputRead:
        """Read a whole output. `get_kind` maps a job id to its kind. Can raise OSError."""
        result = OutputRead(uri, time.time(), 0)
        scheme, _, path = uri.partition("://")
        local_files = list_files(Path(path)) if scheme == "file" else {}
        if uri.endswith(OUTER_SUFFIX):
            local_files = {
                name: file
                for name, file in local_files.items()
                if not name.startswith((f"{INNER_NAME}/", ".spotline-"))
            }

        def read_file(name: str) -> bytes | None:
            if scheme == "s3":
                return self.store.read_object(f"{path}/{name}")
            return local_files.pop(name).read_bytes() if name in local_files else None

        contents = {}
        if (manifest_content := read_file(MANIFEST_NAME)) is not None:
            try:
                manifest = json.loads(manifest_content)
            except ValueError:
                manifest = {"jobId": "", "files": []}
                result.errors.append(
                    f"the manifest is malformed: {manifest_content[:200]!r}"
                )
            result.job_id = manifest["jobId"]
            result.failed_branches = list_failed_branches(manifest)
            for file in manifest["files"]:
                result.objects.append(file["object"])
                content = read_file(file["object"])
                if (
                    content is None
                    or len(content) != file["length"]
                    or file["path"] in contents
                ):
                    result.errors.append(
                        f"{file} is absent, duplicated or has another length"
                    )
                contents[file["path"]] = content or b""
        result.end = time.time()
        result.errors += [f"file={name} is not in a manifest" for name in local_files]
        result.files = {
            name: hashlib.sha256(content).hexdigest()
            for name, content in contents.items()
        }
        for name, digest in result.files.items():
            if digest not in self.known_digests:
                self.known_digests.add(digest)
                self.archive_directory.mkdir(exist_ok=True)
                (self.archive_directory / digest).write_bytes(contents[name])
        if kind := get_kind(result.job_id):
            result.errors += self.compare_with_reference(kind, result.files, contents)
        return result

    def compare_with_reference(
        self, kind: str, digests: dict[str, str], contents: dict[str, bytes]
    ) -> list[str]:
        cache_key = json.dumps([kind, digests])
        if cache_key in self.errors_by_content:
            return self.errors_by_content[cache_key]
        if kind in COUNTING_JOB_KINDS:
            self.errors_by_content[cache_key] = find_wrong_files(kind, contents)
        elif is_program(kind):
            self.errors_by_content[cache_key] = find_wrong_program_files(kind, contents)
        elif kind in SHEETS:
            self.errors_by_content[cache_key] = find_wrong_branch_files(kind, contents)
        else:
            outputs: Outputs = {}
            for name, content in sorted(contents.items()):
                lines = content.decode(errors="replace").splitlines()
                outputs.setdefault(name.split("/")[0], []).extend(lines)
            self.errors_by_content[cache_key] = find_wrong_outputs(kind, outputs)
        return self.errors_by_content[cache_key]
