"""A client repeats a creation whose node has died before it stored the permissions."""

from concurrent.futures import ThreadPoolExecutor

import godwit
import pytest

from name_helpers import get_status


@pytest.mark.parametrize("operation", ["create", "mkdir"])
def test_repeated_creation_inherits_permissions(start_slow_cluster, connect, operation):
    def create_entry(session, path):
        session.open("data", path, "w", "rwd", "open_if", directory=operation == "mkdir").close()

    try:
        cluster, storage = start_slow_cluster(2)
        creator, survivor = connect(cluster, 0, retry=False), connect(cluster, 1)
        creator.mkdir("data", "project")
        creator.set_acl("data", "project", [godwit.AclEntry("Everyone", godwit.Rights.FULL)])
        rule = storage.add_rule(operation, path="data/project/new", block=True, after_effect=True)
        with ThreadPoolExecutor() as executor, rule:
            executor.submit(get_status, create_entry, creator, "project/new")
            rule.wait_until_blocked()
            cluster.kill_node(0)
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
    for path in ("project/new", "project/other"):
        assert get_status(create_entry, survivor, path) == "SUCCESS"
    assert survivor.get_acl("data", "project/new") == survivor.get_acl("data", "project/other")
