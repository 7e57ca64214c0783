"""The faults and the operator's commands of the sweep. Each `run_*` method is one event."""

import asyncio
import contextlib
import re
import signal
import subprocess
from time import monotonic

from desktop_load import Loss
from local_cluster import LOCK_RELEASE_TIMEOUT
from outage_scenarios import run_scenarios
from promise_clients import ClientContext
from promise_cluster import SMB_PORT, get_node_host, wait_until

FAULT_DURATION = 8  # Seconds. It exceeds the time to an eviction.
UPLOADER_COUNT, UPLOAD_SIZE_MIB = 600, 8
EXPECTED_FINDING_PATTERN = r"the table \[testing\]|no test has fenced"


class LimitEvents:
    """An event raises RuntimeError or TimeoutError if a command fails."""

    def __init__(self, load, outage_duration):
        self.load, self.cluster, self.outage_duration = load, load.cluster, outage_duration
        self.node = self.cluster.loaded_node
        self.failed_node_ids, self.stopped_node_ids = set(), set()

    @classmethod
    def list_names(cls):
        return [name.removeprefix("run_") for name in vars(cls) if name.startswith("run_")]

    async def execute_command(self, *arguments):
        return await asyncio.to_thread(self.cluster.run_checked, *arguments)

    async def query_json(self, *arguments):
        return await asyncio.to_thread(self.cluster.run_json, *arguments)

    def expect_count(self, description, count, expected_count):
        if count != expected_count:
            self.load.report_violation(f"{description}: {count}; expected {expected_count}")

    async def wait_for_exit(self, process):
        await asyncio.to_thread(wait_until, lambda: process.returncode is not None,
                                "the daemon's exit", 300)

    async def fail_node(self, node, inject_fault):
        """The node stays down until its desktops work elsewhere."""
        self.failed_node_ids.add(node.id)
        desktops = self.load.list_desktops(node)
        for desktop in desktops:
            desktop.allowed_loss = Loss.CONNECTION
        node.may_start.clear()
        self.cluster.storage.expect_fence(node.id)
        process, start_time = node.process, monotonic()
        await inject_fault()
        await asyncio.wait_for(self.load.wait_for_waiters(desktops), 200)
        release_time = max(self.load.grant_times) - start_time
        self.load.record_maximum("release_s", release_time)
        outage_duration = self.outage_duration * ("outage_step" in self.load.statistics)
        if release_time > LOCK_RELEASE_TIMEOUT + outage_duration:
            self.load.report_delay(f"a dead node's locks stayed for {release_time:.1f} s")
        process.kill()  # An evicted node restarts by itself, but its mount may be fenced.
        await self.wait_for_exit(process)
        await asyncio.to_thread(self.cluster.storage.replace_fenced_mount, node.id)
        await self.wait_for_desktops()
        node.may_start.set()

    async def wait_for_desktops(self):
        self.load.is_active = False
        await self.load.wait_until_idle()
        self.load.is_active = True

    async def signal_node(self, node, signal_number):
        node.send_signal(signal_number)

    async def run_kill(self):
        await self.fail_node(self.node, lambda: self.signal_node(self.node, signal.SIGKILL))

    async def run_kill_peer(self):
        peer = self.cluster.peer
        await self.fail_node(peer, lambda: self.signal_node(peer, signal.SIGKILL))

    async def run_interrupt(self):
        await self.fail_node(self.node, lambda: self.signal_node(self.node, signal.SIGINT))

    async def run_pause(self, duration=FAULT_DURATION):
        await self.fail_node(self.node, lambda: self.pause_node(duration))

    async def run_short_pause(self):
        await self.pause_node(1)

    async def pause_node(self, duration):
        self.node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(duration)
        self.node.send_signal(signal.SIGCONT)

    async def run_partition(self):
        async def isolate_node():
            others = [node for node in self.cluster.nodes if node is not self.node]
            await asyncio.to_thread(self.cluster.drop_packets, others, [self.node])
            await asyncio.to_thread(self.cluster.drop_packets, [self.node], others)
            await asyncio.sleep(FAULT_DURATION)
            await asyncio.to_thread(self.cluster.restore_network)

        await self.fail_node(self.node, isolate_node)

    async def run_stall(self):
        with self.cluster.storage.block_calls():
            await asyncio.sleep(self.outage_duration)

    async def upload_beside(self, run_event):
        desktops = self.load.list_desktops(self.node)[:UPLOADER_COUNT]
        self.load.upload_barrier = asyncio.Barrier(len(desktops) + 1)
        uploads = asyncio.gather(*(desktop.upload_file(UPLOAD_SIZE_MIB) for desktop in desktops))
        await self.load.upload_barrier.wait()
        await run_event()
        await uploads

    async def run_upload(self):
        await self.upload_beside(lambda: asyncio.sleep(0))

    async def run_upload_in_stall(self):
        await self.upload_beside(self.run_stall)

    async def run_upload_in_drain(self):
        await self.upload_beside(self.run_drain)

    async def run_stall_in_requests(self):
        case_count, failures = await run_scenarios(self.cluster.storage, self.outage_duration)
        self.load.statistics["cases"] = case_count
        self.load.violations.update(failures)

    async def stall_at_step(self, step_index):
        """Starts an outage at the call with `step_index` of those that change the cluster log."""
        with self.cluster.storage.record_log_calls() as list_calls:
            while len(calls := list_calls()) <= step_index:
                await asyncio.sleep(0.002)
        self.load.statistics["outage_step"] = len(calls) - 1
        await self.run_stall()

    async def move_and_return(self, verb):
        start_time = monotonic()
        await self.execute_command("node", verb, self.node.id)
        self.load.record_maximum("command_s", monotonic() - start_time)
        sessions = (await self.query_json("session", "list"))["sessions"]
        self.expect_count(f"sessions of the node after `node {verb}`",
                          sum(session["node"] == self.node.id for session in sessions), 0)
        await self.execute_command("node", "enable", self.node.id)

    async def run_drain(self):
        await self.move_and_return("drain")

    async def run_restart(self):
        self.stopped_node_ids.add(self.node.id)
        await self.execute_command("node", "restart", self.node.id)

    async def run_stop(self):
        self.stopped_node_ids.add(self.node.id)
        process, start_time = self.node.process, monotonic()
        process.terminate()
        await self.wait_for_exit(process)
        self.load.record_maximum("command_s", monotonic() - start_time)
        self.expect_count("exit code after SIGTERM", process.returncode, 0)

    async def run_ban(self):
        self.stopped_node_ids.add(self.node.id)
        await self.move_and_return("ban")

    async def run_remove_node(self):
        self.stopped_node_ids.add(self.node.id)
        await self.move_and_return("remove")

    async def run_add_node(self):
        await asyncio.to_thread(self.cluster.add_host)

    async def run_add_share(self):
        await asyncio.to_thread(self.cluster.add_share, "third")
        await self.execute_command("share", "remove", "third")

    async def run_set_share(self):
        for options in (["--recycle-days=1", "--traverse-check=yes", "--storage-access=exclusive"],
                        ["--recycle-days=0", "--traverse-check=no", "--storage-access=shared"]):
            await self.execute_command("share", "set", "data", *options)
            await self.execute_command("share", "refresh", "data")
            await asyncio.sleep(3)

    def select_victims(self, predicate):
        victims = list(filter(predicate, self.load.desktops))
        for desktop in victims:
            desktop.allowed_loss = Loss.EVERYTHING
        return victims

    async def run_remove_share(self):
        self.select_victims(lambda desktop: desktop.share == "second")
        await self.execute_command("share", "remove", "second")
        await asyncio.sleep(3)
        await asyncio.to_thread(self.cluster.add_share, "second")

    async def run_disable_user(self):
        user = self.load.users[1]
        victims = self.select_victims(lambda desktop: desktop.user == user)
        await self.execute_command("user", "disable", user)
        sessions = (await self.query_json("session", "list", "--user", user))["sessions"]
        self.expect_count("sessions of a disabled user", len(sessions), 0)
        are_free = await asyncio.gather(*map(self.load.is_record_free, victims))
        self.expect_count("locks of a disabled user", are_free.count(False), 0)
        await self.execute_command("user", "enable", user)

    def count_files(self, share=None):
        return sum(len(desktop.files) - 1 for desktop in self.load.desktops
                   if share in (None, desktop.share))

    async def run_who(self):
        answer = await self.query_json("who", "data")
        self.expect_count("documents in `who`",
                          sum("document" in handle["path"] for handle in answer["handles"]),
                          self.count_files("data"))

    async def run_list_sessions(self):
        sessions = (await self.query_json("session", "list"))["sessions"]
        self.expect_count("desktops in `session list`",
                          sum(session["user"] in self.load.users for session in sessions),
                          len(self.load.desktops))
        await self.execute_command("session", "show", sessions[len(sessions) // 2]["session"])
        await self.execute_command("hot-files")

    async def run_list_files(self):
        """As Computer Management does."""
        settings = ClientContext(self.cluster.config_path).settings
        result = await asyncio.to_thread(
            subprocess.run,
            ["rpcclient", "--configfile=/dev/null", f"--port={SMB_PORT}",
             "--command=netfileenum 3",
             f"--user={settings['user']}%{settings['password']}",
             get_node_host(self.cluster.observer.id)], capture_output=True, text=True)
        self.expect_count(f"documents in NetFileEnum {result.stdout[-60:] * result.returncode}",
                          result.stdout.count("document"), self.count_files())

    async def close_forcibly(self, kind):
        for desktop in self.select_victims(lambda each: each in self.load.desktops[3:8]):
            path = f"{desktop.share}/{desktop.files[1].path}"
            [handle] = (await self.query_json("who", path))["handles"]
            await self.execute_command(kind, "close", handle[kind])
            remaining = (await self.query_json("who", path))["handles"]
            self.expect_count(f"handles after `{kind} close`",
                              sum(each["handle"] == handle["handle"] for each in remaining), 0)

    async def run_close_handle(self):
        await self.close_forcibly("handle")

    async def run_close_session(self):
        await self.close_forcibly("session")

    async def run_restore(self):
        path = self.cluster.directory / "backup"
        with contextlib.suppress(FileNotFoundError):
            path.unlink()
        await self.execute_command("db", "backup", path)
        await self.execute_command("db", "restore", path, "--with-identities")

    async def run_doctor(self):
        result = await asyncio.to_thread(self.cluster.run_cli, self.cluster.observer, "doctor",
                                         timeout=120)
        for line in result.stdout.splitlines():
            if re.search(r"node \d+:", line) and not re.search(EXPECTED_FINDING_PATTERN, line):
                self.load.report_violation(f"`doctor` reported: {line.strip()[:200]}")
        self.expect_count("exit code of `doctor`", result.returncode, 10)
