"""smbtorture has its usual results while its address keeps moving."""

import os
import re

import pytest

from local_cluster import run_cluster
from namespace_cluster import NamespaceCluster
from smb.samba_programs import run_samba_program
from smb.test_connection_moves import SUBNETS, MovingAddress
from smb.test_smbtorture import ROWS

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="TCP_REPAIR needs CAP_NET_ADMIN")

SUITES = os.environ.get("SMBTORTURE_SUITES", "smb2.compound smb2.lock").split()


@pytest.mark.parametrize("backend", ["loopback", "interface"])
@pytest.mark.parametrize("suite", SUITES)
def test_suite_has_the_expected_results(
        start_memory_cluster, memory_directory, exit_stack, tmp_path, suite, backend):
    cluster = start_memory_cluster() if backend == "loopback" else exit_stack.enter_context(
        run_cluster(memory_directory, NamespaceCluster, SUBNETS["ipv4"]))
    moving = MovingAddress(cluster)
    arguments = [f"--basedir={tmp_path}", "--option=clustering=yes", suite]
    with moving.keep_moving() as moves:
        output = run_samba_program("smbtorture", cluster, *arguments, address=moving.address).stdout
    matches = re.findall(r"^(success|failure|error|skip): (.+?)(?: \[)?$", output, re.MULTILINE)
    expected = {row["test"]: row["result"] for row in ROWS if row["suite"] == suite}
    assert {name: result for result, name in matches} == expected, output
    assert moves
