"""Renames that a node's death or a storage error interrupts, and the handles of their files."""

import errno
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from local_cluster import wait_until
from name_helpers import INTENT_LOGS, get_status, list_intents, read_file, write_file
from volume_mounts import bind_directory


@pytest.fixture
def site(start_slow_cluster, connect):
    """(cluster, storage, a session of node 1, a function that kills node 0 during a rename)."""
    with ThreadPoolExecutor() as pool:
        cluster, storage = start_slow_cluster()

        def interrupt_rename(rule, path, new_path, replace=False, before_kill=None,
                             after_kill=None):
            with rule:
                rename = pool.submit(
                    get_status, connect(cluster, 0).rename, "data", path, new_path, replace)
                rule.wait_until_blocked()
                request = before_kill and pool.submit(before_kill)
                time.sleep(0.3 if request else 0)
                cluster.kill_node(0)
            if after_kill:
                after_kill()
            rename.result(30)
            if request:
                request.result(30)
            wait_until(lambda: 0 not in cluster.get_active_node_ids())

        yield cluster, storage, connect(cluster, 1), interrupt_rename
        storage.disable_rules()


@pytest.mark.parametrize("has_effect", [False, True])
def test_handles_follow_outcome_of_interrupted_replacement(site, has_effect):
    _, storage, session, interrupt_rename = site
    for name in ("old", "new"):
        session.mkdir("data", name)
        write_file(session, f"{name}/plan", name.encode())
    source = session.open("data", "old/plan", "r", "rwd")
    target = session.open("data", "new/plan", "r", "rwd")
    rule = storage.add_rule("rename", path="*/plan", block=True, after_effect=has_effect,
                            error=0 if has_effect else errno.EIO)
    interrupt_rename(rule, "old/plan", "new/plan", replace=True)
    expected_state = ("new/plan", True) if has_effect else ("old/plan", False)
    wait_until(lambda: (source.stat().path, target.stat().is_delete_pending) == expected_state, 10)
    assert (source.read(0, 3), target.read(0, 3)) == (b"old", b"new")
    target.close()
    unused_directory = "old" if has_effect else "new"
    wait_until(
        lambda: get_status(session.rename, "data", unused_directory, "moved") == "SUCCESS", 10)


@pytest.mark.parametrize("is_link_waiting", [False, True])
def test_deletion_after_interrupted_rename_spares_other_link(site, is_link_waiting):
    _, storage, session, interrupt_rename = site
    write_file(session, "draft", b"content")
    session.link("data", "draft", "archive")
    reader = session.open("data", "draft", "r", "rwd")

    def add_link():
        session.link("data", "archive", "draft")

    rule = storage.add_rule("rename", path="*/final", block=True, after_effect=True)
    interrupt_rename(rule, "draft", "final", True, add_link if is_link_waiting else None)
    if not is_link_waiting:
        add_link()
    session.delete("data", "final")
    reader.close()
    wait_until(lambda: len(session.listdir("data")) == 2)
    assert session.listdir("data") == ["archive", "draft"]


@pytest.mark.parametrize("step", ["link", "create"])
def test_survivor_completes_rename_of_two_steps(site, step):
    cluster, storage, session, interrupt_rename = site
    write_file(session, "source", b"content")
    reader = session.open("data", "source", "r", "rwd")
    storage.add_rule("rename", path="data/*", error=errno.EINVAL, max_count=1)  # As on NFS.
    if step == "create":
        storage.add_rule("link", path="data/*", error=errno.EPERM)
    rule = storage.add_rule(step, path="data/target", block=True, after_effect=True)
    interrupt_rename(rule, "source", "target")
    wait_until(lambda: session.listdir("data") == ["target"], 10)
    assert read_file(session, "target") == b"content"
    wait_until(lambda: reader.stat().path == "target" and not list_intents(cluster))


def test_survivor_completes_change_of_case_after_replacement(site):
    _, storage, session, interrupt_rename = site
    write_file(session, "plan", b"old")
    write_file(session, "temporary", b"new")
    rule = storage.add_rule("rename", path="data/temporary", block=True, after_effect=True)
    interrupt_rename(rule, "temporary", "PLAN", replace=True)
    wait_until(lambda: session.listdir("data") == ["PLAN"], 10)
    assert read_file(session, "plan") == b"new"


def test_change_of_case_after_replacement_outlasts_error(site):
    _, storage, session, _ = site
    write_file(session, "plan", b"old")
    write_file(session, "temporary", b"new")
    with storage.add_rule("rename", path="data/PLAN", error=errno.EIO, max_count=1):
        assert get_status(
            session.rename, "data", "temporary", "PLAN", replace=True) == "UNEXPECTED_IO_ERROR"
    assert session.listdir("data") == ["PLAN"]


@pytest.mark.parametrize("operation, expected_content", [("fsyncdir", b"new"), ("rename", b"old")])
@pytest.mark.parametrize("delete_on_close", [False, True])
def test_cleanup_after_failed_save_keeps_document(
        site, operation, expected_content, delete_on_close):
    _, storage, session, _ = site
    write_file(session, "document", b"old")
    handle = session.open("data", "temporary", "rwd", "", "create", delete_on_close=delete_on_close)
    handle.write(0, b"new")
    handle.flush()
    with storage.add_rule(operation, path="data*", error=errno.EIO, max_count=1):
        assert get_status(handle.rename, "document", replace=True) == "UNEXPECTED_IO_ERROR"
    get_status(handle.set_info, is_delete_pending=True)
    get_status(handle.close)
    assert session.listdir("data") == ["document"]
    assert read_file(session, "document") == expected_content


@pytest.mark.parametrize("has_other_link", [False, True])
def test_replaced_file_accepts_changes_only_if_it_has_a_name(
        cluster, connect, test_directory, has_other_link):
    writer, saver = connect(cluster, 0), connect(cluster, 1)
    document, temporary, link = (f"{test_directory}/{name}" for name in ("plan", "new", "link"))
    handle = writer.open("data", document, "rw", "rwd", "create")
    handle.write(0, b"first")
    if has_other_link:
        writer.link("data", document, link)
    write_file(saver, temporary, b"other")
    saver.rename("data", temporary, document, replace=True)
    assert handle.read(0, 5) == b"first"
    statuses = [get_status(handle.write, 0, b"saved"), get_status(handle.set_info, size=5),
                get_status(handle.flush), get_status(handle.close)]
    assert statuses == ["SUCCESS" if has_other_link else "DELETE_PENDING"] * 4
    if has_other_link:
        assert read_file(saver, link) == b"saved"


def test_file_whose_open_links_are_all_replaced_refuses_changes(cluster, connect, test_directory):
    writer, saver = connect(cluster, 0), connect(cluster, 1)
    document, temporary, link = (f"{test_directory}/{name}" for name in ("plan", "new", "link"))
    handle = writer.open("data", document, "rw", "rwd", "create")
    writer.link("data", document, link)
    with saver.open("data", link, "r", "rwd"):
        for path, expected_status in ((document, "SUCCESS"), (link, "DELETE_PENDING")):
            write_file(saver, temporary, b"other")
            saver.rename("data", temporary, path, replace=True)
            statuses = [get_status(handle.write, 0, b"saved"), get_status(handle.flush)]
            assert statuses == [expected_status] * 2


@pytest.mark.parametrize("is_reader_closed", [False, True])
def test_interrupted_replacement_of_deleted_file_leaves_no_intent(site, is_reader_closed):
    cluster, storage, session, interrupt_rename = site
    write_file(session, "plan", b"old")
    write_file(session, "temporary", b"new")
    session.link("data", "plan", "archive")
    reader = session.open("data", "plan", "r", "rwd")
    session.delete("data", "plan")
    rule = storage.add_rule("rename", path="*/plan", block=True, after_effect=True)
    interrupt_rename(rule, "temporary", "plan", replace=True)
    assert read_file(session, "plan") == b"new"
    if is_reader_closed:
        reader.close()
    session.link("data", "archive", "plan", replace=True)
    assert not list_intents(cluster)
    cluster.start_node(0)
    assert read_file(session, "plan") == b"old"


def test_deletion_during_interrupted_rename_has_intent_of_final_name(site):
    cluster, storage, session, interrupt_rename = site
    write_file(session, "draft", b"old")
    session.link("data", "draft", "archive")
    handle = session.open("data", "draft", "rd", "rwd")
    storage.add_rule("rename", path="data/*", error=errno.EINVAL, max_count=1)  # As on NFS.
    # The deletion gets the lock of the old name before the recovery requests it.
    recovery = storage.add_rule("open", path="cluster/intent-logs/0.*", block=True)

    def delay_recovery():
        with recovery:
            recovery.wait_until_blocked()
            time.sleep(1)

    rule = storage.add_rule("link", path="data/final", block=True, after_effect=True)
    interrupt_rename(rule, "draft", "final", after_kill=delay_recovery,
                     before_kill=lambda: handle.set_info(is_delete_pending=True))
    wait_until(lambda: handle.stat().path == "final")
    assert [intent.count(b"/data/final") for intent in list_intents(cluster)] == [1]
    handle.close()
    session.link("data", "archive", "draft")
    assert not list_intents(cluster)
    cluster.start_node(0)
    assert read_file(session, "draft") == b"old"
    assert session.listdir("data") == ["archive", "draft"]


def test_file_that_is_replaced_through_two_shares_refuses_changes(fresh_cluster, connect):
    writer = connect(fresh_cluster, 0)
    writer.mkdir("data", "project")
    fresh_cluster.run_cli("share", "add", "project", fresh_cluster.share_directory / "project",
                          "--write=admin")
    saver = connect(fresh_cluster, 1)
    handle = writer.open("data", "project/first", "rw", "rwd", "create")
    writer.link("data", "project/first", "project/second")
    with writer.open("data", "project/second", "r", "rwd"):
        for share, path in (("data", "project/first"), ("project", "second")):
            write_file(saver, "temporary", b"other", share)
            saver.rename(share, "temporary", path, replace=True)
        assert get_status(handle.write, 0, b"saved") == get_status(handle.flush) == "DELETE_PENDING"
        assert get_status(handle.close) == "DELETE_PENDING"


@pytest.mark.parametrize("error", [errno.EBUSY, errno.EIO, errno.EDQUOT])
def test_unlink_that_keeps_failing_leaves_the_directory_listable(start_slow_cluster, connect,
                                                                 error):
    cluster, storage = start_slow_cluster(2)
    session, other = connect(cluster, 0), connect(cluster, 1)
    write_file(session, "draft", b"draft")
    handle = other.open("data", "draft", "r", "rwd")
    storage.add_rule("rename", path="data/*", error=errno.EINVAL)
    storage.add_rule("unlink", path="data/draft", error=error)
    assert get_status(session.rename, "data", "draft", "report") == "UNEXPECTED_IO_ERROR"
    assert session.listdir("data") == other.listdir("data") == ["draft"]
    write_file(other, "report", b"report")
    assert read_file(session, "draft") == b"draft"
    wait_until(lambda: handle.stat().path == "draft")
    assert not list_intents(cluster)


@pytest.mark.parametrize("blocked_operation, blocked_path", [
    ("unlink", "data/draft"), ("fsyncdir", "data")], ids=["request", "recovery"])
def test_save_through_another_mount_follows_the_undo_of_a_rename(
        start_slow_cluster, connect, exit_stack, tmp_path, blocked_operation, blocked_path):
    cluster, storage = start_slow_cluster(2)
    bind_directory(exit_stack, cluster.share_directory, tmp_path / "alias")
    cluster.run_cli("share", "add", "alias", tmp_path / "alias", "--write=admin")
    renamer, saver = connect(cluster, 0), connect(cluster, 1)
    write_file(renamer, "draft", b"draft")
    assert saver.listdir("alias") == ["draft"]

    def save_report():
        with saver.open("alias", "report", "w", "rwd", "overwrite_if") as handle:
            handle.write(0, b"saved")

    storage.add_rule("rename", path="data/*", error=errno.EINVAL)
    delay = storage.add_rule(blocked_operation, path=blocked_path, block=True, error=errno.EBUSY)
    storage.add_rule("unlink", path="data/draft", error=errno.EBUSY)
    with ThreadPoolExecutor() as executor:
        with delay:
            executor.submit(get_status, renamer.rename, "data", "draft", "report")
            delay.wait_until_blocked()
            save = executor.submit(save_report)
            wait([save], timeout=0.5)
        save.result(20)
    assert [read_file(renamer, name) for name in ("draft", "report")] == [b"draft", b"saved"]


def test_directory_rename_through_another_mount_follows_a_recovery(
        start_slow_cluster, connect, exit_stack, tmp_path):
    cluster, storage = start_slow_cluster(1)
    bind_directory(exit_stack, cluster.share_directory, tmp_path / "alias")
    cluster.run_cli("share", "add", "alias", tmp_path / "alias", "--write=admin")
    session = connect(cluster)
    session.mkdir("data", "project")
    write_file(session, "project/draft", b"draft")
    storage.add_rule("rename", path="data/project/*", error=errno.EINVAL)
    with storage.add_rule("unlink", path="data/project/*", error=errno.EBUSY):
        get_status(session.rename, "data", "project/draft", "project/report")
        status = get_status(session.rename, "alias", "project", "archive")
    wait_until(lambda: not list_intents(cluster))
    assert len(session.listdir("data", "archive" if status == "SUCCESS" else "project")) == 1


def test_listing_through_another_mount_follows_a_recovery(
        start_slow_cluster, connect, exit_stack, tmp_path):
    cluster, storage = start_slow_cluster(1)
    bind_directory(exit_stack, cluster.share_directory, tmp_path / "alias")
    cluster.run_cli("share", "add", "alias", tmp_path / "alias", "--write=admin")
    session = connect(cluster)
    write_file(session, "draft", b"draft")
    assert session.listdir("alias") == ["draft"]
    storage.add_rule("rename", path="data/*", error=errno.EINVAL)
    with storage.add_rule("unlink", path="data/draft", error=errno.EBUSY):
        assert get_status(session.rename, "data", "draft", "report") == "UNEXPECTED_IO_ERROR"
        assert session.listdir("alias") == ["draft"]


def test_slow_storage_does_not_postpone_the_undo_of_a_rename(start_slow_cluster, connect):
    cluster, storage = start_slow_cluster(1)
    session = connect(cluster)
    write_file(session, "draft", b"draft")
    storage.add_rule("rename", path="data/*", error=errno.EINVAL)
    with storage.add_rule("unlink", path="data/draft", error=errno.EBUSY) as failures:
        # The recovery's first attempt takes over 1 s, so its second one undoes the rename.
        with storage.add_rule("fsyncdir", path="data", block=True) as delay:
            assert get_status(session.rename, "data", "draft", "report") == "UNEXPECTED_IO_ERROR"
            delay.wait_until_blocked()
            time.sleep(1)
        assert session.listdir("data") == ["draft"]
        assert failures.get_fault_count() == 3


def test_renames_with_intents_need_no_space_on_cluster_volume(site):
    cluster, storage, session, interrupt_rename = site
    wait_until(lambda: len(list(storage.backing_directory.glob(INTENT_LOGS))) == 3)
    storage.add_rule("create", path=INTENT_LOGS, error=errno.ENOSPC)
    write_file(session, "plan", b"old")
    for name in ["PLAN", "Plan"] * 10:  # A replacement with a change of case has an intent.
        write_file(session, "temporary", name.encode())
        session.rename("data", "temporary", name, replace=True)
        assert session.listdir("data") == [name]
    logs = storage.backing_directory.glob(INTENT_LOGS)
    assert {log.stat().st_size for log in logs} == {128 << 10}
    storage.add_rule("rename", path="data/*", error=errno.EINVAL)
    rule = storage.add_rule("link", path="data/final", block=True, after_effect=True)
    interrupt_rename(rule, "Plan", "final")
    assert session.listdir("data") == ["final"] and not list_intents(cluster)


def test_stat_of_the_new_name_awaits_the_unlink_of_the_old_one(site, connect):
    cluster, storage, observer, _ = site
    write_file(observer, "old", b"content")
    assert observer.listdir("data") == ["old"]
    storage.add_rule("rename", path="data/old", error=errno.EINVAL)
    with ThreadPoolExecutor(2) as pool:
        with storage.add_rule("unlink", path="data/old", block=True) as rule:
            rename = pool.submit(connect(cluster, 0).rename, "data", "old", "new")
            rule.wait_until_blocked()
            statuses = pool.submit(
                lambda: [get_status(observer.stat, "data", name) for name in ("new", "old")])
            wait([statuses], timeout=1)
        rename.result()
        assert statuses.result() == ["SUCCESS", "OBJECT_NAME_NOT_FOUND"]


def test_later_connection_removes_a_hidden_link_whose_unlink_has_failed(site, connect):
    cluster, storage, session, _ = site
    for name in ("plan", "plan.tmp"):
        write_file(session, name, b"content")
    with session.open("data", "plan", "r", "rwd"):
        session.rename("data", "plan.tmp", "plan", replace=True)
        rule = storage.add_rule("unlink", path="*.godwit:links/*", error=errno.EIO, max_count=1)
    assert rule.get_fault_count() == 1

    def connect_and_check():
        with cluster.connect(1) as other:
            other.stat("data", "plan")
        return not list(storage.backing_directory.glob("data/.godwit:links/*"))

    wait_until(connect_and_check, timeout=60)
