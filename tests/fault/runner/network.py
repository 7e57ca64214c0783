"""The networks on which a scenario's hosts run. A host is an index: a node ID, or one beyond."""

import ctypes
import os
import secrets

from .programs import run_command

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000


def can_create_namespaces():
    return run_command("unshare", "--net", "--mount", "true", check=False).returncode == 0


class LoopbackNetwork:
    """Random loopback addresses, which need no privilege."""

    settings = ()

    def __init__(self):
        self._prefix = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"

    def get_address(self, host):
        return f"{self._prefix}.{1 + host}"

    def get_public_address(self, host):
        return f"{self._prefix}.{101 + host}/8"

    def get_command_prefix(self, host):
        return []


class NamespaceNetwork:
    """One network namespace per host, on a bridge.

    The calling process moves to new network and mount namespaces, which contain the bridge. Nothing
    is visible outside them, and all of it ends with the process.
    """

    settings = ("public_interface=eth0",)
    bridge_address = "192.0.2.254"

    def __init__(self, directory, host_count):
        self._paths = [directory / f"network-{host}" for host in range(host_count)]
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "unshare")
        run_command("mount", "--make-rprivate", "/")
        self._configure_link([], "bridge0", self.bridge_address, "link add bridge0 type bridge")
        for host, path in enumerate(self._paths):
            path.touch()
            run_command("unshare", f"--net={path}", "true")
            creation = f"link add name eth0 type veth peer name port{host} netns {os.getpid()}"
            self._configure_link(
                self.get_command_prefix(host), "eth0", self.get_address(host), creation
            )
            run_command("ip", "link", "set", f"port{host}", "master", "bridge0", "up")

    def get_address(self, host):
        return f"192.0.2.{1 + host}"

    def get_public_address(self, host):
        return f"192.0.2.{101 + host}/24"

    def get_command_prefix(self, host):
        return ["nsenter", f"--net={self._paths[host]}"]

    def drop_packets(self, senders, receivers):
        addresses = ", ".join(map(self.get_address, senders))
        for host in receivers:
            self._add_rule(host, "input", f"ip saddr {{ {addresses} }} drop")

    def lose_packets(self, host, peers, percent):
        """Drops `percent` of the packets between the host and its `peers`, each way."""
        action = f"numgen random mod 100 < {percent} drop"
        for peer in peers:
            self._add_rule(host, "input", f"ip saddr {self.get_address(peer)} {action}")
            self._add_rule(peer, "input", f"ip saddr {self.get_address(host)} {action}")

    def set_carrier(self, host, has_carrier):
        run_command("ip", "link", "set", f"port{host}", "up" if has_carrier else "down")

    def disconnect_host(self, host):
        """Drops all packets to and from the host, also those of clients."""
        self._add_rule(host, "input", "drop")
        self._add_rule(host, "output", "drop")

    def reset_connections(self, host, packet_count):
        """Answers one in `packet_count` of the TCP packets for the host with a reset."""
        selection = f"meta l4proto tcp numgen random mod {packet_count} == 0"
        self._add_rule(host, "input", f"{selection} reject with tcp reset")

    def restore_connectivity(self):
        for host in range(len(self._paths)):
            run_command(*self.get_command_prefix(host), "nft", "flush", "ruleset")

    def _add_rule(self, host, hook, rule):
        chain = f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}"
        table = f"table inet faults {{\n{chain}\n}}\n"
        run_command(*self.get_command_prefix(host), "nft", "--file", "-", input=table)

    @staticmethod
    def _configure_link(command_prefix, link, address, creation):
        commands = [creation, f"address add {address}/24 dev {link}"]
        commands += [f"link set {name} up" for name in (link, "lo")]
        run_command(*command_prefix, "ip", "-batch", "-", input="\n".join(commands) + "\n")
