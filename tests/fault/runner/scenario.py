"""The definition of a scenario, and its execution."""

import contextlib
import dataclasses
import json
import sys
import time
from collections.abc import Callable
from pathlib import Path

from fence_agent import SLOW_FENCE_DELAY

from .cluster import Cluster
from .experiment import Experiment
from .load import STOP_TIMEOUT, Load, LoadSize
from .log_events import record_log_events
from .network import LoopbackNetwork, NamespaceNetwork
from .programs import PROGRAM_DIRECTORY, ScenarioFailure, run_command
from .storage import LocalStorage

FENCE_AGENT = Path(__file__).resolve().parents[1] / "fence_agent.py"
UNMET_PREFIX = "unmet: "
DEADLOCK_PREFIX = "the storage stopped answering: "

# A history without these answers would satisfy the rules vacuously.
FILE_ANSWERS = (
    "lock LOCK_NOT_GRANTED",
    "lock SUCCESS",
    "open SHARING_VIOLATION",
    "rename SUCCESS",
    "write SUCCESS",
)


@dataclasses.dataclass(frozen=True)
class Scenario:
    name: str
    inject_faults: Callable[[Experiment], None]
    node_count: int = 3
    load_size: LoadSize = LoadSize()
    is_quick: bool = False  # Part of scripts/test.
    needs_root: bool = False  # Runs in network and mount namespaces.
    needs_whole_host: bool = False  # Runs after the others, alone.
    storage: type[LocalStorage] = LocalStorage
    # "process", "cephfs", or a behavior of fence_agent.py. With all but the first, the nodes
    # behave as if each had its own host, so they cannot prove each other's death.
    fencing: str = "process"
    settings: tuple[str, ...] = ()
    prepare_cluster: Callable[[Cluster], None] = lambda cluster: None
    required_answers: tuple[str, ...] = ()  # Of each protocol, besides FILE_ANSWERS.
    unmet_rule: str | None = None  # A rule that the server is known to violate here.
    defect: str | None = None  # See daemon/defects.cmake.
    expected_rule: str | None = None  # The rule that must detect the defect.

    @property
    def description(self):
        return self.inject_faults.__doc__.splitlines()[0]

    def run_check(self, directory, seed, settings):
        return run_scenario(self, directory, seed, settings)


SCENARIOS = {}


def register_scenario(name, **options):
    """Decorates a function that injects faults; `options` are fields of Scenario."""

    def register_function(inject_faults):
        SCENARIOS[name] = Scenario(name, inject_faults, **options)
        return inject_faults

    return register_function


def get_fencing_settings(scenario, directory):
    if scenario.fencing == "process":
        return []
    settings = [f"{host}:testing.host_id=host-{host}" for host in range(scenario.node_count)]
    if scenario.fencing == "cephfs":
        return settings
    agent = json.dumps([sys.executable, str(FENCE_AGENT), scenario.fencing, str(directory)])
    return [*settings, "cluster.fencing=command", f"cluster.fence_agent={agent}"]


def resolve_deadlock(experiment):
    """Restarts a storage that has deadlocked, and returns its evidence of that, or None."""
    deadlock = experiment.cluster.storage.find_deadlock()
    if deadlock:
        start_ns = experiment.cluster.storage.get_deadlock_start_time()
        with experiment.record_fault("deadlock", start_ns=start_ns, extends_deadlines=True):
            experiment.cluster.storage.restart_servers()
            experiment.cluster.wait_until_all_active()
    return deadlock


def record_history(scenario, directory, seed, settings):
    """Returns the problems that need no checker, and any deadlock of the storage."""
    if scenario.needs_root:
        network = NamespaceNetwork(directory, scenario.node_count + 1)
    else:
        network = LoopbackNetwork()
    settings = [*get_fencing_settings(scenario, directory), *scenario.settings, *settings]
    storage = scenario.storage(directory, network, scenario.node_count)
    cluster = Cluster(directory, network, storage, scenario.node_count, settings, scenario.defect)
    load = Load(directory, cluster.configuration_path, scenario.load_size, seed)
    fence_delay = SLOW_FENCE_DELAY if scenario.fencing == "slow" else 0
    experiment = Experiment(cluster, load, network, directory / "faults.jsonl", seed, fence_delay)
    addresses = [network.get_public_address(node.id).partition("/")[0] for node in cluster.nodes]
    problems, deadlock = [], None
    with contextlib.ExitStack() as stack:
        stack.enter_context(record_log_events(cluster.nodes, addresses, directory / "faults.jsonl"))
        stack.callback(cluster.stop)
        stack.callback(load.stop, timeout=0)
        stack.callback(load.request_stop)
        try:
            storage.start()
            scenario.prepare_cluster(cluster)
            cluster.start()
            load.start()
            time.sleep(1)
            scenario.inject_faults(experiment)
            cluster.wait_until_all_active()
        except ScenarioFailure as failure:
            if not (deadlock := resolve_deadlock(experiment)):
                # The scenario has failed. Its report must not blame the cluster for this kill.
                with experiment.record_fault("abort", clients=load.clients, extends_deadlines=True):
                    load.stop(timeout=0)
                return [str(failure), *experiment.describe_unexpected_exits()], None
        try:
            load.request_stop()
            if not load.wait_for_exits() and not deadlock:
                deadlock = resolve_deadlock(experiment)
            load.stop(timeout=STOP_TIMEOUT if deadlock else 0)
            load.read_back_values()
        except ScenarioFailure as failure:
            problems.append(str(failure))
        return problems + experiment.describe_unexpected_exits(), deadlock


def check_history(scenario, directory):
    checker = PROGRAM_DIRECTORY / "godwit-check-history"
    histories = sorted(directory.glob("*.history"))
    result = run_command(checker, "--faults", directory / "faults.jsonl", *histories, check=False)
    if not result.stdout:
        raise ScenarioFailure(f"the checker exited with code {result.returncode}: {result.stderr}")
    (directory / "report.json").write_text(result.stdout)
    return json.loads(result.stdout)


def list_required_answers(scenario):
    protocols = ("native", "smb") if scenario.load_size.smb_session_count > 0 else ("native",)
    answers = FILE_ANSWERS + scenario.required_answers
    file_answers = [f"{protocol} {answer}" for protocol in protocols for answer in answers]
    return ["native commit SUCCESS", *file_answers]


def run_scenario(scenario, directory, seed, settings):
    """Returns a summary line, and the list of problems apart from the scenario's unmet rule."""
    problems, deadlock = record_history(scenario, directory, seed, settings)
    try:
        report = check_history(scenario, directory)
    except ScenarioFailure as failure:
        return "", [*problems, str(failure)]
    violations = report["violations"]
    if deadlock and not problems and not violations:
        return f"{DEADLOCK_PREFIX}{deadlock}", []
    if deadlock:
        problems.append(deadlock)
    if scenario.defect:
        summary = " ".join(f"{rule}={entry['count']}" for rule, entry in violations.items())
        if scenario.expected_rule in violations:
            return f"detected: {summary}", problems
        return summary, [*problems, f"expected a violation of {scenario.expected_rule}"]

    unmet_entry = violations.pop(scenario.unmet_rule, None)
    for rule, entry in violations.items():
        problems += [f"{rule} ({entry['count']}): {example}" for example in entry["examples"]]
    required_answers = list_required_answers(scenario)
    problems += [f"no {name}" for name in required_answers if name not in report["answer_counts"]]
    fields = ("operation_count", "queued_lock_count", "lost_session_count", "max_latency_ms")
    summary = " ".join(f"{field}={report[field]}" for field in fields)
    if unmet_entry:
        summary += f" {UNMET_PREFIX}{scenario.unmet_rule}={unmet_entry['count']}"
    return summary, problems
