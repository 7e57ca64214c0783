"""Waits for an SMB response that may never come."""


def is_answered(client, receive_response, timeout=15):
    """Returns False if the call `receive_response` gets no frame of `client` for `timeout` s."""
    client.socket.settimeout(timeout)
    try:
        receive_response()
    except TimeoutError:
        return False
    return True
