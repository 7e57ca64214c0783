"""Compares smbtorture's results with smbtorture.tsv, and that file with docs/internals/smb.md."""

import csv
import re
from pathlib import Path

import pytest

from local_cluster import REPOSITORY_DIRECTORY
from smb.samba_programs import run_samba_program

with Path(__file__).with_name("smbtorture.tsv").open() as table:
    ROWS = list(csv.DictReader(table, delimiter="\t"))


@pytest.mark.parametrize("suite", sorted({row["suite"] for row in ROWS}))
def test_suite_has_the_expected_results(fresh_cluster, tmp_path, suite):
    arguments = [f"--basedir={tmp_path}", "--option=clustering=yes", suite]
    output = run_samba_program("smbtorture", fresh_cluster, *arguments).stdout
    matches = re.findall(r"^(success|failure|error|skip): (.+?)(?: \[)?$", output, re.MULTILINE)
    expected = {row["test"]: row["result"] for row in ROWS if row["suite"] == suite}
    assert {name: result for result, name in matches} == expected, output
    # An expected failure must not hide an earlier one of the same test.
    pattern = r"^(?:failure|skip): (.+) \[\n\W*source4/torture/smb2/(\w+\.c:\d+)"
    assert dict(re.findall(pattern, output, re.MULTILINE)) == {
        row["test"]: row["assertion"] for row in ROWS if row["suite"] == suite and row["assertion"]}


def test_each_failure_is_documented():
    manual = (REPOSITORY_DIRECTORY / "docs/internals/smb.md").read_text()
    failures = [f"{row['suite']}.{row['test']}" for row in ROWS if row["result"] != "success"]
    assert [name for name in failures if f"`{name}`" not in manual] == []
