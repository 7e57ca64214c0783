"""scripts/check_schemas.py, which scripts/lint runs on the real schemas."""

import runpy
from pathlib import Path

import pytest

SCRIPT = runpy.run_path(str(Path(__file__).parents[2] / "scripts/check_schemas.py"))
RELEASED = """
    message Part { uint32 size = 1; }
    enum Kind { NONE = 0; FILE = 1; }
    message Root { uint64 id = 1; Part part = 2; Kind kind = 3; }
"""


def read_schema(directory, text):
    (directory / "test.proto").write_text(f'syntax = "proto3"; package test; {text}')
    return SCRIPT["read_schemas"](directory)


@pytest.mark.parametrize(
    "old, new, expected",
    [
        ("kind = 3;", "kind = 3; bool is_new = 4;", None),
        ("uint64 id = 1;", "reserved 1;", None),
        ("FILE = 1;", "reserved 1;", None),
        ("uint64 id = 1;", "", "lacks number=1"),
        ("uint64 id = 1;", "uint64 id = 4;", "lacks number=1"),
        ("uint64 id", "fixed64 id", "has number=1 as"),
        ("uint64 id", "uint64 count", "has number=1 as"),
        ("uint64 id", "repeated uint64 id", "has number=1 as"),
        ("uint64 id = 1;", "oneof body { uint64 id = 1; }", "has number=1 as"),
        ("FILE = 1", "FILE = 2", "lacks number=1"),
        ("Part", "Piece", "has number=2 as"),
        ("Root", "Top", "test.Root no longer exists"),
    ],
)
def test_only_incompatible_changes_are_reported(tmp_path, old, new, expected):
    release = SCRIPT["format_schemas"](read_schema(tmp_path, RELEASED))
    changed = read_schema(tmp_path, RELEASED.replace(old, new))
    problems = list(SCRIPT["find_incompatibilities"](release, changed))
    assert expected in problems[0] if expected else problems == []
