"""The simulator detects these defects of tests/fault/daemon/defects.cmake."""

import os

import pytest

from local_cluster import BUILD_DIRECTORY, run_program


@pytest.mark.skipif(BUILD_DIRECTORY.name != "release", reason="a sanitizer exceeds the timeout")
@pytest.mark.parametrize("defect, violation", [
    ("unbroken-write-lease", "an open broke no write lease"),
    ("unbroken-read-lease", "a change broke no read lease"),
    ("unbroken-directory-lease", "a change broke no directory lease"),
    ("unreported-write", "a change broke no directory lease"),
    ("outdated-backup", "a handle has other locks than its client"),
    ("unordered-writes", "a write landed after a later one"),
    ("unordered-locked-writes", "a write landed after a later one"),
    ("unverified-data", "a part has outdated data"),
    ("ignored-direct-write", "a part has outdated data"),
    ("endless-stable-period", "a part has outdated data"),
    ("unchecked-descriptor", "a part has outdated data"),
    ("ignored-sync-error", "read is stale"),
    ("unreplayed-deletion", "deleted file"),
])
def test_defect_is_detected(defect, violation):
    environment = {**os.environ, "GODWIT_DEFECT": defect}
    for first_seed in range(1, 2000, 50):
        result = run_program("godwit-sim-defective", "--first-seed", first_seed, "--seeds", 50,
                             "--jobs", 4, check=False, env=environment)
        if violation in result.stderr:
            return
    pytest.fail(f"no seed below 2000 reports {violation!r}")


def test_run_continues_after_a_seed_that_ends_its_worker():
    result = run_program("godwit-sim", "--seeds", 5, "--jobs", 2, "--cpu-timeout", 0.001,
                         check=False)
    assert result.returncode == 1 and "seed_count=5 failed_seed_count=5 " in result.stdout
    assert all(f"seed {seed}: timed out" in result.stderr for seed in range(1, 6))
