"""A creation that fails after its file exists removes no data of another client."""

import errno
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import wait_until

READ_ONLY, HIDDEN = 1, 2


@pytest.mark.parametrize("attributes, prompt_error_count", [(HIDDEN, 1), (READ_ONLY, 0)])
def test_failed_creation_keeps_what_another_client_has_saved(
        start_slow_cluster, connect, connect_smb, attributes, prompt_error_count):
    cluster, storage = start_slow_cluster(2)
    creator, other = connect_smb(cluster), connect(cluster, 1)

    def save_file():
        with other.open("data", "file", "rw", "rwd", "open_if") as file:
            file.write(0, b"saved")
            file.flush()

    # After `prompt_error_count` errors, the next attempt to store the attribute fails late.
    with ThreadPoolExecutor() as executor:
        with (storage.add_rule("setxattr", path="data/file", error=errno.EIO,
                               max_count=prompt_error_count),
              storage.add_rule("setxattr", path="data/file", error=errno.EIO, block=True,
                               max_count=1) as rule):
            creation = executor.submit(
                creator.try_open, "file", disposition=2, attributes=attributes)
            wait_until(lambda: rule.get_fault_count() or creation.done())
            if not rule.get_fault_count():
                rule.disable()
            save = executor.submit(save_file)
            wait([save], timeout=2)
        creation.result()
        save.result()
    assert {path.name: path.read_bytes() for path in cluster.share_directory.glob("file")} == {
        "file": b"saved"}
