"""The file systems of a run. They exist only in its mount namespace."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from promises.clients import wait_until

# From linux/ext4.h. With this flag, neither the journal nor the page cache is written.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
UNMOUNT_TIMEOUT_SECONDS = 30


def mount_disk(directory: Path, size: str) -> Path:
    directory.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", directory],
        check=True,
    )
    return directory


def resize_disk(disk: Path, size: str) -> bool:
    command = ["mount", "-o", f"remount,size={size}", str(disk)]
    return subprocess.call(command, stderr=subprocess.DEVNULL) == 0


def get_image_file(directory: Path) -> Path:
    return directory.with_suffix(".ext4")


def mount_image(directory: Path) -> None:
    command = ["mount", "-o", "loop", str(get_image_file(directory)), str(directory)]
    if subprocess.call(command):
        raise RuntimeError(f"cannot mount directory={directory}; ext4 disks need root")


def mount_ext4_disk(directory: Path, size: str) -> Path:
    """Create ext4 with its default options, on a loop device."""
    directory.mkdir()
    subprocess.run(
        ["/sbin/mkfs.ext4", "-q", "-b", "4096", get_image_file(directory), size],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    mount_image(directory)
    return directory


def cut_power(directory: Path) -> None:
    """Discard all that ext4 has not written to its device. No process may use `directory`."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
    finally:
        os.close(descriptor)

    def try_unmounting() -> bool:
        return not subprocess.call(["umount", directory], stderr=subprocess.DEVNULL)

    if not wait_until(try_unmounting, UNMOUNT_TIMEOUT_SECONDS):
        raise RuntimeError(f"a process still uses directory={directory}")
    mount_image(directory)
