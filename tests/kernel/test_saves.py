"""Saves and deletions of open files, through the kernel's SMB client and on its storage clients."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from mounts import mount_cephfs, mount_nfs, mount_smb, start_nfs_server
from name_helpers import get_status


def open_reader(session, path):
    return session.open("data", path, access="r", share_mode="rwd")


def write_file(session, path, content):
    with session.open("data", path, access="w", disposition="create") as file:
        file.write(0, content)


def assert_readers_keep_the_old_content(sessions):
    write_file(sessions[0], "document", b"old")
    readers = [open_reader(session, "document") for session in sessions]
    write_file(sessions[0], "temporary", b"new")
    sessions[0].rename("data", "temporary", "document", replace=True)
    for session, reader in zip(sessions, readers):
        with open_reader(session, "document") as file:
            assert file.read(0, 10) == b"new"
        assert reader.read(0, 10) == b"old"
        assert session.listdir("data") == ["document"]
    for reader in readers:
        reader.close()


def count_nfs_renames(guest):
    return int(re.search(r"\sRENAME: (\d+)", guest.run("cat /proc/self/mountstats")).group(1))


def test_sed_saves_a_file_that_another_mount_is_reading(start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    for node_id in (0, 1):
        mount_smb(guest, cluster, node_id, f"/mnt/node{node_id}", options=["cache=none"])
    output = guest.run("echo old >/mnt/node0/plan.txt; exec 3</mnt/node1/plan.txt; "
                       "sed -i s/old/new/ /mnt/node0/plan.txt; head -c 3 <&3")
    assert output == "old"
    guest.run("umount /mnt/node0 /mnt/node1")
    assert (cluster.share_directory / "plan.txt").read_text() == "new\n"


@pytest.fixture
def nfs_site(start_guests, start_guest_cluster, connect):
    """(the NFS server, the guests of two nodes, a session of each node)."""
    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["noac", "lookupcache=none"])
    cluster = start_guest_cluster(guests)
    return server, guests, [connect(cluster, node_id) for node_id in (0, 1)]


def test_clients_see_no_step_of_a_save_over_a_file_that_the_nfs_client_uses(nfs_site):
    _, _, sessions = nfs_site
    write_file(sessions[0], "document", b"old")
    is_complete = threading.Event()

    def collect_answers(session):
        answers = set()
        while not is_complete.is_set():
            answers.add(get_status(session.stat, "data", "document"))
            answers.add(tuple(name for name in session.listdir("data") if name != "temporary"))
        return answers

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(collect_answers, session) for session in sessions * 2]
        try:
            for _ in range(100):
                write_file(sessions[0], "temporary", b"new")
                sessions[0].rename("data", "temporary", "document", replace=True)
        finally:
            is_complete.set()
    assert set().union(*(reader.result() for reader in readers)) == {"SUCCESS", ("document",)}


def test_directory_is_empty_after_the_deletion_of_a_file_that_the_nfs_client_uses(nfs_site):
    _, guests, sessions = nfs_site
    sessions[0].mkdir("data", "project")
    write_file(sessions[0], "project/document", b"old")
    pid = guests[0].run(
        "exec 3</mnt/storage/data/project/document; sleep 600 <&3 &>/dev/null & echo $!")
    sessions[0].delete("data", "project/document")
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(get_status, sessions[1].delete, "data", "project")
        wait([deletion], timeout=1)
        guests[0].run(f"kill {pid}")
    assert deletion.result() == "SUCCESS"


def test_each_name_change_on_nfs_leaves_no_other_name(nfs_site):
    server, guests, sessions = nfs_site
    # The NFS client renames a file that it has open, instead of removing or replacing it.
    rename_count = count_nfs_renames(guests[0])
    assert_readers_keep_the_old_content(sessions)
    with sessions[0].open("data", "document", access="rwd") as file:
        file.write(0, b"newer")
        file.rename("moved")
        assert file.read(0, 10) == b"newer"
    sessions[0].delete("data", "moved")
    assert count_nfs_renames(guests[0]) == rename_count + 1
    assert "document" not in server.run("ls -AR /srv/export/data")
    assert server.run("find /srv/export/data -name '.nfs*' -o -name .godwit:links") == ""


def test_readers_keep_the_old_content_on_cephfs(start_guests, start_guest_cluster, ceph, connect):
    guests = start_guests(2)
    for guest in guests:
        mount_cephfs(guest, ceph)
    cluster = start_guest_cluster(guests)
    assert_readers_keep_the_old_content([connect(cluster, node_id) for node_id in (0, 1)])
