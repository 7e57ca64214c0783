"""Real programs save through the kernel's SMB client, and neither publish nor lock a file."""

import tomllib

import godwit
import pytest

PASSWORD = "user password"
USERS = ["hanna", "erik", "lena"]
# Each gives the file $1 the content "new".
SAVES = {
    "vim_backup": "vim -Nes -i NONE -c 'set backup backupcopy=no' -c %s/old/new/ -c wq! $1",
    "vim": "vim -Nes -i NONE -c 'set backupcopy=no' -c %s/old/new/ -c wq! $1",
    "sed": "sed -i s/.*/new/ $1",
    "rsync": "rsync -I /tmp/new $1",
    "rsync_backup": "rsync -I --backup /tmp/new $1",
    "rclone": "rclone copyto -q --config '' -I /tmp/new $1",
    "install": "install /tmp/new $1",
    "staging": "(umask 077; cat /tmp/new >staging.tmp); rm $1; mv staging.tmp $1",
    "git": "git checkout -q HEAD -- $1",
}


@pytest.fixture
def cluster(guest_network, start_cluster):
    """The share admits `staff`, which has all three users. `hr` lacks lena."""
    cluster = start_cluster(2)
    for user in USERS:
        cluster.run_cli("user", "add", user, input=PASSWORD)
        cluster.run_cli("share", "access", "data", user, "write")
    for group, members in [("staff", USERS), ("hr", USERS[:2])]:
        cluster.run_cli("group", "add", group)
        cluster.run_cli("group", "add-member", group, *members)
    cluster.run_cli("acl", "set", "data", "allow:admin:full", "allow:staff:modify")
    return cluster


@pytest.fixture
def guest(start_guests, cluster):
    [guest] = start_guests(1)
    host = tomllib.loads(cluster.config_path.read_text())["nodes"][0]["address"].partition(":")[0]
    port = tomllib.loads((cluster.directory / "nodes/0/godwitd.toml").read_text())["smb"]["port"]
    guest.run(f"export PASSWD='{PASSWORD}'; mkdir -p /mnt/smb; "
              f"mount -t cifs -o port={port},username=hanna //{host}/data /mnt/smb")
    return guest


@pytest.fixture
def list_writers(cluster, connect):
    sessions = {user: connect(cluster, 1, user=user, password=PASSWORD) for user in USERS}

    def can_write(user, path):
        try:
            sessions[user].open("data", path, "rw", "rwd").close()
        except godwit.AccessDenied:
            return False
        return True

    return lambda path: [user for user in USERS if can_write(user, path)]


def make_private(cluster, path):
    cluster.run_cli("acl", "set", f"data/{path}", "allow:admin:full", "allow:hr:modify")


def test_programs_keep_the_users_of_private_and_shared_documents(guest, cluster, list_writers):
    paths = [f"{name}.{kind}" for name in SAVES for kind in ("private", "shared")]
    guest.run(f"""
        export GIT_{{AUTHOR,COMMITTER}}_{{NAME=Test,EMAIL=test@example.org}}
        cd /mnt/smb
        echo new | tee /tmp/new {' '.join(paths)}
        git init -q -b main && git add git.* && git commit -q -m First
    """)
    for path in paths[::2]:
        make_private(cluster, path)
    for path in paths:
        guest.run(f"""
            cd /mnt/smb && set -- {path}
            for _ in 1 2; do
                echo old >$1 && sync $1  # A later writeback would change the time that vim checks.
                {SAVES[path.partition('.')[0]]}
                cmp /tmp/new $1
            done
        """)
    assert {path: list_writers(path) for path in paths} == {
        path: USERS[:2] if path.endswith("private") else USERS for path in paths}
    assert list_writers(".git/index") == list_writers(".git/refs/heads/main") == USERS


@pytest.mark.timeout(900)
def test_libreoffice_keeps_the_users_of_private_and_shared_documents(guest, cluster, list_writers):
    guest.run("cd /mnt/smb; echo old | tee {private,shared}.odt /tmp/{private,shared}.txt")
    make_private(cluster, "private.odt")
    guest.run("soffice --headless --convert-to odt --outdir /mnt/smb /tmp/{private,shared}.txt\n"
              "umount /mnt/smb", timeout=800)
    assert (cluster.share_directory / "private.odt").read_bytes().startswith(b"PK")
    assert [list_writers(path) for path in ("private.odt", "shared.odt")] == [USERS[:2], USERS]
