"""Upgrade step from 0.2.0: keeps the right to traverse directories from applying to their files.

On a file it is the right to execute, with which an SMB client can read. This takes it from the
entries that lack the right to read, and that files have inherited or would inherit. It changes no
other right. Run it as root on a node's host, with an administrator's client.toml.
"""

import argparse
import dataclasses
import os
import sys
from collections.abc import Iterator
from pathlib import Path

import godwit
from godwit import AclEntry, Inheritance, Rights


def restrict_entry(entry: AclEntry, is_directory: bool) -> list[AclEntry]:
    is_affected = entry.inheritance & (Inheritance.FILES if is_directory else Inheritance.INHERITED)
    rights = entry.rights & (Rights.EXECUTE | Rights.READ_DATA)
    if entry.is_denying or not is_affected or rights != Rights.EXECUTE:
        return [entry]
    restricted = dataclasses.replace(entry, rights=Rights(entry.rights ^ Rights.EXECUTE))
    if not is_directory:
        return [restricted]
    inheritance = Inheritance(entry.inheritance ^ Inheritance.FILES)
    return [dataclasses.replace(entry, inheritance=inheritance), restricted]


def list_paths(directory: Path) -> Iterator[Path]:
    """Omits symbolic links and the daemon's own names."""
    yield directory
    for entry in os.scandir(directory):
        if entry.is_dir(follow_symlinks=False) and not entry.name.startswith(".godwit:"):
            yield from list_paths(Path(entry))
        elif entry.is_file(follow_symlinks=False):
            yield Path(entry)


def restrict_file(session: godwit.Session, share: str, path: str, is_directory: bool) -> None:
    entries = session.get_acl(share, path).entries
    restricted = [each for entry in entries for each in restrict_entry(entry, is_directory)]
    if restricted != entries:
        session.set_acl(share, path, restricted)
        print(f"Changed {path!r}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", help="the client.toml")
    parser.add_argument("share")
    parser.add_argument("directory", type=Path, help="the share's directory on this host")
    arguments = parser.parse_args()
    failure_count = 0
    with godwit.connect(arguments.config_path) as session:
        for path in list_paths(arguments.directory):
            relative_path = str(path.relative_to(arguments.directory))
            try:
                restrict_file(session, arguments.share, relative_path, path.is_dir())
            except (godwit.Error, UnicodeError) as error:
                print(f"Cannot check {relative_path!r}: {error}", file=sys.stderr)
                failure_count += 1
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
