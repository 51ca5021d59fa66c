"""A user who slowly moves a completed S3 output in key order: first the manifest."""

import contextlib
import time
from collections.abc import Iterable

from promises.history import Fault, OutputRead, Recorder
from promises.outputs import MANIFEST_NAME
from promises.store_client import StoreClient

# The leader repeats the cleanup of an output 10 s after the job's end.
MIN_MOVE_SECONDS = 12
REQUEST_TIMEOUT_SECONDS = 60


def get_target_uri(uri: str) -> str:
    return uri.replace("s3://output/", "s3://mutable/moved/")


class OutputMover:
    def __init__(self, store: StoreClient, recorder: Recorder) -> None:
        self.store = store
        self.recorder = recorder
        self.outputs_by_uri: dict[str, OutputRead] = {}

    def start_move(self, output: OutputRead) -> None:
        self.outputs_by_uri[output.uri] = output
        self.move_objects(output.uri, [MANIFEST_NAME])

    def finish_moves(self) -> None:
        """A part that was deleted in the meantime is absent from the target."""
        for output in self.outputs_by_uri.values():
            time.sleep(max(0, output.end + MIN_MOVE_SECONDS - time.time()))
            # A former leader's delayed PUT can have restored the manifest.
            self.move_objects(output.uri, [MANIFEST_NAME, *output.objects])

    def move_objects(self, uri: str, names: Iterable[str]) -> None:
        start = time.time()
        sources = [f"{uri}/{name}" for name in names]
        for source in sources:
            while not self.try_move(source):
                if time.time() > start + REQUEST_TIMEOUT_SECONDS:
                    raise RuntimeError(f"the store refuses to move source={source}")
                time.sleep(0.2)
        paths = [source.removeprefix("s3://") for source in sources]
        self.recorder.record_event(
            Fault("output_move", start, paths, time.time() - start)
        )

    def try_move(self, source: str) -> bool:
        path = source.removeprefix("s3://")
        with contextlib.suppress(OSError):
            if (content := self.store.read_object(path)) is not None:
                target_path = get_target_uri(source).removeprefix("s3://")
                self.store.send_request("PUT", target_path, body=content)
                self.store.send_request("DELETE", path)
            return True
        return False
