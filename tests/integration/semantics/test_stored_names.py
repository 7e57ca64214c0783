"""Entries that only direct access to the storage can create."""

import os
import socket

import pytest

import godwit


def delete_listed_names(session, directory):
    for name in session.listdir("data", directory):
        session.rename("data", f"{directory}/{name}", f"{directory}/moved")
        session.delete("data", f"{directory}/moved")
    session.delete("data", directory)


def test_files_with_inexpressible_names_are_read_and_deleted(cluster, shared_session,
                                                             test_directory):
    stored_names = [b"door 11:05?.jpg", b"a\\b", b"tab\t", b"pl\xe4n", b"\xff" * 255]
    for name in stored_names:
        (cluster.share_directory / test_directory / os.fsdecode(name)).write_bytes(name)
    contents = []
    for name in shared_session.listdir("data", test_directory):
        with shared_session.open("data", f"{test_directory}/{name}") as file:
            contents.append(file.read(0, 1000))
    assert sorted(contents) == sorted(stored_names)
    delete_listed_names(shared_session, test_directory)


def test_links_and_special_files_are_deleted_but_not_read(cluster, shared_session, test_directory,
                                                          tmp_path, monkeypatch):
    (tmp_path / "outside").write_text("secret")
    monkeypatch.chdir(cluster.share_directory / test_directory)
    os.symlink(tmp_path / "outside", "link")
    os.symlink("loop", "loop")
    os.mkfifo("fifo")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
    names = shared_session.listdir("data", test_directory)
    assert names == ["fifo", "link", "loop", "socket"]
    for name in names:
        with pytest.raises(godwit.AccessDenied):
            shared_session.open("data", f"{test_directory}/{name}")
    delete_listed_names(shared_session, test_directory)
    assert (tmp_path / "outside").read_text() == "secret"


def test_move_keeps_a_stored_name_whose_escaped_form_is_too_long(cluster, shared_session,
                                                                 test_directory):
    directory, stored_name = cluster.share_directory / test_directory, os.fsdecode(b"\xe4" * 100)
    (directory / stored_name).touch()
    [name] = shared_session.listdir("data", test_directory)
    shared_session.mkdir("data", f"{test_directory}/archive")
    shared_session.rename("data", f"{test_directory}/{name}", f"{test_directory}/archive/{name}")
    assert os.listdir(directory / "archive") == [stored_name]


def test_escaped_names_that_differ_in_case_select_their_own_entries(cluster, shared_session,
                                                                    test_directory):
    directory = cluster.share_directory / test_directory
    for name in ("Notes 10:30", "notes 10:30"):
        (directory / name).mkdir()
        for file_name in ("A?", "a?"):
            (directory / name / file_name).write_text(name[0] + file_name[0])
    for name in shared_session.listdir("data", test_directory):
        for file_name in shared_session.listdir("data", f"{test_directory}/{name}"):
            with shared_session.open("data", f"{test_directory}/{name}/{file_name}") as file:
                assert file.read(0, 9).decode() == name[0] + file_name[0]
    shared_session.delete("data", f"{test_directory}/notes 10\uf02230/a\uf025")
    assert os.listdir(directory / "notes 10:30") == ["A?"]
