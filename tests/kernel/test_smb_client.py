"""The kernel's SMB client, against a cluster on the host."""

from mounts import mount_smb


def test_a_file_written_through_one_node_is_read_through_another(start_guests, start_cluster):
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    for node_id in (0, 1):
        mount_smb(guest, cluster, node_id, f"/mnt/node{node_id}")
    guest.run("mkdir /mnt/node0/Plans; seq 100000 >/mnt/node0/Plans/draft; "
              "mv /mnt/node0/Plans/{draft,Final.txt}")

    expected = "".join(f"{number}\n" for number in range(1, 100001))
    assert guest.run("ls /mnt/node1/plans") == "Final.txt\n"
    assert guest.run("cat /mnt/node1/plans/FINAL.TXT") == expected
    assert (cluster.share_directory / "Plans/Final.txt").read_text() == expected


def test_a_mount_follows_a_dfs_link(start_guests, start_cluster, tmp_path):
    [guest] = start_guests(1)
    cluster = start_cluster(2)
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive/plan").write_text("archived")
    cluster.run_cli("share", "add", "archive", tmp_path / "archive", "--write=*")
    host = cluster.get_node_status(1)["smb_address"].partition(":")[0]
    cluster.run_cli("dfs", "add", "data/old", f"//{host}/archive")
    mount_smb(guest, cluster)
    guest.run("echo saved >/mnt/smb/draft; mv /mnt/smb/{draft,final}; cp /mnt/smb/{final,old/}")
    assert guest.run("ls /mnt/smb; cat /mnt/smb/old/plan") == "final\nold\narchived"
    assert (tmp_path / "archive/final").read_text() == "saved\n"
