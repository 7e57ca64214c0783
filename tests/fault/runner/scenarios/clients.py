"""Clients that fail while they hold locks and wait for others."""

import signal
import time

from ..programs import run_command, wait_until
from ..scenario import register_scenario

# After this time without an answer, TCP fails a connection.
TCP_USER_TIMEOUT = 60


@register_scenario("client-crash", is_quick=True)
def kill_clients(experiment):
    """Client processes are killed, and their successors acquire the same files."""
    for client in list(experiment.load.clients):
        with experiment.record_fault("client crash", clients=[client]):
            client.process.kill()
        experiment.load.start_client(client.index)
        time.sleep(0.5)
    experiment.load.wait_until_ready()


@register_scenario("client-hang")
def pause_client(experiment):
    """A client process is paused for 20 s, and must keep its locks and queue positions."""
    client = experiment.random.choice(experiment.load.clients)
    with experiment.record_fault("client hang", delayed_clients=[client.name]):
        client.process.send_signal(signal.SIGSTOP)
        time.sleep(20)
        client.process.send_signal(signal.SIGCONT)
    experiment.wait_until_settled()


@register_scenario("client-stops-reading", is_quick=True, needs_root=True)
def pause_client_during_reads(experiment):
    """A client is paused with a full receive window, beyond TCP's timeout; it keeps its locks."""
    load = experiment.load
    load.clients[0].process.terminate()
    client = load.start_client(0, options=["--copying"])
    load.wait_until_ready()

    def has_zero_window():
        prefixes = [experiment.network.get_command_prefix(node.id) for node in experiment.nodes]
        return any("timer:(persist" in run_command(*prefix, "ss", "-to").stdout
                   for prefix in prefixes)

    def pause_during_copy():
        client.process.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        client.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        return has_zero_window()

    with experiment.record_fault("client hang", delayed_clients=[client.name]):
        wait_until(pause_during_copy, "a zero window")
        time.sleep(TCP_USER_TIMEOUT + 15)  # And the time for which a session can be resumed.
        client.process.send_signal(signal.SIGCONT)
    experiment.wait_until_settled()


@register_scenario("client-vanish", needs_root=True)
def disconnect_client(experiment):
    """A client's host disappears without closing its connections."""
    load = experiment.load
    host = len(experiment.nodes)
    load.clients[0].process.terminate()
    client = load.start_client(0, experiment.network.get_command_prefix(host))
    load.wait_until_ready()
    time.sleep(1)
    with experiment.record_fault("client vanish", clients=[client], delayed_clients=[client.name]):
        experiment.network.disconnect_host(host)
        client.process.kill()
        load.start_client(0)
        time.sleep(TCP_USER_TIMEOUT)
    load.wait_until_ready()
