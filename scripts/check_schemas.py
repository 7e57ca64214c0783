#!/usr/bin/python3
"""Rejects a change of the Protocol Buffers schemas that an earlier release could misread.

Usage: scripts/check_schemas.py [--print PROTO_DIRECTORY [NAME...]]

Each file in proto/releases lists the fields and enum values of one release. Each must keep its
name and type, or its number must be reserved. --print writes such a list.
"""

import dataclasses
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2

PROTO_DIRECTORY = Path(__file__).resolve().parents[1] / "proto"
Field = descriptor_pb2.FieldDescriptorProto


@dataclasses.dataclass
class Definition:
    """A message or an enum."""

    members: dict[int, str]  # By number.
    reserved_numbers: list[range]


def describe_field(message: Any, field: Any) -> str:
    words = [field.name, field.type_name.lstrip(".") or Field.Type.Name(field.type)]
    if field.label == Field.LABEL_REPEATED:
        words.append("repeated")
    elif field.proto3_optional:
        words.append("optional")
    elif field.HasField("oneof_index"):
        words.append(f"oneof={message.oneof_decl[field.oneof_index].name}")
    return " ".join(words)


def list_definitions(
    scope: str, messages: Iterable[Any], enums: Iterable[Any]
) -> Iterator[tuple[str, Definition]]:
    for enum in enums:
        yield f"{scope}.{enum.name}", Definition(
            {value.number: value.name for value in enum.value},
            [range(reserved.start, reserved.end + 1) for reserved in enum.reserved_range],
        )
    for message in messages:
        name = f"{scope}.{message.name}"
        yield name, Definition(
            {field.number: describe_field(message, field) for field in message.field},
            [range(reserved.start, reserved.end) for reserved in message.reserved_range],
        )
        yield from list_definitions(name, message.nested_type, message.enum_type)


def read_schemas(directory: Path, names: Iterable[str] = ()) -> dict[str, Definition]:
    paths = [directory / f"godwit/proto/{name}.proto" for name in names]
    command = ["protoc", f"-I{directory}", "--descriptor_set_out=/dev/stdout"]
    command += map(str, paths or sorted(directory.rglob("*.proto")))
    files = descriptor_pb2.FileDescriptorSet.FromString(subprocess.check_output(command)).file
    return {
        name: definition
        for file in files
        for name, definition in list_definitions(file.package, file.message_type, file.enum_type)
    }


def format_schemas(schemas: dict[str, Definition]) -> str:
    return "".join(
        f"{name} {number} {member}\n"
        for name, definition in sorted(schemas.items())
        for number, member in sorted(definition.members.items())
    )


def find_incompatibilities(release: str, schemas: dict[str, Definition]) -> Iterator[str]:
    members = [line.split(" ", 2) for line in release.splitlines()]
    # Such a type can be deleted, because the fields that had it are checked.
    field_types = {word for _, _, member in members for word in member.split()[1:]}
    for name, number, expected in members:
        definition = schemas.get(name)
        if definition is None:
            if name not in field_types:
                yield f"{name} no longer exists"
        elif (actual := definition.members.get(int(number))) is None:
            if not any(int(number) in numbers for numbers in definition.reserved_numbers):
                yield f"{name} lacks number={number} ({expected}); expected it to be reserved"
        elif actual != expected:
            yield f"{name} has number={number} as ({actual}); expected ({expected})"


def main() -> int:
    if sys.argv[1:2] == ["--print"]:
        print(format_schemas(read_schemas(Path(sys.argv[2]), sys.argv[3:])), end="")
        return 0
    schemas = read_schemas(PROTO_DIRECTORY)
    problems = {
        f"release {path.stem}: {problem}": None
        for path in sorted(PROTO_DIRECTORY.glob("releases/*.txt"))
        for problem in find_incompatibilities(path.read_text(), schemas)
    }
    for problem in problems:
        print(problem, file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
