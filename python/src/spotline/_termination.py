"""Cancels a process's jobs before SIGTERM ends it, unless the program handles that signal.

Python runs a handler only between its own instructions, so it is installed only while needed.
"""

import contextlib
import os
import signal
import threading
from collections.abc import Callable

_CLEANUP_TIMEOUT_SECONDS = 20
_cleanups: set[Callable[[], None]] = set()


def _run_cleanups() -> None:
    for cleanup in list(_cleanups):
        cleanup()


def _handle_termination(signal_number: int, _: object) -> None:
    signal.signal(signal_number, signal.SIG_DFL)
    try:
        # The interrupted thread can hold a lock that a cleanup needs.
        thread = threading.Thread(target=_run_cleanups, daemon=True)
        thread.start()
        thread.join(_CLEANUP_TIMEOUT_SECONDS)
    finally:
        signal.raise_signal(signal_number)


def _update_handler() -> None:
    if signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, _handle_termination):
        # Only the main thread may set a handler.
        with contextlib.suppress(ValueError):
            signal.signal(
                signal.SIGTERM, _handle_termination if _cleanups else signal.SIG_DFL
            )


def add_cleanup(cleanup: Callable[[], None]) -> None:
    _cleanups.add(cleanup)
    _update_handler()


def remove_cleanup(cleanup: Callable[[], None]) -> None:
    _cleanups.discard(cleanup)
    _update_handler()


def _clear_cleanups() -> None:
    _cleanups.clear()
    _update_handler()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_clear_cleanups)
