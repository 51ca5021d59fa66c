"""The main module of a process that a batch function starts with multiprocessing's `spawn`."""

import sys

from .loading import load_function

if __name__ == "__mp_main__":
    load_function()
    globals().update(vars(sys.modules["__main__"]))
