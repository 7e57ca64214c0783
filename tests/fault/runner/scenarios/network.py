"""Partitions between nodes. Unless stated, clients and the storage still reach every node."""

import time

from ..experiment import DEAD_STATES
from ..load import LoadSize
from ..programs import wait_until
from ..scenario import register_scenario

# Longer than P3's deadline, so that the cluster has to recover while the partition lasts.
PARTITION_TIME = 16


def block_directions(experiment, *directions):
    """Each direction is a pair of node lists: senders and receivers."""
    for direction in directions:
        experiment.network.drop_packets(*([node.id for node in side] for side in direction))


def partition_network(experiment, possible_targets, *blocked_directions):
    with experiment.record_fault("partition", possible_targets):
        block_directions(experiment, *blocked_directions)
        time.sleep(PARTITION_TIME)
        experiment.network.restore_connectivity()


def exclude_nodes(experiment, excluded_nodes):
    return [node for node in experiment.nodes if node not in excluded_nodes]


@register_scenario("partition", is_quick=True, needs_root=True, fencing="succeed")
@register_scenario("partition-agent", needs_root=True, node_count=5, fencing="kill")
def isolate_node(experiment):
    """A node is cut off from the others, which must all survive."""
    for node in experiment.iterate_targets():
        others = exclude_nodes(experiment, [node])
        partition_network(experiment, [node], ([node], others), (others, [node]))


@register_scenario("partition-outbound", needs_root=True, node_count=4, fencing="succeed")
def drop_outbound_packets(experiment):
    """A node receives the others' packets, but its own are lost."""
    for node in experiment.iterate_targets():
        partition_network(experiment, [node], ([node], exclude_nodes(experiment, [node])))


@register_scenario("partition-inbound", needs_root=True, node_count=4, fencing="succeed")
def drop_inbound_packets(experiment):
    """A node's packets arrive, but it receives none from the others."""
    for node in experiment.iterate_targets():
        partition_network(experiment, [node], (exclude_nodes(experiment, [node]), [node]))


@register_scenario(
    "partition-partial", is_quick=True, needs_root=True, node_count=4, fencing="succeed"
)
def disconnect_two_nodes(experiment):
    """Two nodes cannot reach each other, but both reach all others."""
    for node in experiment.iterate_targets():
        peer = experiment.choose_node(node, experiment.cluster.get_master())
        partition_network(experiment, [node, peer], ([node], [peer]), ([peer], [node]))


@register_scenario(
    "partition-12-12",
    needs_root=True,
    node_count=24,
    fencing="succeed",
    load_size=LoadSize(session_count=72, smb_session_count=24, think_time_ms=100),
)
def split_cluster_evenly(experiment):
    """The cluster splits into two random halves. Only one loses sessions, until it is dead."""
    half = experiment.random.sample(experiment.nodes, 12)
    others = exclude_nodes(experiment, half)

    def find_dead_half():
        for observers, nodes in ((half, others), (others, half)):
            status = experiment.cluster.get_status(observers[0])
            if status and all(status["nodes"][node.id]["state"] in DEAD_STATES for node in nodes):
                return nodes
        return None

    dead_nodes = []
    with experiment.record_fault("partition"):
        with experiment.record_fault("eviction", dead_nodes):
            block_directions(experiment, (half, others), (others, half))
            end_time = time.monotonic() + PARTITION_TIME
            dead_nodes += wait_until(find_dead_half, "the death of one half", PARTITION_TIME - 1)
        time.sleep(max(end_time - time.monotonic(), 0))
        experiment.network.restore_connectivity()
    experiment.wait_until_settled()


@register_scenario("packet-loss", needs_root=True, node_count=4, fencing="succeed")
def lose_packets_of_one_node(experiment):
    """A node loses 45% of its packets to and from the others, which must all survive."""
    for node in experiment.iterate_targets():
        peer_ids = [peer.id for peer in exclude_nodes(experiment, [node])]
        with experiment.record_fault("packet loss", [node]):
            experiment.network.lose_packets(node.id, peer_ids, 45)
            time.sleep(40)
            experiment.network.restore_connectivity()
            experiment.cluster.wait_until_all_active()


@register_scenario("link-down", needs_root=True, node_count=2, fencing="succeed")
def disconnect_one_of_two_nodes(experiment):
    """One of two nodes loses its link but not the storage, and the other must survive."""
    for node in experiment.iterate_targets():
        with experiment.record_fault("link down", [node]):
            experiment.network.set_carrier(node.id, False)
            experiment.wait_until_declared_dead([node])
            time.sleep(PARTITION_TIME)
            experiment.network.set_carrier(node.id, True)


@register_scenario("silent-host", needs_root=True, fencing="succeed")
def silence_host(experiment):
    """A host loses power: neither peers nor clients see its connections end."""
    for node in experiment.iterate_targets():
        with experiment.fail_nodes("power loss", [node]):
            experiment.network.disconnect_host(node.id)
            node.kill_process()
            time.sleep(PARTITION_TIME)
            experiment.network.restore_connectivity()
