"""Renames over hard-linked files on ceph-fuse."""

import pytest

import godwit


def test_only_a_file_without_other_links_is_replaced(start_ceph_cluster, connect):
    session = connect(start_ceph_cluster(1))

    def save_document():
        session.open("data", "draft", access="w", disposition="create").close()
        session.rename("data", "draft", "temporary")  # A link and an unlink on this storage.
        session.rename("data", "temporary", "document", replace=True)

    for _ in range(20):
        save_document()
    session.link("data", "document", "link")
    with pytest.raises(godwit.Error) as error:
        save_document()
    assert error.value.status == godwit.Status.NOT_SUPPORTED
    assert session.listdir("data") == ["document", "link", "temporary"]
    session.delete("data", "link")
    session.rename("data", "temporary", "document", replace=True)
