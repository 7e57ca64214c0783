"""A cluster with one node in each guest."""

import json
import shlex
from pathlib import Path

from guest import HOST_ADDRESS, SUBNET
from host_cluster import HostCluster
from mounts import STORAGE_MOUNT_POINT


class GuestCluster(HostCluster):
    """Each of `guests` has mounted the storage at STORAGE_MOUNT_POINT. Clients run on the host.

    The fence agent powers a guest off, unless `settings` select another.
    """

    def __init__(self, directory, guests, settings=()):
        self.guests = guests
        fence_agent = json.dumps([str(Path(__file__).with_name("power-off-guest"))])
        defaults = ["state_directory=/srv/godwit", "public_interface=eth0",
                    "cluster.fencing=command", f"cluster.fence_agent={fence_agent}"]
        for node_id, guest in enumerate(guests):
            monitor = f"{HOST_ADDRESS}/{guest.monitor_port}"
            defaults.append(f'nodes.{node_id}.fence_parameters={{monitor="{monitor}"}}')
        public_addresses = [f"{SUBNET}.{101 + node_id}/24" for node_id in range(len(guests))]
        super().__init__(directory, [guest.address for guest in guests], public_addresses,
                         STORAGE_MOUNT_POINT, [*defaults, *settings])

    def stop(self):
        for guest in self.guests:
            guest.power_off()

    def _start_command(self, node_id, command, log_path):
        command_line = shlex.join(map(str, command))
        return self.guests[node_id].start(f"exec {command_line} &>>{shlex.quote(str(log_path))}")
