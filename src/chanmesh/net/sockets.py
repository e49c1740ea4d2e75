"""TCP connections and listeners for IPv4 and IPv6 alike."""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from ipaddress import ip_address

import aiohappyeyeballs

from chanmesh.net.resolver import resolve_host

WILDCARD_HOSTS = ("0.0.0.0", "::")

_BACKLOG = 4096
_MAX_ACCEPT_COUNT = 256
"""Further connections that a listener accepts in one event loop iteration."""
_NEXT_ADDRESS_DELAY_S = 0.25
"""If a name has several addresses, the next is tried after this time without an answer."""
_MAPPED_IPV4_PREFIX = "::ffff:"


async def open_transport(host: str, port: int, protocol: asyncio.Protocol) -> None:
    """Connect `protocol` to the first address of `host` that answers. Raises OSError if none does."""
    loop = asyncio.get_running_loop()
    if _is_ip_address(host):
        await loop.create_connection(lambda: protocol, host, port)
        return
    connected = await aiohappyeyeballs.start_connection(
        await resolve_host(host, port), happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_S
    )
    await loop.create_connection(lambda: protocol, sock=connected)


async def start_server(
    create_protocol: Callable[[], asyncio.Protocol], host: str, port: int
) -> asyncio.Server:
    """Listen on `host`. Either of `WILDCARD_HOSTS` stands for every address of both families.

    uvloop accepts one connection in each iteration. With long iterations, every client would time out in the
    backlog, so each accepted connection takes the waiting ones with it.
    """
    loop, tasks = asyncio.get_running_loop(), set[asyncio.Task[None]]()

    def accept_waiting() -> asyncio.Protocol:
        for listening in server.sockets:
            with contextlib.suppress(OSError), listening.dup() as duplicate:
                for _ in range(_MAX_ACCEPT_COUNT):
                    task = loop.create_task(_attach_protocol(duplicate.accept()[0], create_protocol()))
                    tasks.add(task)
                    task.add_done_callback(tasks.discard)
        return create_protocol()

    if host in WILDCARD_HOSTS:
        bound = bind_wildcard_socket(port)
        server = await loop.create_server(accept_waiting, sock=bound, backlog=_BACKLOG, start_serving=False)
    else:
        server = await loop.create_server(accept_waiting, host, port, backlog=_BACKLOG, start_serving=False)
    try:
        await server.start_serving()
    except BaseException:
        server.close()
        raise
    return server


async def _attach_protocol(accepted: socket.socket, protocol: asyncio.Protocol) -> None:
    try:
        await asyncio.get_running_loop().connect_accepted_socket(lambda: protocol, accepted)
    except OSError as error:
        accepted.close()
        protocol.connection_lost(error)


def bind_wildcard_socket(port: int) -> socket.socket:
    """Return a socket that listens on `port` for IPv4, and for IPv6 if the system has it."""
    if socket.has_dualstack_ipv6():
        return socket.create_server(("", port), family=socket.AF_INET6, dualstack_ipv6=True)
    return socket.create_server(("", port))


def get_peer_host(transport: asyncio.BaseTransport) -> str:
    """Return the peer's IP address. A dual-stack socket reports an IPv4 peer in IPv6 form."""
    host: str = (transport.get_extra_info("peername") or ("",))[0]
    return host.removeprefix(_MAPPED_IPV4_PREFIX) if "." in host else host


def _is_ip_address(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True
