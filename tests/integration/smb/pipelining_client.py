"""An SMB 3.0 client with many requests in progress, whose responses it stores by message ID."""

from smb.channel_client import ChannelClient
from smb.leasing_client import DirectoryClient
from smb.raw_client import EMPTY_BODY, HEADER, Command, RawClient, Status


class PipeliningClient(ChannelClient, DirectoryClient):
    def __init__(self, address):
        super().__init__(address)
        self.responses = {}  # The final ones, as (status, body).
        self.async_ids = {}

    def receive_messages(self):
        """Stores the responses that the node has sent so far, and returns its notifications."""
        echo_id = self.send_request(Command.ECHO, EMPTY_BODY)
        while echo_id not in self.responses:
            frame = RawClient.receive_frame(self)
            if not self._queue_break(frame):
                self._store_responses(frame)
        assert self.responses.pop(echo_id)[0] == Status.SUCCESS
        breaks = self.get_received_breaks()
        self._breaks.clear()
        return breaks

    def _store_responses(self, frame):
        while frame:
            status, _, _, _, next_offset, message_id = HEADER.unpack_from(frame)[3:9]
            size = next_offset or len(frame)
            message, frame = frame[:size], frame[size:]
            if status == Status.PENDING:
                self.async_ids[message_id] = message[32:40]
            else:
                assert message_id not in self.responses, f"{message_id=} has a second response"
                self.responses[message_id] = status, message[HEADER.size:]
