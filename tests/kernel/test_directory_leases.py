"""The kernel's SMB client caches a directory's listing under its lease."""

import re

import pytest

from local_cluster import wait_until
from mounts import mount_smb


@pytest.fixture
def guest(start_guests):
    return start_guests(1)[0]


@pytest.fixture
def cluster(guest, start_cluster):
    cluster = start_cluster(2)
    for node_id in (0, 1):
        mount_smb(guest, cluster, node_id, f"/mnt/node{node_id}")
    return cluster


def count_requests(guest, script):
    def read_count():
        return sum(map(int, re.findall(r"SMBs: (\d+)", guest.run("cat /proc/fs/cifs/Stats"))))

    initial_count = read_count()
    guest.run(script)
    return read_count() - initial_count


def test_repeated_listings_take_few_requests(guest, cluster):
    guest.run("mkdir /mnt/node1/plans; touch /mnt/node1/plans/{1..50}; sleep 0.3")
    script = "for _ in {1..100}; do echo /mnt/node0/plans/* >/dev/null; done"
    cached_count = count_requests(guest, script)
    cluster.run_cli("share", "set", "data", "--max-cache-age", 0)
    mount_smb(guest, cluster, 0, "/mnt/uncached")
    uncached_count = count_requests(guest, script.replace("node0", "uncached"))
    print(f"{cached_count=} {uncached_count=}")
    assert cached_count < uncached_count / 2


def test_listing_shows_own_changes_at_once_and_those_of_others_after_the_break(guest, cluster):
    guest.run("""
        cd /mnt/node0; mkdir plans
        for name in {1..20}; do
          ls plans plans; : >plans/$name; [[ $(ls plans) == "$name" ]]
          ls plans; mv plans/$name plans/renamed; [[ $(ls plans) == renamed ]]
          ls plans; rm plans/renamed; [[ -z $(ls plans) ]]
          mv plans old; rmdir old; mkdir plans
        done
    """)
    guest.run("ls /mnt/node0/plans /mnt/node0/plans; : >/mnt/node1/plans/new")
    wait_until(lambda: guest.run("ls /mnt/node0/plans") == "new\n", timeout=3)


def test_cached_directories_are_renamed_and_removed_by_either_client(guest, cluster):
    for node_id in (0, 1):
        guest.run(f"""
            mkdir -p /mnt/node0/tree/a/{{b,c}}; touch /mnt/node0/tree/a/b/file; sleep 0.3
            ls -R /mnt/node0/tree; mv /mnt/node{node_id}/{{tree,renamed}}
            sleep 1; ls -R /mnt/node0/renamed; rm -r /mnt/node{node_id}/renamed
        """, timeout=20)
        assert not list(cluster.share_directory.glob("[tr]*"))
