"""Fixtures that boot guests. A test runs on the host, and sends scripts to them."""

import itertools
import os
import platform

import pytest

import guest as guest_module
from ceph_storage import CephStorage
from guest import HOST_ADDRESS, KERNEL_DIRECTORY, Guest, enter_guest_network, prepare_guest_files
from guest_cluster import GuestCluster


@pytest.fixture(scope="session")
def guest_files():
    if os.geteuid() != 0 or not os.access("/dev/net/tun", os.W_OK):
        pytest.skip("the guests' network needs root and /dev/net/tun")
    if platform.machine() != "x86_64":
        pytest.skip("the guests run this host's programs, and need an x86_64 host")
    prepare_guest_files()


@pytest.fixture(scope="session")
def linux_6_12_directory(guest_files):
    """Its scope makes the download precede `guest_network`, which has no route to the mirror."""
    directory = KERNEL_DIRECTORY.with_name("kernel-6.12")
    prepare_guest_files(directory, "linux-image-6.12-amd64")
    return directory


@pytest.fixture
def linux_6_12(linux_6_12_directory, monkeypatch):
    monkeypatch.setattr(guest_module, "KERNEL_DIRECTORY", linux_6_12_directory)


@pytest.fixture(autouse=True)
def guest_network(guest_files, exit_stack):
    """Everything that a test starts is in the guests' network, but no fixture of a wider scope."""
    exit_stack.enter_context(enter_guest_network())


@pytest.fixture
def start_guests(guest_network, tmp_path_factory, exit_stack):
    """A function (count) that returns new, booted guests. They share pytest's directories."""
    indexes = itertools.count()

    def stop_guest(guest):
        guest.power_off()
        print(f"--- {guest.console_path}", guest.console_path.read_text(errors="replace"), sep="\n")

    def start(count):
        guests = [Guest(index, tmp_path_factory.mktemp("guest"), tmp_path_factory.getbasetemp())
                  for index in itertools.islice(indexes, count)]
        for guest in guests:
            guest.power_on()
            exit_stack.callback(stop_guest, guest)
        for guest in guests:
            guest.wait_until_ready()
        return guests

    return start


@pytest.fixture
def ceph(guest_network, tmp_path_factory, exit_stack):
    """A CephStorage for this test alone. Its servers run on the host."""
    return exit_stack.enter_context(CephStorage(tmp_path_factory.mktemp("ceph"), HOST_ADDRESS))


@pytest.fixture
def start_guest_cluster(run_new_cluster):
    """A function (guests, settings=()) that starts a GuestCluster."""
    return lambda guests, settings=(): run_new_cluster(GuestCluster, guests, settings)
