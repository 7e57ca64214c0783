"""Assertions that hold on every supported storage. Each takes one session per node."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import godwit


def open_on_each_node(sessions, name, access="rw"):
    return [session.open("data", name, access=access, share_mode="rw", disposition="open_if")
            for session in sessions]


def assert_locked_increments_are_kept(sessions):
    files = open_on_each_node(sessions, "counter")
    files[0].write(0, b"%08d" % 0)
    for index in range(30):
        file = files[index % len(files)]
        file.lock(0, 8, timeout=60)
        assert int(file.read(0, 8)) == index
        file.write(0, b"%08d" % (index + 1))
        file.unlock(0, 8)


def assert_neighboring_writes_are_kept(sessions):
    files = open_on_each_node(sessions, "page")
    files[0].write(0, b"-" * 20)
    for index in range(20):
        file = files[index % len(files)]
        assert file.read(0, 100) == b"x" * index + b"-" * (20 - index)
        file.write(index, b"x")


def assert_sizes_are_current(sessions):
    files = open_on_each_node(sessions, "sized")
    for index, size in enumerate([10, 5000, 5001, 3, 0, 70000]):
        if size > files[index % 2].stat().size:
            files[index % 2].write(size - 1, b"x")
        else:
            files[index % 2].truncate(size)
        reader = 1 - index % 2
        assert len(files[reader].read(0, 100000)) == size
        assert sessions[reader].stat("data", "sized").size == size
        assert [entry.info.size for entry in sessions[reader].scandir("data")
                if entry.name == "sized"] == [size]


def assert_size_changes_ignore_cached_sizes(sessions):
    files = open_on_each_node(sessions, "journal")
    for size in (0, 0, 100, 100):  # The second of each pair equals the first host's cached size.
        files[1].truncate(0)
        files[1].write(0, b"record")
        files[1].flush()
        files[0].truncate(size)
        files[0].flush()
        assert len(files[1].read(0, 1000)) == size


def assert_appends_are_read_beside_a_local_writer(sessions):
    reader, writer, updater = open_on_each_node([*sessions[:2], sessions[0]], "database")
    writer.write(0, bytes(4096))

    def append_and_read():
        for index in range(1, 40):
            record = bytes([index]) * 4096
            writer.write(index * len(record), record)
            assert reader.read(index * len(record), len(record)) == record

    with ThreadPoolExecutor(1) as executor:
        appends = executor.submit(append_and_read)
        while not appends.done():
            updater.write(0, b"header")
        appends.result()


def assert_attributes_are_current_beside_an_idle_writer(sessions):
    for name, access, disposition in [("created", "rw", "create"), ("opened", "w", "open")]:
        if disposition == "open":
            sessions[1].open("data", name, "w", disposition="create").close()
        with sessions[0].open("data", name, access, share_mode="rwd", disposition=disposition):
            for rights in (godwit.Rights.READ, godwit.Rights.MODIFY):
                sessions[0].get_acl("data", name)
                sessions[1].set_acl("data", name, [godwit.AclEntry("admin", godwit.Rights.FULL),
                                                   godwit.AclEntry("Everyone", rights)])
                assert sessions[0].get_acl("data", name) == sessions[1].get_acl("data", name)


def assert_concurrent_appends_are_kept(sessions):
    def append_lines(index, file):
        for number in range(20):
            file.write(0, b"%d:%02d\n" % (index, number))

    files = open_on_each_node(sessions, "log", access="a")
    with ThreadPoolExecutor(len(files)) as executor:
        list(executor.map(append_lines, range(len(files)), files))
    lines = open_on_each_node(sessions, "log", access="r")[0].read(0, 10000).splitlines()
    assert sorted(lines) == [b"%d:%02d" % (index, number)
                             for index in range(len(files)) for number in range(20)]


def assert_cached_transfers_are_current(sessions):
    """These share modes permit caching, and every version has the same size."""
    for version in range(6):
        writer, reader = sessions[version // 3 % 2], sessions[1 - version // 3 % 2]
        content = bytes([version]) * 200001
        with writer.open("data", "model", access="w", share_mode="", disposition="open_if") as file:
            file.write(0, content)
            assert reader.stat("data", "model").size == len(content)
        for session in (reader, writer):
            with session.open("data", "model", share_mode="r") as file:
                assert file.read(0, 300000) == content


def assert_cached_reads_see_direct_writes(session):
    def assert_content(file, expected):
        for _ in range(2):  # The second read of a handle may use the cache.
            assert file.read(0, 100) == expected

    with session.open("data", "mixed", access="rw", share_mode="", disposition="create") as file:
        for content in (b"a" * 32, b"b" * 32):
            file.write(0, content)
            assert_content(file, content)
    for content, share_mode in [(b"c" * 32, ""), (b"d" * 32, "rw"), (b"e" * 32, "")]:
        with session.open("data", "mixed", access="rw", share_mode=share_mode) as file:
            file.write(0, content)
            assert_content(file, content)
        with contextlib.ExitStack() as stack:
            for _ in range(3):
                file = stack.enter_context(session.open("data", "mixed", share_mode="r"))
                assert_content(file, content)


def assert_coherence(cluster, connect):
    sessions = [connect(cluster, node_id, timeout=60) for node_id in range(cluster.node_count)]
    assert_locked_increments_are_kept(sessions)
    assert_neighboring_writes_are_kept(sessions)
    assert_sizes_are_current(sessions)
    assert_size_changes_ignore_cached_sizes(sessions)
    assert_appends_are_read_beside_a_local_writer(sessions)
    assert_attributes_are_current_beside_an_idle_writer(sessions)
    assert_concurrent_appends_are_kept(sessions)
    assert_cached_transfers_are_current(sessions)
    assert_cached_reads_see_direct_writes(sessions[0])
