"""Large clusters, and many faults in a row."""

import signal
import time

from ..load import LoadSize
from ..scenario import register_scenario
from .processes import pause_node


@register_scenario(
    "kill-23-of-24", node_count=24, load_size=LoadSize(session_count=72, think_time_ms=100)
)
def kill_all_nodes_but_one(experiment):
    """All nodes but one are killed, the master among them; the survivor loses no session."""
    survivor = experiment.choose_node(experiment.cluster.get_master())
    targets = [node for node in experiment.nodes if node is not survivor]
    with experiment.fail_nodes("kill", targets):
        for node in targets:
            node.send_signal(signal.SIGKILL)
        time.sleep(6)
    experiment.wait_until_settled()


@register_scenario(
    "contention",
    node_count=4,
    load_size=LoadSize(session_count=140, object_count=12, think_time_ms=0),
)
def saturate_cluster(experiment):
    """Clients without think time race for the same objects; no session may end."""
    time.sleep(20)


@register_scenario(
    "hot-file",
    node_count=24,
    needs_whole_host=True,
    load_size=LoadSize(
        session_count=600, smb_session_count=200, object_count=1, think_time_ms=1000
    ),
)
def fail_nodes_around_hot_file(experiment):
    """800 clients lock one file, while half of the nodes and then the other half are killed."""
    for targets in (experiment.nodes[:12], experiment.nodes[12:]):
        experiment.kill_nodes(*targets)
        experiment.wait_until_settled()


@register_scenario("random", node_count=6, load_size=LoadSize(session_count=60, think_time_ms=10))
def inject_overlapping_faults(experiment):
    """For 40 s, nodes fail without time to recover in between. Two nodes are spared."""
    targets = experiment.random.sample(experiment.nodes, 4)
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        node = experiment.random.choice(targets)
        duration = experiment.random.uniform(0, 4)
        fault = experiment.random.choice(("kill", "kill", "pause", "stall"))
        with experiment.record_fault(fault, [node]):
            if fault == "kill":
                node.kill_process()
            elif fault == "pause":
                pause_node(node, duration)
            else:
                node.control.is_storage_stalled = True
                time.sleep(duration)
                node.control.is_storage_stalled = False
        time.sleep(experiment.random.choice((0, 0.01, 0.1, 1, 2)))
    experiment.wait_until_settled()


@register_scenario(
    "thousand-processes",
    node_count=24,
    needs_whole_host=True,
    load_size=LoadSize(
        process_count=976,
        session_count=30_000,
        smb_session_count=6_000,
        object_count=100,
        think_time_ms=10_000,
    ),
)
def fail_nodes_at_office_scale(experiment):
    """24 nodes, 976 client processes, 36,000 simultaneous logons, 144,000 handles; 3 failures."""
    time.sleep(5)
    experiment.kill_nodes(experiment.cluster.get_master())
    experiment.wait_until_settled()
    node = experiment.choose_node()
    with experiment.fail_nodes("pause", [node]):
        node.send_signal(signal.SIGSTOP)
    experiment.wait_until_settled()
    clients = experiment.random.sample(experiment.load.clients, 20)
    with experiment.record_fault("client crash", clients=clients):
        for client in clients:
            client.process.kill()
    time.sleep(16)
