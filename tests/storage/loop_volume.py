"""A local file system in an image file."""

import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

SHUTDOWN_REQUEST = 0x8004587D  # FS_IOC_SHUTDOWN
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


class LoopVolume:
    """A context manager that mounts a new ext4 volume. It skips the test without root."""

    def __init__(self, image_path: Path, mount_point: Path, size: str = "32M",
                 inode_size: int = 256) -> None:
        if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
            pytest.skip("mounting an image needs root and loop devices")
        self.image_path = image_path
        self.mount_point = mount_point
        mount_point.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-I", str(inode_size), image_path, size],
                       check=True, capture_output=True)

    def __enter__(self) -> "LoopVolume":
        self.mount()
        return self

    def __exit__(self, *_: object) -> None:
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=600", self.image_path, self.mount_point],
                       check=True)

    def cut_power(self) -> None:
        """Stops all I/O of the volume, and mounts what is durable of it."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        os.close(descriptor)
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)
        # Another mount namespace can keep the stopped file system, which its image would reuse.
        self.image_path = shutil.copyfile(self.image_path, self.image_path.with_suffix(".copy"))
        self.mount()
