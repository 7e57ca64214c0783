"""Virtual machines that run Debian's kernel, on an Ethernet bridge in a new network namespace."""

import contextlib
import ctypes
import itertools
import signal
import subprocess
import uuid
from pathlib import Path

from local_cluster import REPOSITORY_DIRECTORY, wait_until
from namespace_cluster import run_ip, set_namespace

KERNEL_DIRECTORY = REPOSITORY_DIRECTORY / "build/kernel"
SUBNET = "10.0.0"
HOST_ADDRESS = f"{SUBNET}.1"
FIRST_HOST_NUMBER = 10
FIRST_MONITOR_PORT = 7000
CLONE_NEWNET = 0x40000000
# Emulation is slow on a busy host.
BOOT_TIMEOUT = 180
COMMAND_TIMEOUT = 120


def prepare_guest_files(directory=KERNEL_DIRECTORY, package="linux-image-amd64"):
    subprocess.run([Path(__file__).with_name("prepare-guest"), directory, package], check=True)


@contextlib.contextmanager
def enter_guest_network():
    """Moves the calling thread, and so what it starts, to a namespace that has HOST_ADDRESS."""
    with open("/proc/thread-self/ns/net") as original_namespace:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        try:
            run_ip("link set lo up")
            run_ip("link add bridge0 address 02:00:00:00:00:01 up type bridge")
            run_ip(f"address add {HOST_ADDRESS}/24 dev bridge0")
            Path("/proc/sys/net/ipv4/conf/bridge0/route_localnet").write_text("1")
            yield
        finally:
            set_namespace(original_namespace)


def read_number(path):
    """Returns None until the guest has written the whole line."""
    text = path.read_text() if path.exists() else ""
    return int(text) if text.endswith("\n") else None


class GuestProcess:
    """A script that runs in a guest, with the methods of subprocess.Popen."""

    def __init__(self, guest, stem):
        self._guest = guest
        self._machine = guest.machine
        self._stem = stem

    @property
    def pid(self):
        return wait_until(lambda: read_number(self._stem.with_suffix(".pid")), COMMAND_TIMEOUT)

    def poll(self):
        """Returns None, the shell's exit status, or -SIGKILL if the guest was powered off."""
        is_off = self._machine.poll() is not None
        status = read_number(self._stem.with_suffix(".status"))
        return -signal.SIGKILL if status is None and is_off else status

    def wait(self, timeout=COMMAND_TIMEOUT):
        wait_until(lambda: self.poll() is not None, timeout, f"the end of {self._stem}.sh")
        return self.poll()

    def send_signal(self, signal_number):
        if self.poll() is None:
            self._guest.start(f"kill -{signal_number:d} {self.pid}").wait()

    def terminate(self):
        self.send_signal(signal.SIGTERM)

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def get_output(self):
        """Returns what the script has written to standard output and standard error so far."""
        path = self._stem.with_suffix(".output")
        return path.read_text(errors="replace") if path.exists() else ""


class Guest:
    """A virtual machine on the network of `enter_guest_network`. Requires root.

    It sees the host's /usr and the repository read-only, a private copy of /etc, and
    `shared_directory` at the same path. /srv is an ext4 disk that survives a reboot, and the rest
    is in memory. It reaches HOST_ADDRESS, the other guests and the host's local clusters.
    """

    def __init__(self, index, directory, shared_directory):
        """`index` is unique in the network. `directory` is new, and below `shared_directory`."""
        self.address = f"{SUBNET}.{FIRST_HOST_NUMBER + index}"
        self.monitor_port = FIRST_MONITOR_PORT + index
        self.console_path = directory / "console.log"
        self.machine = None
        self._index = index
        self._directory = directory
        self._shared_directory = shared_directory
        self._machine_id = uuid.uuid4().hex
        self._script_numbers = itertools.count()
        subprocess.run(["mke2fs", "-q", "-t", "ext4", directory / "disk", "1G"], check=True,
                       stdout=subprocess.DEVNULL)
        run_ip(f"tuntap add tap{index} mode tap")
        run_ip(f"link set tap{index} master bridge0 up")

    def power_on(self):
        """Returns at once, so that guests can boot in parallel; then call `wait_until_ready`."""
        self.console_path.write_text("")
        self.machine = subprocess.Popen(list(map(str, self._get_command())), text=True,
                                        stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

    def wait_until_ready(self):
        def is_ready():
            assert self.machine.poll() is None, f"QEMU exited with code {self.machine.returncode}"
            return b"the guest is ready" in self.console_path.read_bytes()

        wait_until(is_ready, BOOT_TIMEOUT)

    def power_off(self):
        self.machine.kill()
        self.machine.communicate()

    def set_link_state(self, state):
        """`state` is "up" or "down". Scripts run without the network too."""
        run_ip(f"link set tap{self._index} {state}")

    def start(self, script):
        """Starts `script` as root with `bash -e`, and returns its GuestProcess."""
        stem = self._directory / str(next(self._script_numbers))
        stem.with_suffix(".sh").write_text(script)
        self.machine.stdin.write(f"{stem}\n")
        self.machine.stdin.flush()
        return GuestProcess(self, stem)

    def run(self, script, timeout=COMMAND_TIMEOUT):
        """Runs `script`, asserts exit status 0, and returns its output."""
        process = self.start(script)
        status = process.wait(timeout)
        assert status == 0, f"{script!r} exited with status {status}:\n{process.get_output()}"
        return process.get_output()

    def _get_command(self):
        kernel_arguments = [
            "console=ttyS0 loglevel=5 panic=-1 mitigations=off cryptomgr.notests",
            "no_timer_check",  # That check fails if the host deschedules the guest during it.
            f"host_name=guest{self._index} machine_id={self._machine_id}",
            f"address={self.address} host_address={HOST_ADDRESS}",
            f'repository_directory="{REPOSITORY_DIRECTORY}"',
            f'shared_directory="{self._shared_directory}"']
        exports = {"usr": "/usr", "etc": "/etc", "modules": KERNEL_DIRECTORY / "root",
                   "repository": REPOSITORY_DIRECTORY, "shared": self._shared_directory}
        mac_address = f"02:00:00:00:01:{self._index:02x}"
        # With several emulated processors the kernel occasionally hangs while it boots, so a guest
        # has one, and a test has a guest for each host.
        command = [
            "setpriv", "--pdeathsig=KILL", "qemu-system-x86_64", "-accel", "tcg", "-smp", 1,
            "-cpu", "Westmere,+rdrand", "-m", "768M", "-nodefaults", "-display", "none",
            "-no-reboot", "-serial", f"file:{self.console_path}", "-serial", "stdio",
            "-monitor", f"tcp:{HOST_ADDRESS}:{self.monitor_port},server=on,wait=off",
            "-netdev", f"tap,id=network,ifname=tap{self._index},script=no,downscript=no",
            "-device", f"virtio-net-pci,netdev=network,romfile=,mac={mac_address}",
            "-drive", f"file={self._directory / 'disk'},format=raw,if=virtio,cache=unsafe",
            "-kernel", KERNEL_DIRECTORY / "vmlinuz", "-initrd", KERNEL_DIRECTORY / "initramfs",
            "-append", " ".join(kernel_arguments)]
        for tag, path in exports.items():
            command += ["-virtfs", f"local,path={path},mount_tag={tag},security_model=none,"
                        f"multidevs=remap,readonly={'off' if tag == 'shared' else 'on'}"]
        return command
