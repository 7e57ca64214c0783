"""Which calls a node limits when its cluster directory is on FUSE."""

from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until

CALL_COUNT = 16


def assert_calls_overlap(rule, function, arguments):
    with ThreadPoolExecutor(CALL_COUNT) as executor, rule:
        results = [executor.submit(function, argument) for argument in arguments]
        rule.wait_until_blocked(CALL_COUNT)
    for result in results:
        result.result()


def test_lookups_are_not_limited_to_the_servers_threads(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    paths = [f"{index}/file" for index in range(CALL_COUNT)]
    for path in paths:
        (cluster.share_directory / path).parent.mkdir()
        (cluster.share_directory / path).touch()
    session = connect(cluster)
    assert_calls_overlap(storage.add_rule("lookup", path="*/file", block=True),
                         lambda path: session.stat("data", path), paths)


def test_calls_of_one_file_overlap_on_a_slow_server_with_many_threads(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    files = [session.open("data", "file", "rw", "rw", "open_if") for _ in range(CALL_COUNT)]
    files[0].write(0, b"x")
    storage.set_delay(0.05)

    def have_reads_overlapped():
        storage.take_statistics()
        assert set(executor.map(lambda file: file.read(0, 1), files)) == {b"x"}
        return storage.take_statistics().peak_concurrency >= CALL_COUNT // 2

    with ThreadPoolExecutor(CALL_COUNT) as executor:
        wait_until(have_reads_overlapped, 120)
    storage.set_delay(0)


def test_write_to_a_shared_file_makes_one_call(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(2)
    files = [connect(cluster, node_id).open("data", "file", "rw", "rw", "open_if")
             for node_id in range(2)]

    def has_omitted_flushes():
        with storage.add_rule("write", "flush", path="data/file") as rule:
            for file in files:
                file.write(0, b"x")
        return rule.get_calls() == [("write", "data/file")] * 2

    # The nodes repeat a test of the storage that has timed out.
    wait_until(has_omitted_flushes, 120)


def test_reads_on_another_mount_are_not_limited(start_slow_cluster, mount_slow_storage, connect):
    storage = mount_slow_storage()
    cluster, _ = start_slow_cluster(1)
    cluster.run_cli("share", "add", "other", storage.mount_point, "--write=admin")
    session = connect(cluster)
    for index in range(CALL_COUNT):
        (storage.mount_point / str(index)).write_bytes(b"x")
    files = [session.open("other", str(index)) for index in range(CALL_COUNT)]
    assert_calls_overlap(storage.add_rule("read", block=True), lambda file: file.read(0, 1), files)
