"""The upgrade step for `traverse` entries that release 0.2.0 passed on to files."""

import subprocess
import sys
from pathlib import Path

from godwit import AclEntry, Inheritance, Rights
from local_cluster import BUILD_DIRECTORY

SCRIPT_PATH = Path(__file__).parents[3] / "examples/restrict_traversal.py"


def test_script_takes_only_the_right_to_execute(root_site):
    site = root_site

    def list_executors(path):
        entries = site.administrator.get_acl(site.share, path).entries
        return {entry.principal for entry in entries if entry.rights & Rights.EXECUTE}

    site.administrator.mkdir(site.share, "team")
    # With other than the default flags, the entry is stored as release 0.2.0 stored it.
    flags = Inheritance.FILES | Inheritance.DIRECTORIES | Inheritance.INHERITED
    site.administrator.set_acl(site.share, "team", [
        AclEntry("hanna", Rights.FULL), AclEntry("Everyone", Rights.EXECUTE, inheritance=flags)])
    site.sessions["hanna"].mkdir(site.share, "team/plans")
    for path in ("team/plans/old", "team/private"):
        site.create_file("hanna", path)
    private_entries = [AclEntry("lena", Rights.FULL, inheritance=Inheritance.NONE)]
    site.sessions["hanna"].set_acl(site.share, "team/private", private_entries)
    assert list_executors("team/plans/old") == {"hanna", "Everyone"}

    subprocess.run([sys.executable, SCRIPT_PATH, site.cluster.config_path, site.share,
                    site.directory], env={"PYTHONPATH": BUILD_DIRECTORY / "python"}, check=True)
    site.create_file("hanna", "team/plans/new")
    assert list_executors("team/plans/old") == list_executors("team/plans/new") == {"hanna"}
    assert list_executors("team") == list_executors("team/plans") == {"hanna", "Everyone"}
    assert site.administrator.get_acl(site.share, "team/private").entries == private_entries
