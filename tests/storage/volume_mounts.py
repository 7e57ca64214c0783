"""Helpers of the tests that give shares volumes of their own. They need root."""

import json
import subprocess

import godwit


def mount_tmpfs(exit_stack, path):
    """Returns `path`. All new volumes assign the same inode numbers."""
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", path], check=False)
    return path


def bind_directory(exit_stack, source, path):
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "--bind", source, path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", path], check=False)


def get_outcome(function, *arguments, **options):
    """Returns the name of the status that the call ends with."""
    try:
        function(*arguments, **options)
    except godwit.Error as error:
        return error.status.name
    return "SUCCESS"


def get_file_system_ids(cluster):
    shares = json.loads(cluster.run_cli("share", "list", "--json").stdout)
    return {share["name"]: share["file_system_id"] for share in shares}


def get_storage_problems(cluster):
    report = json.loads(cluster.run_cli("doctor", "--json", check=False).stdout)
    return [problem for problem in report["problems"] if problem["check"] == "storage"]
