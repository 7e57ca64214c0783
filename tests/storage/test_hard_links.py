"""Renames over hard-linked files on ceph-fuse."""

from concurrent.futures import ThreadPoolExecutor


def save_document(session, content):
    with session.open("data", "draft", access="w", disposition="create") as draft:
        draft.write(0, content)
    session.rename("data", "draft", "temporary")  # A link and an unlink on this storage.
    session.rename("data", "temporary", "document", replace=True)


def read_file(session, path):
    with session.open("data", path, share_mode="rwd") as file:
        return file.read(0, 100)


def test_a_replacement_keeps_the_other_links(start_ceph_cluster, connect):
    cluster = start_ceph_cluster(2)
    saver, reader = connect(cluster, 0), connect(cluster, 1)
    saver.mkdir("data", "links")
    save_document(saver, b"0")

    def save_documents():
        for index in range(20):
            saver.link("data", "document", f"links/{index}")
            save_document(saver, b"%d" % (index + 1))
            assert read_file(saver, f"links/{index}") == b"%d" % index

    with ThreadPoolExecutor(1) as executor:
        saves = executor.submit(save_documents)
        while not saves.done():
            assert reader.stat("data", "document").size > 0
            assert "document" in reader.listdir("data")
        saves.result()
    assert read_file(reader, "document") == b"20"
    assert [reader.stat("data", f"links/{index}").link_count for index in range(20)] == [1] * 20
