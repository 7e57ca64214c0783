"""Checks that pairs of concurrent requests are serializable, with and without a node's death.

A request of node 0 is blocked at each of its storage calls in turn, and a request of node 1 is sent
meanwhile.
With --mode kill, node 0 is then killed; with --mode error, the call fails.
The answers and the final state must equal those of a serial execution
on the same cluster. Run it as root from a checkout's root. The exit status is 1 after a difference.
"""

import argparse
import concurrent.futures
import errno
import itertools
import os
import random
import signal
import sys
import time

sys.dont_write_bytecode = True

import storage_cluster  # noqa: E402
import godwit  # noqa: E402

MUTATING_CALLS = (
    "unlink rmdir rename link create mkdir setattr write fsync fsyncdir setxattr".split()
)
BATCH_SIZE = 30
# (verb, name of the handle or new entry, target name). `a` and `a2` are links of one file; `sub` is
# a directory.
FIRST_REQUESTS = [
    ("close_deleted", "a"),
    ("close_deleted", "b"),
    ("close_deleted", "sub"),
    ("undelete", "b"),
    ("delete", "b"),
    ("rename", "a", "c"),
    ("rename", "b", "c"),
    ("rename", "b", "B"),
    ("rename", "sub", "c"),
    ("replace", "a", "b"),
    ("replace", "b", "a"),
    ("link", "b", "c"),
    ("replace_with_link", "a", "b"),
    ("replace_with_link", "b", "a"),
    ("create", "c"),
    ("overwrite_if", "b"),
    ("mkdir", "c"),
    ("append", "b"),
    ("truncate", "b"),
    ("set_read_only", "b"),
    ("append", "a"),
]
SECOND_REQUESTS = [
    ("delete", "a"),
    ("delete", "a2"),
    ("delete", "b"),
    ("close_deleted", "a"),
    ("close_deleted", "a2"),
    ("close_deleted", "b"),
    ("undelete", "b"),
    ("rename", "a2", "a"),
    ("rename", "a2", "c"),
    ("rename", "b", "d"),
    ("rename", "a2", "b"),
    ("replace", "b", "a"),
    ("replace", "a2", "b"),
    ("replace", "a2", "c"),
    ("replace", "a", "b"),
    ("link", "a2", "a"),
    ("link", "b", "c"),
    ("link", "a2", "b"),
    ("replace_with_link", "a2", "b"),
    ("replace_with_link", "b", "a"),
    ("create", "a"),
    ("create", "b"),
    ("create", "c"),
    ("overwrite_if", "b"),
    ("overwrite_if", "c"),
    ("open_if", "b"),
    ("open_if", "c"),
    ("mkdir", "sub"),
    ("mkdir", "c"),
    ("rename", "sub", "d"),
    ("create", "sub/x"),
    ("create", "c/x"),
    ("append", "b"),
    ("truncate", "b"),
    ("set_read_only", "b"),
    ("append", "a"),
]
OPEN_VERBS = ("create", "overwrite_if", "open_if", "mkdir")
SERIAL_ORDERS = {
    "kill": ["12C", "1C2", "21C", "2C", "C2"],
    "error": ["12C", "21C", "2C"],
    "interleave": ["12C", "21C"],
}
case_ids = itertools.count()


def get_result(function):
    try:
        return function()
    except godwit.Error as error:
        return error.status.name if error.status is not None else type(error).__name__


class Request:
    def __init__(self, session, directory, description, marker):
        self.session, self.directory, self.marker, self.handle = session, directory, marker, None
        self.verb, self.name, self.target = (*description, None)[:3]
        if self.verb not in OPEN_VERBS:
            access = "a" if self.verb == "append" else "rd" if self.name == "sub" else "rwdm"
            self.handle = session.open(
                "data", f"{directory}/{self.name}", access, "rwd", directory=self.name == "sub"
            )

    def prepare_deletion(self):
        if self.verb in ("close_deleted", "undelete"):
            self.handle.set_info(is_delete_pending=True)

    def send_request(self):
        verb, handle, target = self.verb, self.handle, f"{self.directory}/{self.target}"
        if verb in OPEN_VERBS:
            self.handle = self.session.open(
                "data",
                f"{self.directory}/{self.name}",
                "r" if verb == "mkdir" else "rw",
                "rwd",
                "create" if verb == "mkdir" else verb,
                directory=verb == "mkdir",
            )
            return self.handle.action
        {
            "close_deleted": handle.close,
            "delete": lambda: handle.set_info(is_delete_pending=True),
            "undelete": lambda: handle.set_info(is_delete_pending=False),
            "rename": lambda: handle.rename(target),
            "replace": lambda: handle.rename(target, True),
            "link": lambda: handle.link(target),
            "replace_with_link": lambda: handle.link(target, True),
            "set_read_only": lambda: handle.set_info(is_read_only=True),
            "append": lambda: handle.write(0, self.marker),
            "truncate": lambda: handle.truncate(0),
        }[verb]()
        return "SUCCESS"

    def close_handle(self):
        return self.handle and get_result(self.handle.close)


class Case:
    def __init__(self, cluster, sessions, key):
        self.key, self.sessions, self.directory = key, sessions, f"case{next(case_ids):07}"
        self.path = path = cluster.backing_directory / self.directory
        sessions[1].mkdir("data", self.directory)
        sessions[1].mkdir("data", f"{self.directory}/sub")
        for name in "ab":
            with sessions[1].open("data", f"{self.directory}/{name}", "w", "", "create") as handle:
                handle.write(0, name.upper().encode())
        sessions[1].link("data", f"{path.name}/a", f"{path.name}/a2")
        self.readers = [
            sessions[2].open("data", f"{path.name}/{name}", "r", "rwd") for name in "ab" if key[2]
        ]
        self.first, self.second = (
            Request(sessions[index], path.name, key[index], b"%d" % index) for index in (0, 1)
        )
        self.first.prepare_deletion()
        self.second.prepare_deletion()
        sessions[2].listdir("data", self.directory)  # Fills the directory's record.

    def read_names(self):
        def read_file(name):
            with self.sessions[2].open("data", f"{self.directory}/{name}", "r", "rwd") as handle:
                return "directory" if handle.info.is_directory else handle.read(0, 9)

        def describe_info(info):
            return () if info.is_directory else (info.size, info.is_read_only)

        entries = [
            (
                name,
                describe_info(info),
                describe_info(self.sessions[2].stat("data", f"{self.directory}/{name}")),
            )
            for name, info in self.sessions[2].scandir("data", self.directory)
        ]
        return {
            name: (listed, stated, get_result(lambda: read_file(name)))
            for name, listed, stated in entries
        }

    def read_state(self):
        """The second request's handle writes, which shows the file that it refers to."""
        state = {"open": self.read_names()}
        if (
            self.second.handle
            and self.second.verb not in ("close_deleted", "mkdir")
            and self.second.name != "sub"
        ):
            state["write"] = get_result(lambda: self.second.handle.write(4, b"W"))
        state["readers"] = [get_result(lambda: handle.read(0, 9)) for handle in self.readers]
        state["closes"] = [
            self.second.close_handle(),
            *(get_result(handle.close) for handle in self.readers),
        ]
        state["closed"] = self.read_names()
        state["stored"] = sorted(os.listdir(self.path))
        return state


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mode", choices=SERIAL_ORDERS, default="kill")
    parser.add_argument("--duration", type=float, default=240)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--pause", action="store_true", help="pauses the readers' node for 0.6 s at the kill"
    )
    parser.add_argument(
        "--before-effect",
        action="store_true",
        help="blocks or fails the call before it is executed",
    )
    arguments = parser.parse_args()
    is_kill, generator = arguments.mode == "kill", random.Random(arguments.seed)
    has_error = arguments.mode == "error" or is_kill and arguments.before_effect
    pool = concurrent.futures.ThreadPoolExecutor(3 * BATCH_SIZE)
    serial_outcomes, case_count, difference_count = {}, 0, 0
    with storage_cluster.start_storage_cluster(5 if arguments.pause else 3) as cluster:
        sessions = [godwit.connect(cluster.config_path, node=index) for index in range(3)]
        calls = [] if arguments.mode == "interleave" else MUTATING_CALLS

        def run_serially(key, order):
            if (key, order) not in serial_outcomes:
                case, results = Case(cluster, sessions, key), {}
                for step in order:
                    results[step] = get_result(
                        {
                            "1": case.first.send_request,
                            "2": case.second.send_request,
                            "C": case.first.close_handle,
                        }[step]
                    )
                serial_outcomes[key, order] = (
                    None if is_kill else results.get("1", "UNEXPECTED_IO_ERROR"),
                    results["2"],
                    case.read_state(),
                )
            return serial_outcomes[key, order]

        def check_case(case):
            outcome = (
                None if is_kill else case.results[0].result(),
                case.results[1].result(),
                case.read_state(),
            )
            start = int(
                outcome[0] == "UNEXPECTED_IO_ERROR" and arguments.mode == "error"
            )  # That status states no outcome.
            if any(
                run_serially(case.key, order)[start:] == outcome[start:]
                for order in SERIAL_ORDERS[arguments.mode]
            ):
                return 0
            print(
                f"DIFFERENCE {case.key} call={case.blocked_call}\n  actual {outcome}",
                *(
                    f"\n  {order:6} {run_serially(case.key, order)}"
                    for order in SERIAL_ORDERS[arguments.mode]
                ),
                flush=True,
            )
            return 1

        schedule = []
        for first, has_readers in itertools.product(FIRST_REQUESTS, (False, True)):
            case = Case(cluster, sessions, (first, ("create", "c"), has_readers))
            with cluster.first_storage.add_rule(*calls, path=f"*{case.directory}*") as rule:
                case.first.send_request()
                operations = [operation for operation, _ in rule.get_calls()]
            case.first.close_handle()
            case.read_state()
            schedule += [
                ((first, second, has_readers), index)
                for second in SECOND_REQUESTS
                for index, operation in enumerate(operations)
                if not operation.startswith("release")
                and not (arguments.mode == "error" and operation == "fsync")
            ]  # That fails all writers (DATA-4).
        generator.shuffle(schedule)
        print(f"scheduled_count={len(schedule)}", flush=True)
        deadline = time.monotonic() + arguments.duration
        while schedule and time.monotonic() < deadline:
            batch, schedule = schedule[:BATCH_SIZE], schedule[BATCH_SIZE:]
            cases = list(pool.map(lambda entry: Case(cluster, sessions, entry[0]), batch))
            for case, (_, index) in zip(cases, batch):
                case.rule = cluster.first_storage.add_rule(
                    *calls,
                    path=f"*{case.directory}*",
                    block=True,
                    after_effect=not arguments.before_effect,
                    skip_count=index,
                    max_count=1,
                    error=errno.EIO if has_error else 0,
                )
                case.results = [pool.submit(get_result, case.first.send_request)]
            time.sleep(0.15)
            for case, (_, index) in zip(cases, batch):
                case.blocked_call = index, case.rule.get_calls()[index:index + 1]
                case.results.append(pool.submit(get_result, case.second.send_request))
            time.sleep(0.15)
            if arguments.pause:
                cluster.nodes[2].send_signal(signal.SIGSTOP)
            if is_kill:
                cluster.nodes[0].kill_process(wait=False)
            for case in cases:
                case.rule.disable()
            if arguments.pause:
                time.sleep(0.6)
                cluster.nodes[2].send_signal(signal.SIGCONT)
            _, unanswered = concurrent.futures.wait([case.results[1] for case in cases], 6)
            if unanswered:
                print(
                    "NO ANSWER",
                    [
                        (case.key, case.blocked_call)
                        for case in cases
                        if case.results[1] in unanswered
                    ],
                )
                difference_count += len(unanswered)
                for case in [case for case in cases if case.results[1] in unanswered]:
                    for handle in case.readers:
                        handle.close()
                    cases.remove(case)
            concurrent.futures.wait([case.results[0] for case in cases], 20)
            if is_kill:
                time.sleep(0.2)
                cluster.restore_nodes()
                get_result(sessions[0].close)
                sessions[0] = godwit.connect(cluster.config_path, node=0)
            else:
                list(pool.map(lambda case: case.first.close_handle(), cases))
            difference_count += sum(pool.map(check_case, cases))
            case_count += len(cases)
        exit_codes = {code for node in cluster.nodes for _, code in node.exits}
    print(
        f"case_count={case_count} difference_count={difference_count} exit_codes={exit_codes}",
        flush=True,
    )
    os._exit(1 if difference_count else 0)


main()
