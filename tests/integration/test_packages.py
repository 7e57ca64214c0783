"""Installs each package outside the checkout, and runs a client job with it."""

import configparser
import os
import shlex
import shutil
import subprocess

import pytest

from local_cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "examples"

SAVE_DOCUMENT = """
import sys
import godwit

assert godwit.__file__.startswith(sys.prefix), godwit.__file__
with godwit.connect(sys.argv[1]) as session:
    with session.open("data", sys.argv[2], access="rw", disposition="create") as handle:
        handle.lock(0, 5, exclusive=True)
        handle.write(0, b"saved")
"""

pytestmark = pytest.mark.skipif(
    BUILD_DIRECTORY.name != "release", reason="only the release build is packaged"
)


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, f"{command} failed:\n{result.stdout}{result.stderr}"
    return result.stdout


def run_failover_example(prefix, python_path, cluster_directory):
    options = {"env": {"PATH": f"{prefix}/bin", "PYTHONPATH": python_path}, "cwd": prefix}
    try:
        run_command("godwit", "cluster", "start", "--nodes", "3", "--no-restart",
                    "--dir", cluster_directory, **options)
        output = run_command("/usr/bin/python3", EXAMPLE_DIRECTORY / "failover.py",
                             cluster_directory / "client.toml", **options)
    finally:
        run_command("godwit", "cluster", "stop", "--dir", cluster_directory, **options)
    assert "reads b'saved by A'" in output


@pytest.fixture
def prefix(tmp_path):
    """A directory with the result of `cmake --install`."""
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix")
    yield tmp_path / "prefix"
    shutil.rmtree(tmp_path / "prefix")


def test_debian_packages_run_failover(tmp_path):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    (server_package,) = tmp_path.glob("godwit_*.deb")
    (python_package,) = tmp_path.glob("python3-godwit_*.deb")
    assert "libssl" in run_command("dpkg-deb", "--field", server_package, "Depends")
    for package in server_package, python_package:
        run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    run_failover_example(prefix, prefix / "lib/python3/dist-packages", tmp_path / "cluster")


def test_installed_programs_run_failover(prefix, tmp_path):
    run_failover_example(prefix, BUILD_DIRECTORY / "python", tmp_path / "cluster")


def test_installed_manual_has_no_broken_link(prefix):
    pages = sorted((prefix / "share/doc/godwit").glob("*.md"))
    assert "operations.md" in [page.name for page in pages]
    run_command("/usr/bin/python3", REPOSITORY_DIRECTORY / "scripts/check_links.py", *pages)


def test_unit_command_accepts_example_configuration(prefix, cluster):
    unit = configparser.ConfigParser(strict=False)
    unit.read(prefix / "lib/systemd/system/godwitd.service")
    directory = prefix / "share/doc/godwit/examples"
    command = shlex.split(unit["Service"]["ExecStart"].replace("/etc/godwit", "."))
    options = {"env": {"PATH": f"{prefix}/bin"}, "cwd": directory}

    without_credentials = subprocess.run(command, **options)
    assert without_credentials.returncode == int(unit["Service"]["RestartPreventExitStatus"])

    for name in "admin.password", "ca.pem", "cluster.secret", "node.key", "node.pem":
        shutil.copy(cluster.directory / "nodes/0" / name, directory)
    assert "is valid" in run_command(*command, "--check", **options)


@pytest.mark.parametrize("compiler", ["clang++-19", "g++"])
def test_outside_project_links_client_library(compiler, prefix, cluster, test_directory, tmp_path):
    shutil.copy(EXAMPLE_DIRECTORY / "increment_counter.cc", tmp_path)
    (tmp_path / "CMakeLists.txt").write_text("""
        cmake_minimum_required(VERSION 3.25)
        project(counter CXX)
        find_package(godwit 0.1 REQUIRED)
        add_executable(counter increment_counter.cc)
        target_link_libraries(counter PRIVATE godwit::client)
    """)
    run_command("cmake", "-G", "Ninja", "-B", "build", f"-DCMAKE_CXX_COMPILER={compiler}",
                f"-DCMAKE_PREFIX_PATH={prefix}", cwd=tmp_path)
    run_command("cmake", "--build", "build", cwd=tmp_path)
    command = (tmp_path / "build/counter", cluster.config_path, f"{test_directory}/counter")
    assert [run_command(*command) for _ in range(2)] == ["1\n", "2\n"]


@pytest.mark.parametrize(
    "requirement", ["{}/python", "git+file://{}#subdirectory=python"], ids=["checkout", "git_url"]
)
def test_pip_installs_python_client(requirement, cluster, test_directory, tmp_path):
    # A copy, so that the test covers uncommitted changes and pip writes nothing to the checkout.
    checkout = tmp_path / "checkout"
    for name in "proto", "python":
        shutil.copytree(REPOSITORY_DIRECTORY / name, checkout / name,
                        ignore=shutil.ignore_patterns("build"))
    options = {"env": {"PATH": os.defpath, "HOME": tmp_path}, "cwd": tmp_path}
    git = ("git", "-C", checkout, "-c", "user.name=test", "-c", "user.email=test@example.org")
    for arguments in ["init"], ["add", "."], ["commit", "--message=Test"]:
        run_command(*git, *arguments, **options)

    run_command("python3", "-m", "venv", "--system-site-packages", "--without-pip", "venv",
                **options)
    python = tmp_path / "venv/bin/python"
    run_command(python, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                requirement.format(checkout), **options)
    shutil.rmtree(checkout)
    path = f"{test_directory}/document"
    run_command(python, "-c", SAVE_DOCUMENT, cluster.config_path, path, **options)
    assert (cluster.share_directory / path).read_bytes() == b"saved"
