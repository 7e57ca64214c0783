"""Which calls a node limits when its cluster directory is on FUSE."""

from concurrent.futures import ThreadPoolExecutor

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


def test_reads_on_another_mount_are_not_limited(start_slow_cluster, mount_slow_storage, connect):
    storage = mount_slow_storage()
    cluster, _ = start_slow_cluster(1)
    cluster.run_cli("share", "add", "other", storage.mount_point, "--write=admin")
    session = connect(cluster)
    for index in range(CALL_COUNT):
        (storage.mount_point / str(index)).write_bytes(b"x")
    files = [session.open("other", str(index)) for index in range(CALL_COUNT)]
    assert_calls_overlap(storage.add_rule("read", block=True), lambda file: file.read(0, 1), files)
