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
