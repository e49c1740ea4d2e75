"""TCP connections and listeners for IPv4 and IPv6 alike."""

import asyncio
import socket
from collections.abc import Callable
from ipaddress import ip_address

import aiohappyeyeballs

from chanmesh.net.resolver import resolve_host

WILDCARD_HOSTS = ("0.0.0.0", "::")

_BACKLOG = 4096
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
    """Listen on `host`. Either of `WILDCARD_HOSTS` stands for every address of both families."""
    loop = asyncio.get_running_loop()
    if host not in WILDCARD_HOSTS:
        return await loop.create_server(create_protocol, host, port, backlog=_BACKLOG)
    return await loop.create_server(create_protocol, sock=bind_wildcard_socket(port), backlog=_BACKLOG)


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
