"""Usage: caching_file_system.py BACKING_DIRECTORY MOUNT_POINT

A FUSE file system in which each open file has the caches that a host has on a network file system:
it keeps written data until a close or sync, and its size until the attributes are read again.
While the file NAME.stalled exists, a flush of NAME blocks, and so does an open while data is
unflushed. While NAME.write.stalled exists, a write blocks after it has created NAME.write.started.
As in libfuse 3, ten requests are served at a time. Each takes 2 ms while the file `slow` exists.
"""

import dataclasses
import os
import sys
import threading
import time

import fusepy


@dataclasses.dataclass
class FileCache:
    path: str
    size: int
    writes: list = dataclasses.field(default_factory=list)


def wait_while_stalled(path):
    while os.path.exists(f"{path}.stalled"):
        time.sleep(0.01)


class CachingFileSystem(fusepy.Operations):
    def __init__(self, backing_directory):
        self._backing_directory = backing_directory
        self._caches = {}
        self._workers = threading.Semaphore(10)

    def __call__(self, operation, path, *arguments):
        with self._workers:
            if os.path.exists(f"{self._backing_directory}/slow"):
                time.sleep(0.002)
            return super().__call__(operation, self._backing_directory + path, *arguments)

    chmod, mkdir, unlink = os.chmod, os.mkdir, os.unlink

    def link(self, new_path, path):
        os.link(self._backing_directory + path, new_path)

    def create(self, path, mode):
        return self.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)

    def getattr(self, path, descriptor=None):
        status = os.lstat(path)
        for cache in list(self._caches.values()):
            if cache.path == path:
                cache.size = status.st_size
        fields = "ino mode nlink uid gid size atime mtime ctime".split()
        return {f"st_{field}": getattr(status, f"st_{field}") for field in fields}

    def readdir(self, path, descriptor):
        return os.listdir(path)

    def open(self, path, flags):
        if any(cache.path == path and cache.writes for cache in list(self._caches.values())):
            wait_while_stalled(path)
        descriptor = os.open(path, flags)
        self._caches[descriptor] = FileCache(path, os.fstat(descriptor).st_size)
        return descriptor

    def read(self, path, length, offset, descriptor):
        remaining_length = max(self._caches[descriptor].size - offset, 0)
        return os.pread(descriptor, min(length, remaining_length), offset)

    def write(self, path, data, offset, descriptor):
        if os.path.exists(f"{path}.write.stalled"):
            os.close(os.open(f"{path}.write.started", os.O_CREAT))
            wait_while_stalled(f"{path}.write")
        self._caches[descriptor].writes.append((data, offset))
        return len(data)

    def flush(self, path, descriptor):
        wait_while_stalled(path)
        writes = self._caches[descriptor].writes
        while writes:
            os.pwrite(descriptor, *writes.pop(0))

    def fsync(self, path, is_data_only, descriptor):
        self.flush(path, descriptor)

    def release(self, path, descriptor):
        del self._caches[descriptor]
        os.close(descriptor)


if __name__ == "__main__":
    fusepy.FUSE(
        CachingFileSystem(sys.argv[1]),
        sys.argv[2],
        foreground=True,
        allow_other=True,
        use_ino=True,
        direct_io=True,
        attr_timeout=60,
    )
