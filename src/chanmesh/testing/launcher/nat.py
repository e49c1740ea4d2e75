"""A local cluster in which some agent processes cannot accept a connection."""

import contextlib
import socket


def open_silent_port(stack: contextlib.ExitStack) -> int:
    """Return a loopback port that drops every SYN, as a firewall does, because its accept queue is full."""
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
    stack.enter_context(socket.create_connection(listener.getsockname()))
    return int(listener.getsockname()[1])
