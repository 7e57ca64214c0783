"""`who` on a tree, and the users who may run it without being administrators."""

import socket

from administration.helpers import open_file, query_cli
from local_cluster import run_program


def test_who_covers_a_tree_through_every_share(start_cluster, connect):
    cluster = start_cluster(2)
    first, second = connect(cluster, 0), connect(cluster, 1)
    for name in ("cad", "cad/parts", "cad2"):
        first.mkdir("data", name)
    cluster.run_cli("share", "add", "parts", cluster.share_directory / "cad/parts", "--write=admin")
    handles = [open_file(first, "cad/frame"), open_file(first, "cad2/other"),
               second.open("parts", "bolt", access="rw", disposition="create")]

    def list_paths(path):
        return sorted(handle["path"] for handle in query_cli(cluster, "who", path)["handles"])

    assert list_paths("data/CAD") == ["data/cad/frame", "parts/bolt"]
    assert list_paths("parts") == ["parts/bolt"]
    assert len(list_paths("data")) == len(handles)
    (handle,) = query_cli(cluster, "who", "data/cad/frame")["handles"]
    assert handle["client_name"] == socket.getnameinfo(("127.0.0.1", 0), socket.NI_NAMEREQD)[0]
    assert f"  {handle['client_name']}\n" in cluster.run_cli("who", "data").stdout


def test_help_desk_may_find_and_close_a_handle_and_nothing_else(start_cluster, connect):
    cluster = start_cluster(2)
    cluster.run_cli("user", "import", "-", input="name,password,groups\nhelen,secret,support")
    config_path = cluster.directory / "helen.toml"
    lines = [line for line in cluster.config_path.read_text().splitlines()
             if not line.startswith(("user =", "password ="))]
    config_path.write_text("\n".join(['user = "helen"', 'password = "secret"', *lines]))
    document = open_file(connect(cluster, 1), "document", share_mode="")

    def get_exit_code(*arguments):
        return run_program("godwit", "--config", config_path, *arguments, check=False).returncode

    assert get_exit_code("who", "data") == 5
    cluster.run_cli("config", "set", "help_desk_group", "SUPPORT")
    assert [get_exit_code(*command) for command in (["who", "data"], ["status"])] == [0, 0]
    for command in (["doctor"], ["user", "promote", "helen"], ["node", "drain", 1],
                    ["config", "set", "log_level", "debug"], ["get", "data/document", "-"]):
        assert get_exit_code(*command) == 5, command
    (handle,) = query_cli(cluster, "who", "data/document")["handles"]
    assert get_exit_code("handle", "close", handle["handle"]) == 0
    assert query_cli(cluster, "who", "data")["handles"] == [], document

    cluster.run_cli("group", "remove-member", "support", "helen")
    assert get_exit_code("who", "data") == 5
    cluster.run_cli("config", "set", "help_desk_group", "Everyone")
    assert get_exit_code("who", "data") == 5
