"""A file counts for the nearest project quota above it, and a command changes only its own."""

import json

import godwit
import pytest

from mounts import STORAGE_MOUNT_POINT
from quota_checks import MIB

SHARE_PATH = f"{STORAGE_MOUNT_POINT}/data"


def list_quotas(cluster):
    """Maps each SHARE/PATH to its usage and limit, in MiB."""
    return {f"{quota['share']}/{quota['path']}":
            (quota["used_bytes"] // MIB, quota["limit_bytes"] // MIB)
            for quota in json.loads(cluster.run_cli("quota", "list", "--json").stdout)}


def write_file(session, path):
    with session.open("data", path, "w", disposition="create") as file:
        file.write(0, bytes(MIB))


def check_moves(cluster, session):
    session.mkdir("data", "bridge/old")
    write_file(session, "bridge/old/deck")
    cluster.run_cli("quota", "set", "data/bridge", "5M")
    with pytest.raises(godwit.Error, match="NOT_SAME_DEVICE"):
        session.rename("data", "bridge/old", "old")
    session.rename("data", "bridge/old/deck", "deck")
    assert list_quotas(cluster) == {"data/bridge": (0, 5)}
    cluster.run_cli("quota", "set", "data", "100M")
    session.rename("data", "deck", "bridge/old/deck")
    session.rename("data", "bridge", "renamed")
    session.rename("data", "renamed", "bridge")
    assert list_quotas(cluster) == {"data/": (0, 100), "data/bridge": (1, 5)}
    write_file(session, "bridge/draft")
    with session.open("data", "bridge/old/deck", share_mode="rwd"):
        session.rename("data", "bridge/draft", "bridge/old/deck", replace=True)


def check_restoration(cluster, session, guest):
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    for path in ("bridge/old/deck", "bridge/old"):
        session.delete("data", path)
    copy_path = guest.run(f"cd {SHARE_PATH}; ls -d bridge/#recycle/*/*/old").strip()
    session.rename("data", copy_path, "bridge/old")
    cluster.run_cli("share", "set", "data", "--recycle-days", 0)


def check_deletion_in_a_full_quota(cluster, session, guest):
    session.mkdir("data", "full")
    write_file(session, "full/deck")
    cluster.run_cli("quota", "set", "data/full", "512K")
    cluster.run_cli("share", "set", "data", "--recycle-days", 1)
    session.delete("data", "full/deck")
    assert len(guest.run(f"find {SHARE_PATH} -path '*#recycle/*/deck'").split()) == 1
    cluster.run_cli("share", "set", "data", "--recycle-days", 0)


def check_removal(cluster):
    cluster.run_cli("quota", "set", "data/bridge", "none")
    assert list_quotas(cluster) == {"data/": (1, 100)}


def check_interrupted_assignment(cluster, guest):
    guest.run(f"chattr +P -p $((2 ** 30 + $(stat -c %i {SHARE_PATH}/bridge))) {SHARE_PATH}/bridge")
    cluster.run_cli("quota", "set", "data/bridge", "2M")
    assert list_quotas(cluster) == {"data/": (0, 100), "data/bridge": (1, 2)}


def check_nested_share(cluster, session):
    session.mkdir("data", "tunnel")
    cluster.run_cli("share", "add", "tunnel", f"{SHARE_PATH}/tunnel")
    cluster.run_cli("quota", "set", "tunnel", "3M")
    assert list_quotas(cluster) == {"data/": (0, 100), "data/bridge": (1, 2), "tunnel/": (0, 3)}
    cluster.run_cli("share", "remove", "tunnel")
    session.delete("data", "tunnel")


@pytest.mark.parametrize("type_name", ["ext4", "xfs"])
def test_nested_quotas(start_guests, start_guest_cluster, connect, type_name):
    """The steps share one guest, which takes long to boot."""
    (guest,) = start_guests(1)
    guest.run(f"""
        modprobe -a loop quota_v2 {type_name}
        mkdir -p {STORAGE_MOUNT_POINT}
        truncate -s 320M /srv/image
        mkfs.{type_name} -q {"-O quota,project" if type_name == "ext4" else ""} /srv/image
        mount -o loop,prjquota /srv/image {STORAGE_MOUNT_POINT}
    """)
    cluster = start_guest_cluster([guest])
    session = connect(cluster)
    session.mkdir("data", "bridge")
    check_moves(cluster, session)
    check_restoration(cluster, session, guest)
    check_removal(cluster)
    check_interrupted_assignment(cluster, guest)
    check_nested_share(cluster, session)
    check_deletion_in_a_full_quota(cluster, session, guest)
