"""Applications' save sequences, with the saving node killed after each of their requests."""

import itertools

import pytest

import godwit
from local_cluster import LOCK_RELEASE_TIMEOUT, wait_until

OLD_CONTENT = b"old version " * 1000
NEW_CONTENT = b"new version " * 2000


# Each sequence is a generator that yields between its requests.


def write_temporary_file(session, directory):
    handle = session.open(
        "data", f"{directory}/temporary", access="rw", share_mode="", disposition="create"
    )
    yield
    handle.write(0, NEW_CONTENT[:5000])
    yield
    handle.write(5000, NEW_CONTENT[5000:])
    yield
    handle.close()
    yield


def rename_exclusively(session, path, new_path):
    handle = session.open("data", path, access="rwd", share_mode="")
    yield
    handle.rename(new_path)
    yield
    handle.close()
    yield


def save_like_word(session, directory, document):
    parent = session.open("data", directory, access="", share_mode="")
    yield from write_temporary_file(session, directory)
    document.close()
    yield
    yield from rename_exclusively(session, f"{directory}/document", f"{directory}/backup")
    yield from rename_exclusively(session, f"{directory}/temporary", f"{directory}/document")
    session.delete("data", f"{directory}/backup")
    parent.close()


def save_like_excel(session, directory, document):
    yield from write_temporary_file(session, directory)
    document.close()
    yield
    session.delete("data", f"{directory}/document")
    yield
    session.rename("data", f"{directory}/temporary", f"{directory}/document")


def save_like_autocad(session, directory, document):
    session.open("data", f"{directory}/backup", access="w", disposition="create").close()
    yield from write_temporary_file(session, directory)
    session.delete("data", f"{directory}/backup")
    yield
    document.close()
    yield
    session.rename("data", f"{directory}/document", f"{directory}/backup")
    yield
    session.rename("data", f"{directory}/temporary", f"{directory}/document")


def open_exclusively(session, path, **options):
    """Waits until the handles of the killed node are released."""

    def try_open():
        try:
            return session.open("data", path, access="rwd", share_mode="", **options)
        except godwit.SharingViolation:
            return None

    return wait_until(try_open, timeout=LOCK_RELEASE_TIMEOUT)


def read_directory(session, directory):
    contents = {}
    for name in session.listdir("data", directory):
        with open_exclusively(session, f"{directory}/{name}") as handle:
            contents[name] = handle.read(0, 2 * len(NEW_CONTENT))
    return contents


@pytest.mark.parametrize("save", [save_like_word, save_like_excel, save_like_autocad])
def test_node_failure_at_each_step_leaves_a_complete_version(start_cluster, connect, save):
    # Each step kills another node, because a node that fails repeatedly is readmitted slowly.
    cluster = start_cluster(13)
    survivor = connect(cluster, 0)
    for step_count in itertools.count(1):
        directory = f"step{step_count}"
        survivor.mkdir("data", directory)
        with open_exclusively(survivor, f"{directory}/document", disposition="create") as handle:
            handle.write(0, OLD_CONTENT)

        editor = connect(cluster, step_count)
        document = editor.open("data", f"{directory}/document", access="rw", share_mode="r")
        owner_file = editor.open(
            "data", f"{directory}/~$owner", access="w", share_mode="r", disposition="create"
        )
        owner_file.write(0, b"editor")
        with pytest.raises(godwit.SharingViolation):
            survivor.open("data", f"{directory}/document", access="rw", share_mode="r")
        with survivor.open("data", f"{directory}/~$owner", access="r", share_mode="rw") as handle:
            assert handle.read(0, 100) == b"editor"

        steps = save(editor, directory, document)
        is_complete = len(list(itertools.islice(steps, step_count))) < step_count
        cluster.kill_node(step_count)

        open_exclusively(survivor, f"{directory}/~$owner", disposition="overwrite").close()
        contents = read_directory(survivor, directory)
        if is_complete:
            assert contents["document"] == NEW_CONTENT
            return
        if "document" in contents:
            assert contents["document"] in (OLD_CONTENT, NEW_CONTENT), f"{step_count=}"
        else:
            assert contents["temporary"] == NEW_CONTENT, f"{step_count=}"
