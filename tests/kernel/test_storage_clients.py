"""Nodes in guests, on the kernel's NFS and CephFS clients."""

from mounts import mount_cephfs, mount_nfs, start_nfs_server


def assert_saves_are_visible(cluster, connect):
    sessions = [connect(cluster, node_id) for node_id in (0, 1)]
    for version in range(4):
        writer, reader = sessions[version % 2], sessions[1 - version % 2]
        content = f"version {version}".encode()
        with writer.open("data", "temporary", access="w", disposition="create") as file:
            file.write(0, content)
        writer.rename("data", "temporary", "document", replace=True)
        with reader.open("data", "document") as file:
            assert file.read(0, 100) == content


def test_saves_are_visible_through_another_node_on_nfs(start_guests, start_guest_cluster, connect):
    server, *guests = start_guests(3)
    start_nfs_server(server)
    for guest in guests:
        mount_nfs(guest, server, options=["noac", "lookupcache=none"])
    assert_saves_are_visible(start_guest_cluster(guests), connect)
    assert server.run("cat /srv/export/data/document") == "version 3"


def test_nested_export_of_a_large_nfs_mount_needs_no_explicit_id(
        start_guests, start_guest_cluster, connect):
    server, guest = start_guests(2)
    server.run("""
        mkdir -p /srv/export/data/hr
        cd /srv/export/data
        seq 2100 | xargs touch  # More entries than a node searches.
        truncate -s 40M /srv/image
        mkfs.ext4 -q /srv/image
        modprobe loop
        mount -o loop /srv/image hr
        touch hr/file
    """)
    start_nfs_server(server)
    server.run("exportfs -i -o rw,sync,no_root_squash,fsid=7 '*:/srv/export/data/hr'")
    mount_nfs(guest, server, options=["lookupcache=none"])
    assert "file" in connect(start_guest_cluster([guest])).listdir("data", "hr")


def test_saves_are_visible_through_another_node_on_cephfs(
        start_guests, start_guest_cluster, ceph, connect):
    guests = start_guests(2)
    for guest in guests:
        mount_cephfs(guest, ceph)
    assert_saves_are_visible(start_guest_cluster(guests), connect)


def test_a_silent_host_is_powered_off_before_its_lock_is_granted(
        start_guests, start_guest_cluster, connect):
    server, *guests = start_guests(4)
    start_nfs_server(server)
    # The server would wait for the silent client's lease before it revoked a delegation.
    server.run("echo 0 >/proc/sys/fs/leases-enable")
    for guest in guests:
        mount_nfs(guest, server, options=["noac", "lookupcache=none"])
    cluster = start_guest_cluster(guests)
    holder, waiter = (
        connect(cluster, node_id).open("data", "file", access="rw", share_mode="rw",
                                       disposition="open_if") for node_id in (2, 0))
    holder.lock(0, 1)
    cluster.pause_node(2)
    waiter.lock_async(0, 1).result(timeout=120)
    assert guests[2].machine.wait(timeout=30) == 0
