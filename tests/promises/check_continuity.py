"""Checks from the clients' side that nothing is lost or published while nodes fail or restart:

  overwriter  An unlocked write never lands after a later confirmed change that overlaps it.
  appender    A confirmed append is stored once, and in order.
  remover     An acknowledged deletion, cancellation of one, or rename survives any crash.
  saver       A private document never becomes readable in a save of several steps.
  locker      A stop without --force releases no lock, even of a handle that is not durable.
  editor      A durable handle's share mode and lock stay in force through a reset or planned stop,
              and a persistent handle's through failures too. Those end no other durable handle
              that nobody has needed.

With --moves, SMB clients use the public addresses, and only a failure may end their sessions. These
roles then replace the last two:

  publisher   Cached reads and compounds return the last confirmed version of a file.
  racer       One of several requests for a name succeeds, and no directory in use is renamed.
  holder      The share mode and lock of a handle that is not durable stay in force through moves.

With --failover, each node has three public addresses, which the cluster balances, and nodes also
die in each step of a move. That needs godwitd-instrumented. The roles are appender, remover and:

  lister      A cached listing's lease is broken soon after each change of its directory.
  watcher     Stats and listings show each confirmed write, save and deletion.
  survivor    A crash ends only the durable handles that another client needs. A persistent handle's
              grant is enforced for 11 s, released within 15 s, and never reconnected twice.

--channels extends either of those two. Each SMB session spreads its requests over three channels,
loses some, and replays their requests. It adds a role:

  replayer    A replayed open, lock or write takes effect once, and no lease break is lost.

--attributes is a variant of --moves for --fuse, and needs 60 s. Its roles are remover and:

  coauthor    Simultaneous first writes keep the creation time, and set the archive attribute. A
              close's attributes show each confirmed write.
  restorer    A cached value that one call confirms hides no direct change.

The episode `join` adds a node, and kills another beside that.

Run it like check_promises.py, whose clients, faults and exit status it shares. Each run also shows
by mutated histories that its rules can fail. A request that waits for no other client's grant must
be answered within 15 s of its transmission or of the latest failure.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import contextlib
import gc
import logging
import os
import pickle
import random
import shutil
import signal
import sys
import threading
import time
from pathlib import Path

import promise_cluster
import attribute_checker
import attribute_load
import channel_checker
import channel_load
import continuity_checker
import continuity_load
import failover_checker
import failover_load
import move_checker
import move_load
from handle_survival import REPLICATION_DELAY
from promise_cluster import wait_until

sys.path += ["tests", "tests/integration", "tests/storage"]

from ceph_storage import CephStorage  # noqa: E402
from fault.runner.injector import create_control  # noqa: E402
from slow_storage import SlowStorage  # noqa: E402

# A node has at most five calls in flight on the open files of a FUSE mount; see docs/storage.md.
CLIENT_COUNTS = {
    "overwriter": 4, "appender": 4, "remover": 24, "saver": 10, "locker": 2, "editor": 15}
MOVE_CLIENT_COUNTS = {
    "overwriter": 3, "appender": 3, "remover": 10, "saver": 4, "publisher": 12, "racer": 5,
    "holder": 5}
MOVE_EPISODES = ["restart", "drain", "rolling_restart"] * 2 + [
    "double_restart", "short_pause", "kill", "long_pause", "kill_during_handover", "total_outage"]
FAILOVER_CLIENT_COUNTS = {
    "appender": 2, "remover": 8, "lister": 12, "watcher": 5, "survivor": 50, "crowd": 1}
FAILOVER_EPISODES = ["kill_in_move"] * 6 + ["lasting_kill"] * 3 + [
    "restart", "drain", "rebalance", "short_pause", "long_pause", "partition", "silent_host",
    "triple_kill", "successive_kills", "short_partition"]
ATTRIBUTE_CLIENT_COUNTS = {"remover": 10, "coauthor": 30, "restorer": 40}
MOVE_STEPS = [
    "prepared", "connections_frozen", "imported", "committed", "yielded", "adopted",
    "connections_exported", "connections_restored", "address_arrivals"]
DEFAULT_EPISODES = [
    "kill", "short_pause", "long_pause", "partition", "silent_host", "staggered_kills", "restart",
    "drain", "double_restart", "kill_during_handover", "total_outage", "rolling_restart",
    "restart_of_all", "repeated_outage",
]
FUSE_EPISODES = ["kill_in_storage_call", "outage_in_storage_call"] * 2


class ContinuityFaultInjector(promise_cluster.FaultInjector):
    def inject_rolling_restart(self, *nodes):
        for node in nodes:
            self.inject_restart(node)
            self.cluster.restore_nodes()

    def inject_restart_of_all(self, *nodes):
        self.cluster.record_fault("SIGTERM of all nodes", nodes)
        processes = [node.process for node in nodes]
        for node in nodes:
            node.may_start.clear()
            node.send_signal(signal.SIGTERM)
        wait_until(lambda: all(each.returncode is not None for each in processes), "all exits")

    def inject_repeated_outage(self, *nodes):
        """The second crash interrupts the start, and with it the replay of the intent logs."""
        self.inject_total_outage(*nodes)
        for node in nodes:
            node.may_start.set()
        self.sleep_between(0.2, 2)
        self.inject_total_outage(*nodes)

    def inject_lasting_kill(self, first, *_):
        """No other fault follows before the deadline of P3."""
        self.kill_node(first)
        self.sleep_between(0, 16)
        first.may_start.set()
        time.sleep(max(0, self.cluster.faults[-1].start + 17 - time.monotonic()))

    def inject_successive_kills(self, first, second, *_):
        time.sleep(REPLICATION_DELAY + 2)
        self.kill_node(first, "successive kill")
        self.sleep_between(0, 4)
        self.kill_node(second, "successive kill")
        self.sleep_between(2, 6)

    def inject_triple_kill(self, *nodes):
        time.sleep(REPLICATION_DELAY + 2)
        self.cluster.record_fault("kill of three nodes", nodes[:3])
        for wait in (False, True):
            for node in nodes[:3]:
                node.kill_process(wait=wait)
        self.sleep_between(2, 6)

    def inject_join(self, first, second, *_):
        self.cluster.record_fault("join", is_handover=True)
        self.cluster.add_node(second)
        if self.random.random() < 0.5:
            self.sleep_between(0, 1)
            self.kill_node(first, "kill beside a join")

    def inject_rebalance(self, first, *_):
        self.cluster.record_fault("rebalance", is_handover=True)
        self.cluster.run_cli(first, "cluster", "rebalance")

    def inject_kill_in_move(self, first, second, *_):
        """Requires --failover. The first node that reaches a step of a move kills itself."""
        control, processes = self.cluster.control, [node.process for node in self.cluster.nodes]
        for node in self.cluster.nodes:
            node.may_start.clear()
        event_name, start_time = f"handover.{self.random.choice(MOVE_STEPS)}", time.monotonic()
        fault = self.cluster.record_fault(f"kill at {event_name}")
        control.signal_at_event(signal.SIGKILL, event_name)
        thread = self.start_drain(first, second)
        while (now := time.monotonic()) < start_time + 10 and control.event_signal:
            fault.start = now
            time.sleep(0.002)
        control.event_signal = 0
        self.sleep_between(1, 2)
        fault.lethal_node_ids = tuple(
            node_id for node_id, each in enumerate(processes) if each.returncode is not None)
        self.finish_drain(thread, first, second)

    def kill_in_storage_call(self, nodes):
        """Requires --fuse. Each blocked call is executed or fails after its node was killed."""
        self.cluster.record_fault("blocked storage calls", suspends_deadline=True)
        with contextlib.ExitStack() as rules:
            for node in nodes:
                rules.enter_context(self.cluster.storages[node.id].add_rule(
                    *self.random.sample(
                        ["unlink", "rename", "link", "create", "setxattr", "fsyncdir"], 3),
                    path="data/*", block=True, after_effect=self.random.random() < 0.5))
            self.sleep_between(0.3, 1.5)
            for node in nodes:
                self.kill_node(node, "kill in a storage call", wait=False)
            self.sleep_between(0, 4)
        for node in nodes:
            node.kill_process()

    def inject_kill_in_storage_call(self, first, *_):
        self.kill_in_storage_call([first])

    def inject_outage_in_storage_call(self, *nodes):
        self.kill_in_storage_call(nodes)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="gets the storage, logs and history")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=140, help="seconds of fault injection")
    parser.add_argument("--fencing", choices=["process", "command", "resume"], default="process")
    parser.add_argument("--episodes", nargs="+", help="those of check_promises.py, and more")
    parser.add_argument("--once", action="store_true",
                        help="runs each episode once, in order")
    parser.add_argument("--fuse", action="store_true",
                        help="gives each node a mount that blocks calls, and a fence agent")
    parser.add_argument("--cephfs", action="store_true", help="gives each node a ceph-fuse mount")
    parser.add_argument("--moves", action="store_true", help="uses the public addresses")
    parser.add_argument("--failover", action="store_true", help="checks handles and listings")
    parser.add_argument("--channels", action="store_true", help="uses SMB multichannel")
    parser.add_argument("--attributes", action="store_true", help="checks cached attributes")
    parser.add_argument("--recycle-bin", action="store_true", help="gives the share one")
    parser.add_argument("--exclusive", action="store_true", help="declares the storage access so")
    parser.add_argument("--storage-delay", type=float, default=0, help="seconds per call of --fuse")
    parser.add_argument("--check-only", action="store_true", help="checks the existing history")
    arguments = parser.parse_args()
    if arguments.channels and not (arguments.moves or arguments.failover):
        parser.error("--channels requires --moves or --failover")
    if (arguments.fuse or arguments.cephfs) and "join" in (arguments.episodes or ()):
        parser.error("the episode `join` supports neither --fuse nor --cephfs")
    return arguments


def prepare_share(cluster, roles, arguments):
    def run_cli(*words, **options):
        promise_cluster.run_command(promise_cluster.BUILD_DIRECTORY / "bin/godwit", "--config",
                                    cluster.config_path, *words, **options)

    for user in (continuity_load.OWNER, continuity_load.OUTSIDER):
        run_cli("user", "add", user, input=continuity_load.PASSWORD)
        run_cli("share", "access", "data", user, "write")
    run_cli("acl", "set", "data", "allow:Everyone:full")
    if not arguments.moves or arguments.channels:  # The other loads have no persistent handle.
        run_cli("share", "set", "data", "--continuously-available", "yes")
    if arguments.failover:  # An expiry would hide a missing break of a directory lease.
        run_cli("share", "set", "data", "--max-cache-age", 60)
    if arguments.attributes:
        run_cli("share", "set", "data", "--max-cache-age", attribute_load.MAX_CACHE_AGE)
    if arguments.exclusive:
        run_cli("share", "set", "data", "--storage-access", "exclusive")
    if arguments.recycle_bin:
        run_cli("share", "set", "data", "--recycle-days", 30)
    for role in roles:
        run_cli("mkdir", f"data/{role}")


def inject_faults(cluster, arguments):
    """Returns the violations."""
    generator = random.Random(arguments.seed)
    # The clients here unlock by themselves, and read no request.
    injector = ContinuityFaultInjector(cluster, generator, 0.2, unlock_requests={})
    default_names = (FAILOVER_EPISODES if arguments.failover
                     else MOVE_EPISODES if arguments.moves or arguments.attributes
                     else DEFAULT_EPISODES)
    names = arguments.episodes or default_names + (FUSE_EPISODES if arguments.fuse else [])
    deadline = 0 if arguments.once else time.monotonic() + arguments.duration
    schedule = names[::-1] if arguments.once else []
    while time.monotonic() < deadline or arguments.once and schedule:
        time.sleep(generator.uniform(1.5, 3))
        schedule = schedule or generator.sample(names, len(names))
        name, start = schedule.pop(), time.monotonic()
        try:
            injector.run_episode(name)
        except TimeoutError as error:
            return [("cluster_not_restored", f"episode={name}: {error}")]
        print(f"{start:.3f} episode={name} duration={time.monotonic() - start:.1f} s", flush=True)
    return []


def list_unplanned_exits(cluster):
    """A node that an overloaded host starves is killed by its timer, which is reported too."""
    return [
        ("daemon_crash" if code != -signal.SIGKILL else "node_killed_without_fault",
         f"node={node.id} time={exit_time:.3f} returncode={code}")
        for node in cluster.nodes for exit_time, code in node.exits
        if code != 0 and not (code == -signal.SIGKILL and any(
            node.id in fault.lethal_node_ids and fault.start <= exit_time <= fault.end + 4
            for fault in cluster.faults))]


def bind_storage(cluster, node, mount_point):
    node.prefix += ["unshare", "--mount", "sh", "-c", 'mount --bind "$1" "$2" && shift 2'
                    ' && exec "$@"', "sh", mount_point, cluster.storage_directory]


def mount_cephfs(cluster, ceph, directory):
    """The mounts are in this process's network namespace, so no fault reaches them."""
    shutil.rmtree(cluster.storage_directory)
    ceph.mount_client("checker", cluster.storage_directory)
    cluster.create_storage_directories()
    for node in cluster.nodes:
        ceph.mount_client(f"node{node.id}", mount_point := directory / f"mount-{node.id}")
        bind_storage(cluster, node, mount_point)


def record_history(arguments, directory):
    promise_cluster.enter_private_namespaces()
    # Separate FUSE mounts share no file locks, so their nodes must count as separate hosts.
    fencing = "command" if arguments.fuse or arguments.cephfs else arguments.fencing
    load_class, client_counts = (
        (failover_load.FailoverLoad, FAILOVER_CLIENT_COUNTS) if arguments.failover
        else (attribute_load.AttributeLoad, ATTRIBUTE_CLIENT_COUNTS) if arguments.attributes
        else (move_load.MoveLoad, MOVE_CLIENT_COUNTS) if arguments.moves
        else (continuity_load.ContinuityLoad, CLIENT_COUNTS))
    cluster = promise_cluster.Cluster(
        directory / "cluster", 5, fencing, ["smb.multichannel=true"] * arguments.channels,
        addresses_per_node=load_class.addresses_per_node)
    if arguments.channels:
        load_class, client_counts = channel_load.ChannelLoad, dict(client_counts, replayer=12)
    if arguments.failover:
        promise_cluster.Node.program_name = "godwitd-instrumented"
        os.environ["GODWIT_FAULT_CONTROL"] = str(directory / "control")
        cluster.control = create_control(directory / "control")
    with contextlib.ExitStack() as resources:
        cluster.storages = []
        for node in cluster.nodes if arguments.fuse else ():
            mount_point = directory / f"mount-{node.id}"
            cluster.storages.append(resources.enter_context(
                SlowStorage(cluster.storage_directory, mount_point, arguments.storage_delay, 32)))
            bind_storage(cluster, node, mount_point)
        if arguments.cephfs:
            mount_cephfs(cluster, resources.enter_context(
                CephStorage(directory / "ceph", "192.0.2.254")), directory)
        resources.enter_context(cluster)
        for storage in cluster.storages:
            resources.callback(storage.disable_rules)
        prepare_share(cluster, client_counts, arguments)
        stop_event = threading.Event()
        load = load_class(cluster.config_path, arguments.seed, cluster.storages, stop_event)
        load.addresses_per_node = cluster.addresses_per_node
        load.data_directory, load.has_recycle_bin = cluster.data_directory, arguments.recycle_bin
        with concurrent.futures.ThreadPoolExecutor() as executor:
            clients = executor.submit(asyncio.run, load.run_clients(client_counts))
            try:
                failures = inject_faults(cluster, arguments)
            finally:
                stop_event.set()
            failures += [("client_hangs", name) for name in clients.result()]
        counters = cluster.sample_counters()
        print("counters:", {name: count for name, count in counters.items()
                            if "move" in name or "confirmed" in name or name.startswith("addresses")
                            or name in move_checker.REQUIRED_COUNTERS})
        failures += [("mechanism_not_exercised", name) for name in move_checker.REQUIRED_COUNTERS
                     if arguments.moves and arguments.fuse and not counters.get(name)]
        time.sleep(15)  # The handles of lost sessions end, and with them the pending deletions.
        stored_files = {str(path.relative_to(cluster.data_directory)): path.read_bytes()
                        for pattern in ("*/*", f"{continuity_checker.RECYCLE_BIN}/*/*/remover/*")
                        for path in cluster.data_directory.glob(pattern) if path.is_file()}
        if arguments.failover:
            print("moves outside all faults:", sum(
                not any(fault.start <= move_time <= fault.end + 1 for fault in cluster.faults)
                for move_time, _, _ in cluster.list_log_events("(handed SMB connections) over")))
        cluster.record_log_events().assign_hosts(load.sessions)
        failures += list_unplanned_exits(cluster)
    (directory / "run.pickle").write_bytes(pickle.dumps((cluster.faults, stored_files, failures)))
    (directory / "0.history").write_bytes(pickle.dumps((load.sessions, load.operations)))


def print_counts(title, values):
    print(f"{title}:", ", ".join(
        f"{key}={count}" for key, count in sorted(collections.Counter(values).items())))


def main():
    arguments = parse_arguments()
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    gc.disable()
    sys.setrecursionlimit(20000)
    directory = arguments.output_directory.resolve()
    if not arguments.check_only:
        directory.mkdir(parents=True)
        record_history(arguments, directory)
    faults, stored_files, failures = pickle.loads((directory / "run.pickle").read_bytes())
    sessions, operations = pickle.loads((directory / "0.history").read_bytes())
    for session in sessions:
        session.has_crashed = session.lost and move_checker.has_failed_host(session, faults)
    checker = (failover_checker if arguments.failover
               else attribute_checker if arguments.attributes
               else move_checker if arguments.moves else continuity_checker)
    mutations = checker.MUTATIONS + (
        [continuity_checker.RECYCLE_BIN_MUTATION] if arguments.recycle_bin else [])
    mutations += channel_checker.MUTATIONS if arguments.channels else []
    report, undetected_rules = continuity_checker.check_history(
        operations, stored_files, faults, checker.CHECKS_BY_ROLE | channel_checker.CHECKS_BY_ROLE,
        mutations)
    # A short run can lack a suitable history for some mutations.
    if arguments.once and len(undetected_rules) <= len(mutations) // 4:
        print(f"mutations without a suitable history: {undetected_rules}")
        undetected_rules = []
    if arguments.channels:
        undetected_rules += channel_checker.check_channels(sessions, report)
    if checker is not continuity_checker:
        undetected_rules += move_checker.check_sessions(sessions, operations, faults, report)
    violations = failures + report.violations
    (directory / "findings.txt").write_text(
        "".join(f"{rule}: {description}\n" for rule, description in violations))
    print_counts("faults", (fault.name for fault in faults))
    print_counts("statuses", (each.status or "unanswered" for each in operations))
    print_counts("coverage", report.counts)
    print(f"mutated histories: {len(mutations)}, undetected={undetected_rules}")
    print_counts("violations by rule", (rule for rule, _ in violations))
    print(f"violations: {len(violations)} in {len(operations)} random operations with"
          f" {len(faults)} faults; expected 0; see {directory / 'findings.txt'}")
    return 1 if violations else 2 if undetected_rules else 0


if __name__ == "__main__":
    sys.exit(main())
