"""Helpers of the tests of renames, deletions and paths."""

import godwit


def write_file(session, path, data, share="data"):
    with session.open(share, path, "w", "", "overwrite_if") as handle:
        handle.write(0, data)


def read_file(session, path, share="data"):
    with session.open(share, path, "r", "rwd") as handle:
        return handle.read(0, 1024)


def get_status(function, *arguments, **options):
    """Returns the name of the status with which the call ends."""
    try:
        function(*arguments, **options)
    except godwit.Error as error:
        return error.status.name
    return "SUCCESS"


def list_intents(cluster):
    return list((cluster.directory / "storage/cluster").glob("intents/*"))
