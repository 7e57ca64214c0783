"""Checks the module order of CMakeLists.txt, and that the state machines include no I/O header."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FIRST_NONDETERMINISTIC_MODULE = "platform"
NONDETERMINISTIC_HEADER = re.compile(
    r"(thread|mutex|condition_variable|future|fstream|iostream|filesystem|ctime|unistd\.h|fcntl\.h"
    r"|sqlite3\.h|(sys|netinet|linux|boost/asio)\b.*)")
# Pairs of a module and a later one that still include each other.
CYCLIC_DEPENDENCIES = {
    ("identity", "volumes"),
    ("file_store", "volumes"),
    ("file_store", "files"),
    ("volumes", "files"),
    ("namespace", "files"),
}


def read_module_order() -> list[str]:
    declaration = (ROOT / "CMakeLists.txt").read_text().partition("set(GODWIT_MODULES")[2]
    return declaration.partition(")")[0].split()


def find_violations(modules: list[str]) -> Iterator[str]:
    unused_cycles = set(CYCLIC_DEPENDENCIES)
    for index, module in enumerate(modules):
        is_deterministic = index < modules.index(FIRST_NONDETERMINISTIC_MODULE)
        for path in sorted((ROOT / "src" / module).rglob("*.[ch]*")):
            for header in re.findall(r'^#include [<"](.+)[>"]', path.read_text(), re.MULTILINE):
                dependency = (module, header.split("/")[0])
                if dependency in CYCLIC_DEPENDENCIES:
                    unused_cycles.discard(dependency)
                elif dependency[1] in modules[index + 1:]:
                    yield f"{path}: includes {header}, which belongs to a later module"
                elif is_deterministic and NONDETERMINISTIC_HEADER.fullmatch(header):
                    yield f"{path}: includes {header}; expected an interface from src/effects"
    for dependency in sorted(unused_cycles):
        yield f"{dependency} is unused; remove it from CYCLIC_DEPENDENCIES"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(read_module_order())) or 0)
