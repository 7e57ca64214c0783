import json


def query_cli(cluster, *arguments, exit_code=0):
    """Runs `godwit --json`, checks its exit code, and returns the parsed output."""
    result = cluster.run_cli("--json", *arguments, check=False)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return json.loads(result.stdout)


def select_fields(entries, *keys):
    return [tuple(entry[key] for key in keys) for entry in entries]


def make_set_arguments(*settings):
    return [word for setting in settings for word in ("--set", setting)]


def open_file(session, path, access="rw", share_mode="rw"):
    return session.open("data", path, access=access, share_mode=share_mode, disposition="open_if")


def read_log(cluster, node_id):
    return (cluster.directory / f"nodes/{node_id}/godwitd.log").read_text()


def write_script(path, body):
    path.write_text(f"#!/bin/sh\n{body}\n")
    path.chmod(0o755)
    return path
