"""A TCP proxy that loses data and resets connections on request."""

import contextlib
import select
import socket
import threading
import time

from protocol.raw_client import reset_socket


class TcpProxy:
    def __init__(self, target_address, listen_address=("127.0.0.1", 0)):
        self._target_address = target_address
        self._listener = socket.create_server(listen_address)
        self.port = self._listener.getsockname()[1]
        self.relays = []
        self.start_delay = 0  # In seconds, before a new connection forwards anything.
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def reset_connections(self):
        for relay in self.relays:
            relay.is_reset = True

    def drop_responses(self):
        """Affects the existing connections only."""
        for relay in self.relays:
            relay.drops_responses = True

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                server = socket.create_connection(self._target_address)
                self.relays.append(Relay(client, server, self.start_delay))


class Relay:
    """One proxied connection. It forwards an orderly close as such."""

    def __init__(self, client, server, start_delay):
        self.is_reset = False
        self.is_suspended = False  # It then forwards nothing, not even a close.
        self.delay = 0  # In seconds, before each read.
        self.drops_responses = False
        self.has_dropped_response = False
        self._server = server
        self._peers = {client: server, server: client}
        threading.Thread(target=self._run, args=(start_delay,), daemon=True).start()

    def close_server_side(self):
        """The client notices nothing."""
        self.is_suspended = True
        self._server.shutdown(socket.SHUT_WR)

    def _run(self, start_delay):
        time.sleep(start_delay)
        try:
            while not self.is_reset and self._forward_data():
                pass
        except OSError:
            self.is_reset = True
        for connection in self._peers:
            if self.is_reset:
                reset_socket(connection)
            connection.close()

    def _forward_data(self):
        for source in select.select(list(self._peers), [], [], 0.005)[0]:
            if self.is_suspended:
                time.sleep(0.005)
                return True
            time.sleep(self.delay)
            if not (data := source.recv(65536)):
                return False
            if source is self._server and self.drops_responses:
                self.has_dropped_response = True
            else:
                self._peers[source].sendall(data)
        return True
