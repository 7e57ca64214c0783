"""Determines from the nodes' logs which nodes can have had a session when it was lost."""

import dataclasses

# A session stays quiesced for at most this long before its move is logged.
MOVE_MARGIN = 1.0
# A source logs the failure of a move at its destination's death.
MAX_DEATH_DELAY = 15.0


@dataclasses.dataclass
class Placements:
    node_count: int
    takeovers: list  # (time, node ID, address index), in order of time.
    moves: list  # (time, source ID, destination ID)
    failed_moves: list  # The same, if the destination has died during the move.
    refusals: list  # (time, address index), if the address has left its connections behind.

    def list_hosts(self, session):
        """Returns the IDs of the nodes that can have had `session` since its last answer."""
        start, end = session.last_alive - MOVE_MARGIN, session.lost
        host_ids = {session.node_id}
        if session.protocol == "smb":
            if not session.uses_public_address:
                return host_ids
            if any(index == session.address_index and start <= time <= end + MAX_DEATH_DELAY
                   for time, index in self.refusals):
                return set(range(self.node_count))
            for time, node_id, index in self.takeovers:
                if index == session.address_index and time <= end:
                    host_ids = {node_id} if time < start else host_ids | {node_id}
        moves = [each for each in self.moves if start <= each[0] <= end] + [
            each for each in self.failed_moves if start <= each[0] <= end + MAX_DEATH_DELAY]
        for _, source_id, destination_id in sorted(moves):
            if source_id in host_ids:
                host_ids.add(destination_id)
        return host_ids

    def assign_hosts(self, sessions):
        for session in sessions:
            if session.lost:
                session.host_ids = self.list_hosts(session)
