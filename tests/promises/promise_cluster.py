"""A Godwit cluster in private network namespaces, and the faults that are injected into it."""

import contextlib
import ctypes
import dataclasses
import datetime
import errno
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

from session_hosts import Placements

BUILD_DIRECTORY = Path(os.environ.get("GODWIT_BUILD", "build/release")).resolve()
sys.dont_write_bytecode = True
sys.path.insert(0, str(BUILD_DIRECTORY / "python"))

UNLOCK_DELAY = 7  # Seconds. It exceeds the 5 s that a forced drain waits for unlocks.
PEER_PORT, NATIVE_PORT, SMB_PORT, MONITORING_PORT = 4450, 4455, 4456, 4459
FIRST_PUBLIC_HOST = 101
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000

# Kills the process in nodes/ID/pid after the delay in the file agent_mode, or fails if that is
# "fail".
FENCE_AGENT = """\
import os, select, signal, sys, time
from pathlib import Path
directory = Path(sys.argv[1])
parameters = dict(line.strip().split("=", 1) for line in sys.stdin if "=" in line)
mode = (directory / "agent_mode").read_text()
if mode == "fail":
    sys.exit("agent_mode=fail")
time.sleep(float(mode))
node_directory = directory / "nodes" / parameters["nodename"]
try:
    pid = int((node_directory / "pid").read_text())
    descriptor = os.pidfd_open(pid)
    command_line = Path(f"/proc/{pid}/cmdline").read_text()
    if str(node_directory) in command_line:
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    # The command line is empty while an exiting process still has a thread in the kernel.
    if str(node_directory) in command_line or not command_line:
        select.select([descriptor], [], [])
except (ProcessLookupError, FileNotFoundError):
    pass
"""


def run_command(*arguments, check=True, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"command={arguments} returncode={result.returncode}: {result.stderr}")
    return result


def wait_until(predicate, description, timeout=60.0, interval=0.05):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within timeout={timeout} s")
        time.sleep(interval)
    return value


def enter_private_namespaces():
    """Moves this process to new network and mount namespaces, which end with it. Requires root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(
            ctypes.get_errno(), "unshare(CLONE_NEWNS | CLONE_NEWNET) failed; expected root"
        )
    run_command("mount", "--make-rprivate", "/")
    run_command(
        "ip",
        "-batch",
        "-",
        input=(
            "link set lo up\nlink add name bridge0 type bridge\n"
            "address add 192.0.2.254/24 dev bridge0\nlink set bridge0 up\n"
        ),
    )


def create_file_system(directory, name):
    """Mounts a new ext4 image at `directory`/`name`. Requires `enter_private_namespaces`."""
    image, mount_point = directory / f"{name}.img", directory / name
    with image.open("wb") as output:
        output.truncate(2 << 30)
    mount_point.mkdir(exist_ok=True)
    run_command("mkfs.ext4", "-q", "-F", image)
    run_command("mount", "-o", "loop", image, mount_point)
    return image, mount_point


def mount_fuse(directory):
    """Requires `enter_private_namespaces`."""
    sys.path += ["tests/integration", "tests/storage"]
    from slow_storage import SlowStorage

    return SlowStorage(directory / "backing", directory / "mount", thread_count=8)


def require_own_mount(mount_point):
    if not (os.path.ismount(mount_point) and mount_point.with_suffix(".img").is_file()):
        raise RuntimeError(f"mount_point={mount_point} is not from create_file_system")


def get_node_host(node_id):
    return f"192.0.2.{1 + node_id}"


def get_public_host(index):
    """The address's home is node `index` modulo the number of nodes."""
    return f"192.0.2.{FIRST_PUBLIC_HOST + index}"


@dataclasses.dataclass
class Fault:
    name: str
    start: float
    lethal_node_ids: tuple = ()  # These nodes may be declared dead.
    smb_node_ids: tuple = ()  # These nodes may close their SMB sessions.
    is_forced: bool = False  # They may also release the locks of handles that are not durable.
    is_handover: bool = False
    suspends_deadline: bool = False  # The 15 s of P3 count from `end`.
    end: float = float("inf")
    stop: float = float("inf")  # The killed process had exited by then.
    suspect_id: int | None = None  # Of a short pause or a logged suspicion.
    node_count: int = 0  # Of the cluster.
    move_time: float = 0  # When one of its nodes had last received connections.


class Node:
    """One godwitd, restarted after each exit while `may_start` is set."""

    program_name = "godwitd"

    def __init__(self, node_id, directory):
        self.id = node_id
        self.directory = directory / "nodes" / str(node_id)
        self.prefix = ["nsenter", f"--net={directory / f'network-{node_id}'}"]
        self.may_start = threading.Event()
        self.process = None
        self.exits = []  # (time, return code)
        self.is_stopped = False
        self.supervisor = threading.Thread(target=self.supervise_process, daemon=True)

    def supervise_process(self):
        command = [
            *self.prefix,
            "setpriv",
            "--pdeathsig",
            "KILL",
            BUILD_DIRECTORY / "bin" / self.program_name,
            "--config",
            self.directory / "godwitd.toml",
        ]
        with (self.directory / "godwitd.log").open("a") as log:
            while self.may_start.wait() and not self.is_stopped:
                self.process = subprocess.Popen(command, stderr=log, stdout=log)
                (self.directory / "pid.new").write_text(str(self.process.pid))
                (self.directory / "pid.new").rename(self.directory / "pid")
                return_code = self.process.wait()
                self.exits.append((time.monotonic(), return_code))
                if return_code not in (0, -signal.SIGKILL):
                    time.sleep(0.5)

    def send_signal(self, signal_number):
        self.process.send_signal(signal_number)

    def kill_process(self, restart=False, wait=True):
        if not restart:
            self.may_start.clear()
        process = self.process
        process.kill()
        if wait:
            wait_until(lambda: process.returncode is not None, "the daemon's exit", interval=0.001)

    def stop_supervision(self):
        self.is_stopped = True
        self.may_start.set()
        while self.supervisor.is_alive():
            if self.process:
                self.process.kill()
            self.supervisor.join(0.05)


class Cluster:
    """`fencing` is one of:

    process  The default of one host, with the kill timer.
    command  Distinct host IDs and a fence agent, without the kill timer.
    resume   Process fencing without the kill timer, so an evicted node resumes after a pause.
    """

    def __init__(self, directory, node_count=5, fencing="process", settings=(), storage=None,
                 addresses_per_node=1):
        self.directory = directory = Path(directory).resolve()
        self.storage_directory = Path(storage or directory / "storage")
        self.data_directory = self.storage_directory / "data"
        self.config_path = directory / "client.toml"
        self.nodes = [Node(node_id, directory) for node_id in range(node_count)]
        self.faults, self.fencing, self.addresses_per_node = [], fencing, addresses_per_node
        self.counters_by_process = {}
        overrides = settings
        settings = [
            "state_directory=state",
            "public_interface=eth0",
            "io_thread_count=0",
            "1:io_thread_count=2",
        ]
        arguments = ["--dir", directory, "--storage", self.storage_directory]
        for node in self.nodes:
            arguments += ["--host", get_node_host(node.id)]
            settings.append(
                f"{node.id}:monitoring.address={get_node_host(node.id)}:{MONITORING_PORT}"
            )
            if fencing == "command":
                settings.append(f"{node.id}:testing.host_id=host-{node.id}")
        for index in range(node_count * addresses_per_node):
            arguments += ["--public-address", f"{get_public_host(index)}/24"]
        settings.append(f"cluster.fencing={'command' if fencing == 'command' else 'process'}")
        if fencing == "command":
            agent = [sys.executable, str(directory / "fence_agent.py"), str(directory)]
            settings.append(f"cluster.fence_agent={json.dumps(agent)}")
        if fencing != "process":
            settings.append("testing.kill_timer=false")
        run_command(
            BUILD_DIRECTORY / "bin/godwit",
            "cluster",
            "create",
            *arguments,
            *(f"--set={setting}" for setting in (*settings, *overrides)),
        )
        (directory / "fence_agent.py").write_text(FENCE_AGENT)
        self.set_agent_mode("0")
        self.create_storage_directories()
        for node in self.nodes:
            self.create_network(node)

    def create_storage_directories(self):
        for name in ("cluster", "data"):
            (self.storage_directory / name).mkdir(parents=True, exist_ok=True)
        self.data_directory.chmod(0o777)

    def create_network(self, node):
        path = self.directory / f"network-{node.id}"
        path.touch()
        run_command("unshare", f"--net={path}", "true")
        run_command(
            *node.prefix,
            "ip",
            "-batch",
            "-",
            input=(
                f"link add name eth0 type veth peer name port{node.id} netns {os.getpid()}\naddress"
                f" add {get_node_host(node.id)}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
            ),
        )
        run_command("ip", "link", "set", f"port{node.id}", "master", "bridge0", "up")

    def add_node(self, observer):
        """Starts a further node with a public address. Requires `process` fencing."""
        node = Node(len(self.nodes), self.directory)
        host = get_node_host(node.id)
        run_command(
            BUILD_DIRECTORY / "bin/godwit", "cluster", "add-node", "--dir", self.directory,
            "--host", host, "--public-address", f"{get_public_host(100 + node.id)}/24",
            f"--set={node.id}:monitoring.address={host}:{MONITORING_PORT}",
        )
        self.create_network(node)
        self.run_cli(observer, "node", "reload").check_returncode()
        self.nodes.append(node)
        node.may_start.set()
        node.supervisor.start()
        wait_until(lambda: node.process, "the daemon's start")

    def __enter__(self):
        run_command(
            *self.nodes[0].prefix,
            BUILD_DIRECTORY / "bin/godwitd",
            "--config",
            self.nodes[0].directory / "godwitd.toml",
            "--create-cluster",
        )
        for node in self.nodes:
            node.may_start.set()
            node.supervisor.start()
        try:
            self.wait_until_active()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.stop_supervision()
        for node in self.nodes:
            run_command("ip", "link", "delete", f"port{node.id}")
            run_command("umount", self.directory / f"network-{node.id}")
        run_command("ip", "neigh", "flush", "all")

    def set_agent_mode(self, mode):
        (self.directory / "agent_mode.new").write_text(mode)
        (self.directory / "agent_mode.new").rename(self.directory / "agent_mode")

    def run_cli(self, observer, *arguments, timeout=10):
        return run_command(
            BUILD_DIRECTORY / "bin/godwit",
            "--config",
            self.config_path,
            "--node",
            observer.id,
            "--timeout",
            timeout,
            *arguments,
            check=False,
        )

    def get_status(self, observer):
        result = self.run_cli(observer, "status", "--json", timeout=2)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_master(self):
        return self.nodes[
            wait_until(lambda: self.get_status(self.nodes[0]), "a status")["recovery_master"]
        ]

    def wait_until_active(self, timeout=90):
        def are_all_active(observer):
            status = self.get_status(observer)
            return status and all(
                node.process and (entry["state"], entry["pid"]) == ("active", node.process.pid)
                for entry, node in zip(status["nodes"], self.nodes)
            )

        wait_until(
            lambda: all(map(are_all_active, self.nodes)), "state=active on all nodes", timeout, 0.1
        )

    def sample_counters(self):
        """Stores the /metrics counters of each running daemon, and returns the sums so far."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node in self.nodes:
            with contextlib.suppress(OSError):
                url = f"http://{get_node_host(node.id)}:{MONITORING_PORT}/metrics"
                text = opener.open(url, timeout=2).read().decode()
                samples = re.findall(r"^godwit_(\w+)_total (\S+)$", text, re.MULTILINE)
                counters = self.counters_by_process.setdefault(node.process.pid, {})
                for name, value in samples:
                    counters[name] = max(counters.get(name, 0), int(float(value)))
        totals = {}
        for counters in self.counters_by_process.values():
            for name, value in counters.items():
                totals[name] = totals.get(name, 0) + value
        return totals

    def record_fault(self, name, lethal_nodes=(), smb_nodes=(), **fields):
        fault = Fault(
            name,
            time.monotonic(),
            tuple(node.id for node in lethal_nodes),
            tuple(node.id for node in smb_nodes),
            node_count=len(self.nodes),
            **fields,
        )
        self.faults.append(fault)
        return fault

    def list_crashes(self):
        """Returns (node ID, time, return code). A daemon whose first read of the log gets ESTALE
        exits with 1, so that its supervisor replaces the mount; that is no crash."""
        refusals = self.list_log_events(
            r"started: .*\n\S+ error node=\d+ (cannot .*: Stale file handle)$"
        )
        return [
            (node.id, end, code)
            for node in self.nodes
            for (start, _), (end, code) in itertools.pairwise([(0, 0), *node.exits])
            if code not in (0, -signal.SIGKILL)
            and not (code == 1 and any(
                node_id == node.id and start < refusal_time <= end
                for refusal_time, node_id, _ in refusals
            ))
        ]

    def list_log_events(self, pattern):
        """Returns (time, node ID, match of the group in `pattern`) in order of time."""
        offset = time.monotonic() - time.time()
        return sorted(
            (datetime.datetime.fromisoformat(text).timestamp() + offset, node.id, group)
            for node in self.nodes
            for text, group in re.findall(
                rf"^(\S+) \w+ node=\d+ {pattern}",
                (node.directory / "godwitd.log").read_text(),
                re.MULTILINE,
            )
        )

    def record_log_events(self):
        """Completes `faults` with what only the logs show, and returns the Placements."""
        def list_moves(pattern):
            return [(time, source_id, int(destination_id)) for time, source_id, destination_id
                    in self.list_log_events(rf"{pattern}: destination=(\d+)")]

        def list_addresses(pattern):
            return [(time, node_id, int(number) - FIRST_PUBLIC_HOST) for time, node_id, number
                    in self.list_log_events(rf"{pattern} public address 192\.0\.2\.(\d+)")]

        connection_moves = list_moves("handed SMB connections over")
        for fault in self.faults:
            fault.move_time = max((time for time, _, node_id in connection_moves
                                   if time < fault.start and node_id in fault.lethal_node_ids),
                                  default=0)
        # A suspicion causes a recovery, also outside all faults.
        for start, _, node_id in self.list_log_events(r"suspecting node (\d+)"):
            self.faults.append(Fault("suspicion", start, end=start, suspect_id=int(node_id)))
        refusals = list_addresses("(?:cannot move the SMB|dropping the) connections of")
        return Placements(
            len(self.nodes), list_addresses("took"),
            connection_moves + list_moves("handed sessions over"),
            list_moves("a move has failed, because its node has died"),
            [(time, index) for time, _, index in refusals])

    def add_rule(self, node, hook, rule):
        table = (
            f"table inet faults {{\nchain {hook} {{ type filter hook {hook} priority 0; {rule};"
            " }\n}\n"
        )
        run_command(*node.prefix, "nft", "--file", "-", input=table)

    def drop_packets(self, senders, receivers):
        hosts = ", ".join(get_node_host(node.id) for node in senders)
        for node in receivers:
            self.add_rule(node, "input", f"ip saddr {{ {hosts} }} drop")

    def disconnect_host(self, node):
        self.add_rule(node, "input", "drop")
        self.add_rule(node, "output", "drop")

    def restore_network(self):
        for node in self.nodes:
            run_command(*node.prefix, "nft", "flush", "ruleset")

    def restore_nodes(self):
        """Ends all faults, and returns when every node is active."""
        for node in self.nodes:
            node.send_signal(signal.SIGCONT)
            node.may_start.set()
        self.wait_until_active()
        for fault in self.faults:
            fault.end = min(fault.end, time.monotonic())


class FaultInjector:
    """Each `inject_*` method is one episode. `run_episode` restores the cluster after it."""

    def __init__(self, cluster, generator, packet_loss_probability, unlock_requests):
        self.unlock_requests = unlock_requests
        self.cluster, self.random, self.packet_loss_probability = (
            cluster,
            generator,
            packet_loss_probability,
        )
        for node in cluster.nodes:
            shutil.copytree(node.directory / "state", node.directory / "old_state")

    @classmethod
    def list_episodes(cls):
        return [name.removeprefix("inject_") for name in vars(cls) if name.startswith("inject_")]

    def run_episode(self, name):
        self.cluster.sample_counters()
        master = self.cluster.get_master()
        nodes = self.random.sample(self.cluster.nodes, len(self.cluster.nodes))
        nodes.remove(master)
        nodes.insert(self.random.randrange(3), master)  # The master is often a target.
        if has_packet_loss := self.random.random() < self.packet_loss_probability:
            self.delay_messages()
        getattr(self, f"inject_{name}")(*nodes)
        if has_packet_loss:
            self.cluster.restore_network()
        self.cluster.restore_nodes()

    def delay_messages(self):
        """Drops 2% of the record traffic to two nodes. Retransmissions reorder messages between
        links."""
        self.cluster.record_fault("packet loss")
        for node in self.random.sample(self.cluster.nodes, 2):
            for direction in ("sport", "dport"):
                self.cluster.add_rule(
                    node, "input", f"tcp {direction} {PEER_PORT} numgen random mod 50 == 0 drop"
                )
        self.sleep_between(0.5, 1.2)

    def sleep_between(self, low, high):
        time.sleep(self.random.uniform(low, high))

    def kill_node(self, node, name="kill", wait=True, **options):
        fault = self.cluster.record_fault(name, [node])
        node.kill_process(wait=wait, **options)
        if wait:
            fault.stop = time.monotonic()

    def pause_node(self, node, name, is_lethal=True):
        self.cluster.record_fault(name, [node] if is_lethal else [], suspect_id=node.id)
        node.send_signal(signal.SIGSTOP)

    def start_stop(self, node):
        """Sends SIGTERM, and returns the process.

        A stop waits for SMB locks that cannot move, and some roles never release theirs. They are
        asked to only after UNLOCK_DELAY, so check_stops detects a stop that does not wait."""
        process = node.process

        def request_unlocks():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(UNLOCK_DELAY)
                return
            self.unlock_requests[node.id] = True
            process.wait()
            self.unlock_requests[node.id] = False

        node.send_signal(signal.SIGTERM)
        threading.Thread(target=request_unlocks, daemon=True).start()
        return process

    def start_drain(self, node, observer):
        self.cluster.record_fault("drain", smb_nodes=[node], is_forced=True, is_handover=True)
        thread = threading.Thread(
            target=self.cluster.run_cli, args=(observer, "node", "drain", node.id, "--force")
        )
        thread.start()
        return thread

    def finish_drain(self, thread, node, observer):
        for each in self.cluster.nodes:
            each.may_start.set()
        thread.join()
        self.sleep_between(0.1, 0.6)
        self.cluster.record_fault("enable", is_handover=True)
        wait_until(
            lambda: self.cluster.run_cli(observer, "node", "enable", node.id).returncode == 0,
            "a successful enable",
        )

    def inject_kill(self, first, *_):
        self.kill_node(first)
        self.sleep_between(0, 1.5)

    def inject_short_pause(self, first, *_):
        self.pause_node(first, "short pause", is_lethal=False)
        self.sleep_between(0.5, 1.8)

    def inject_boundary_pause(self, first, *_):
        self.pause_node(first, "pause near the lease duration")
        self.sleep_between(2.7, 3.4)
        first.send_signal(signal.SIGCONT)
        time.sleep(0.7)

    def inject_long_pause(self, first, *_):
        self.pause_node(first, "long pause")
        self.sleep_between(4, 5.5)

    def inject_restart(self, first, *_):
        self.cluster.record_fault("SIGTERM restart", smb_nodes=[first], is_handover=True)
        process = self.start_stop(first)
        wait_until(lambda: process.returncode is not None, "the exit after SIGTERM")

    def inject_drain(self, first, second, *_):
        self.finish_drain(self.start_drain(first, second), first, second)

    def inject_kill_during_handover(self, first, second, third, *others):
        thread = self.start_drain(first, others[-1])
        self.sleep_between(0.02, 0.25)
        self.kill_node(self.random.choice([first, second]), "kill during a handover")
        self.finish_drain(thread, first, others[-1])

    def inject_kill_during_stalled_handover(self, first, second, third, *others):
        thread = self.start_drain(first, others[-1])
        self.sleep_between(0.01, 0.1)
        self.pause_node(third, "short pause during a handover", is_lethal=False)
        self.sleep_between(0.3, 0.9)
        self.kill_node(self.random.choice([first, second]), "kill during a handover")
        self.sleep_between(0, 0.4)
        third.send_signal(signal.SIGCONT)
        self.finish_drain(thread, first, others[-1])

    def inject_kill_during_recovery(self, first, second, third, *_):
        """The paused member stalls the recovery, so the second kill is certain to interrupt it."""
        self.pause_node(third, "short pause during a recovery", is_lethal=False)
        self.kill_node(first)
        self.sleep_between(0.4, 0.9)
        self.kill_node(second, "kill during a recovery")
        self.sleep_between(0, 0.5)

    def inject_staggered_kills(self, first, second, third, *_):
        for node in (first, second, third):
            self.kill_node(node, "staggered kill", restart=self.random.random() < 0.5)
            self.sleep_between(0, 0.15)

    def inject_double_pause(self, first, second, *_):
        self.pause_node(first, "long pause")
        self.sleep_between(0, 3.3)
        self.pause_node(second, "staggered long pause")
        time.sleep(4)

    def inject_pause_sequence(self, *nodes):
        """Pauses the largest minority, each node shortly before the previous one is declared
        dead."""
        for node in nodes[: (len(nodes) - 1) // 2]:
            node.may_start.clear()
            self.pause_node(node, "staggered long pause")
            time.sleep(2.7)
        time.sleep(1.5)

    def inject_kill_during_join(self, first, second, *_):
        self.kill_node(first)
        time.sleep(0.5)
        first.may_start.set()
        self.sleep_between(0.02, 0.5)
        self.kill_node(self.random.choice([first, second]), "kill during a join")

    def inject_partition(self, *nodes):
        size = self.random.randint(1, (len(nodes) - 1) // 2)
        self.cluster.record_fault("partition", nodes[:size])
        self.cluster.drop_packets(nodes[:size], nodes[size:])
        self.cluster.drop_packets(nodes[size:], nodes[:size])
        self.sleep_between(4, 6)
        self.cluster.restore_network()

    def inject_one_way_partition(self, first, *others):
        peers = others[: self.random.choice([1, len(others)])]
        self.cluster.record_fault("one-way partition", [first, *peers])
        self.cluster.drop_packets(*self.random.sample([[first], peers], 2))
        self.sleep_between(4, 7)
        self.cluster.restore_network()
        time.sleep(1)

    def inject_short_partition(self, first, *others):
        self.cluster.record_fault("short partition")
        self.cluster.drop_packets(others, [first])
        self.sleep_between(0.2, 0.7)
        self.cluster.restore_network()

    def inject_peer_resets(self, first, *_):
        self.cluster.record_fault("TCP resets between nodes")
        self.cluster.add_rule(
            first,
            "input",
            (
                "ip saddr != 192.0.2.254 meta l4proto tcp "
                "numgen random mod 300 == 0 reject with tcp reset"
            ),
        )
        time.sleep(2)
        self.cluster.restore_network()

    def inject_silent_host(self, first, *_):
        self.cluster.record_fault("silent host", [first])
        self.cluster.disconnect_host(first)
        self.sleep_between(4, 6)
        self.cluster.restore_network()

    def inject_storage_freeze(self, first, *_):
        """Requires --storage-image. Blocks every write to the storage; sometimes a node dies
        meanwhile."""
        storage = self.cluster.storage_directory
        require_own_mount(storage)
        self.cluster.record_fault("storage freeze", suspends_deadline=True)
        run_command("fsfreeze", "--freeze", storage)
        try:
            self.sleep_between(0, 4)
            if self.random.random() < 0.4:
                self.kill_node(first, "kill during a storage freeze", wait=False)
            self.sleep_between(1, 6)
        finally:
            run_command("fsfreeze", "--unfreeze", storage)
        time.sleep(1)

    def inject_log_errors(self, first, second, *_):
        """Requires --fuse. Calls on the cluster log fail before or after their effect; sometimes a
        node dies meanwhile."""
        self.cluster.record_fault(
            "errors of the cluster log", self.cluster.nodes, suspends_deadline=True
        )
        for _ in range(self.random.randint(1, 3)):
            operations = self.random.sample(
                [
                    "link",
                    "create",
                    "write",
                    "fsync",
                    "fsyncdir",
                    "lookup",
                    "read",
                    "open",
                    "unlink",
                ],
                3,
            )
            self.cluster.fuse.add_rule(
                *operations,
                path="*cluster/log*",
                error=self.random.choice([errno.EIO, errno.ENOSPC, errno.ESTALE]),
                after_effect=self.random.random() < 0.5,
                probability=self.random.choice([0.1, 0.4, 1]),
            )
        self.sleep_between(0.5, 3)
        if self.random.random() < 0.5:
            self.kill_node(first, restart=True)
        self.sleep_between(0.5, 4)
        self.cluster.fuse.disable_rules()

    def inject_partial_partition(self, first, second, third, *_):
        """`first` loses one or two of its links. With two, only `first` may be evicted."""
        peers = self.random.choice([[second], [second, third]])
        self.cluster.record_fault(
            "partial partition", [first] if len(peers) == 2 else [first, second]
        )
        self.cluster.drop_packets(peers, [first])
        self.cluster.drop_packets([first], peers)
        self.sleep_between(4, 8)
        self.cluster.restore_network()
        time.sleep(1)

    def inject_dead_record_link(self, first, second, *_):
        """Heartbeats pass, and the record traffic of one link does not."""
        self.cluster.record_fault("dead record link", [first, second])
        for direction in ("sport", "dport"):
            self.cluster.add_rule(
                first,
                "input",
                f"ip saddr {get_node_host(second.id)} tcp {direction} {PEER_PORT} drop",
            )
        self.sleep_between(2, 9)
        self.cluster.restore_network()
        time.sleep(2)

    def inject_heavy_packet_loss(self, first, *_):
        percent = self.random.choice([20, 30, 45])
        self.cluster.record_fault(f"{percent}% packet loss", [first])
        self.cluster.add_rule(
            first, "input", f"ip saddr != 192.0.2.254 numgen random mod 100 < {percent} drop"
        )
        self.sleep_between(10, 22)
        self.cluster.restore_network()
        time.sleep(2)

    def inject_interrupt(self, first, *_):
        self.cluster.record_fault("SIGINT", [first])
        process = first.process
        first.send_signal(signal.SIGINT)
        wait_until(lambda: process.returncode is not None, "the exit after SIGINT", timeout=5)

    def inject_double_restart(self, first, second, *_):
        processes = []
        for node in (first, second):
            self.cluster.record_fault(
                "overlapping SIGTERM restarts", smb_nodes=[node], is_handover=True
            )
            processes.append(self.start_stop(node))
            self.sleep_between(0, 0.2)
        wait_until(
            lambda: all(each.returncode is not None for each in processes),
            "the exits after SIGTERM",
            timeout=32,
        )

    def inject_repeated_drains(self, first, second, third, *others):
        for _ in range(3):
            threads = [self.start_drain(node, others[-1]) for node in (first, second)]
            for thread, node in zip(threads, (first, second)):
                self.finish_drain(thread, node, others[-1])

    def inject_drain_during_pause(self, first, second, third, *_):
        self.pause_node(second, "long pause")
        self.sleep_between(0, 1)
        thread = self.start_drain(first, third)
        self.sleep_between(0.5, 4)
        second.send_signal(signal.SIGCONT)
        self.finish_drain(thread, first, third)

    def inject_repeated_suspicions(self, *nodes):
        for _ in range(8):
            node = self.random.choice(nodes)
            self.pause_node(node, "short pause", is_lethal=False)
            threading.Timer(
                self.random.uniform(0.25, 1.3), node.send_signal, [signal.SIGCONT]
            ).start()
            self.sleep_between(0.3, 1.2)
        time.sleep(1.3)

    def inject_failing_agent(self, first, second, third, *others):
        """Requires command fencing. Another fault follows while `first` is unfenced."""
        outage = self.cluster.record_fault("failing agent", suspends_deadline=True)
        self.cluster.set_agent_mode("fail")
        first.may_start.clear()
        self.pause_node(first, "long pause")
        self.sleep_between(1, 5)
        action = self.random.choice(["kill", "drain", "pause", "restart"])
        thread = self.start_drain(second, third) if action == "drain" else None
        if action == "kill":
            self.kill_node(second, restart=True)
        elif action == "pause":
            self.inject_short_pause(second)
            second.send_signal(signal.SIGCONT)
        elif action == "restart":
            self.cluster.record_fault("SIGTERM restart", smb_nodes=[second], is_handover=True)
            self.start_stop(second)
        self.sleep_between(3, 6)
        self.cluster.set_agent_mode("0")
        outage.end = time.monotonic()
        if thread:
            self.finish_drain(thread, second, third)

    def inject_slow_agent(self, first, second, *_):
        """Requires command fencing."""
        self.cluster.set_agent_mode(str(delay := self.random.choice([2, 5, 8])))
        for node in (first, second):
            self.pause_node(node, f"pause with an agent of {delay} s")
            self.sleep_between(1, 7)
        time.sleep(delay + 2)
        self.cluster.set_agent_mode("0")

    def replace_disk(self, node, kind):
        shutil.rmtree(node.directory / "state")
        if kind == "old":
            shutil.copytree(node.directory / "old_state", node.directory / "state")

    def inject_empty_disk(self, first, *_):
        self.kill_node(first, "empty disk")
        shutil.copytree(first.directory / "state", first.directory / "saved_state")
        shutil.rmtree(first.directory / "old_state")
        (first.directory / "saved_state").rename(first.directory / "old_state")
        self.replace_disk(first, "empty")
        self.sleep_between(0.3, 1)

    def inject_old_disk(self, first, *_):
        self.kill_node(first, "old disk")
        self.replace_disk(first, "old")
        self.sleep_between(0.3, 1)

    def inject_total_outage(self, *nodes):
        """All nodes die and lose their disks; one returns first."""
        self.cluster.record_fault("kill of all nodes with old or empty disks", nodes)
        for node in nodes:
            node.kill_process(wait=False)
        for node in nodes:
            node.kill_process()
            self.replace_disk(node, self.random.choice(["old", "empty"]))
        nodes[0].may_start.set()
        self.sleep_between(0, 1)


@contextlib.contextmanager
def start_temporary_cluster(node_count=5, fencing="process", settings=()):
    """Requires `enter_private_namespaces`."""
    with tempfile.TemporaryDirectory(prefix="check-promises-") as directory:
        os.chmod(directory, 0o755)
        with Cluster(Path(directory) / "cluster", node_count, fencing, settings) as cluster:
            yield cluster
