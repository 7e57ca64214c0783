"""Applications on the kernel's SMB client, with one mount through each of two nodes."""

import zipfile

import pytest

from mounts import mount_file_system, mount_smb

# The client's default caches absent names and attributes for a second, whatever the server does.
MOUNT_OPTIONS = ["actimeo=0"]


@pytest.fixture
def cluster(guest_network, start_cluster):
    return start_cluster(2)


@pytest.fixture
def guest(start_guests, cluster):
    [guest] = start_guests(1)
    for node_id in (0, 1):
        mount_smb(guest, cluster, node_id, f"/mnt/node{node_id}", MOUNT_OPTIONS)
    return guest


def test_git_commits_to_one_repository_through_both_nodes(guest):
    output = guest.run("""
        export GIT_{AUTHOR,COMMITTER}_{NAME=Test,EMAIL=test@example.org}
        git init -q -b main /mnt/node0/project
        for number in 1 2 3 4; do
            cd /mnt/node$((number % 2))/project
            mkdir -p "part$number"
            seq "$number" 1000 | tee "part$number/list" >>history
            git add -A
            git commit -q -m "Revision $number"
        done
        git -C /mnt/node0/project gc -q --prune=now
        git -C /mnt/node1/project fsck --strict
        git -C /mnt/node1/project status --porcelain
        git clone -q /mnt/node1/project /tmp/clone
        diff -r -x .git /tmp/clone /mnt/node0/project
        git -C /tmp/clone log --format=%s
    """)
    assert output.splitlines() == [f"Revision {number}" for number in (4, 3, 2, 1)]


def test_rsync_finds_its_copy_unchanged_through_the_other_node(guest):
    output = guest.run("""
        mkdir -p /tmp/source/{plans/old,empty}
        cd /tmp/source
        for number in $(seq 20); do seq $((number * 999)) >"plans/Größe $number.txt"; done
        head -c 3000000 /dev/urandom >plans/old/model.bin
        touch -d 2001-02-03 plans/old/model.bin plans/old
        rsync -rt . /mnt/node0/backup
        rsync -rtin --delete --modify-window=1 . /mnt/node1/backup

        rm plans/Größe\\ 1*.txt
        echo changed >>plans/old/model.bin
        rsync -rt --delete . /mnt/node1/backup
        rsync -rtinc --delete --modify-window=1 . /mnt/node0/backup
        diff -r . /mnt/node0/backup
    """)
    assert output == ""


@pytest.mark.timeout(900)
def test_libreoffice_saves_a_document_through_both_nodes(guest, cluster):
    guest.run("""
        convert() { soffice --headless --convert-to "$1" --outdir "$2" "$3"; }
        echo first >/tmp/plan.txt
        convert odt /mnt/node0 /tmp/plan.txt
        echo second >/tmp/plan.txt
        convert odt /mnt/node1 /tmp/plan.txt
        umount /mnt/node0 /mnt/node1
    """, timeout=800)
    with zipfile.ZipFile(cluster.share_directory / "plan.odt") as document:
        assert b">second<" in document.read("content.xml")
    assert [path.name for path in cluster.share_directory.glob("*")] == ["plan.odt"]


def test_attributes_holes_and_server_side_copies_reach_the_other_node(guest):
    output = guest.run("""
        cd /mnt/node0
        head -c 3M /dev/urandom >model
        cp model copy
        cmp model /mnt/node1/copy
        python3 -c "import os; os.setxattr('model', 'user.Color', b'red')"
        python3 -c "import os; print(os.getxattr('/mnt/node1/model', 'user.Color').decode())"
        fallocate --punch-hole --offset 1M --length 1M model
        cmp -i 1M -n 1M /mnt/node1/model /dev/zero
        grep -h -o 'Bytes written: [1-9][0-9]*' /proc/fs/cifs/Stats
    """)
    # The copy's data has not passed through the client.
    assert output.splitlines() == ["red", f"Bytes written: {3 << 20}"]


@pytest.mark.parametrize("signing, options", [
    ("optional", ["guest"]), ("required", ["username=guest", "password="]),
])
def test_guest_mounts_a_share_that_admits_guests(start_guests, start_cluster, signing, options):
    [guest] = start_guests(1)
    cluster = start_cluster(1, arguments=["--set", f"smb.signing={signing}"])
    cluster.run_cli("share", "set", "data", "--guests", "yes")
    (cluster.share_directory / "notice").write_text("public")
    host, port = cluster.get_node_status(0)["smb_address"].rsplit(":", 1)
    mount_file_system(guest, "cifs", f"//{host}/data", "/mnt/smb", [f"port={port}", *options])
    assert guest.run("cat /mnt/smb/notice") == "public"
