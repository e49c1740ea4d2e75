"""Ports that stay free without a reservation, because the kernel assigns them to no socket by itself."""

import contextlib
import random
import socket
from collections.abc import Sequence
from itertools import product
from pathlib import Path

from chanmesh.errors import ChanmeshError

_CANDIDATE_PORTS = range(22_000, 65_536)
_DEFAULT_EPHEMERAL_PORTS = range(32_768, 65_536)
_LINUX_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def read_ephemeral_ports() -> range:
    """Return the ports that the kernel assigns to outgoing connections and to listeners on port 0."""
    try:
        first_port, last_port = map(int, _LINUX_RANGE_PATH.read_text().split())
    except OSError:
        return _DEFAULT_EPHEMERAL_PORTS
    return range(first_port, last_port + 1)


def find_static_ports(hosts: Sequence[str], count: int = 1) -> range:
    """Return `count` consecutive ports that no socket on `hosts` holds, ephemeral ones only as a last resort.

    The choice is random, so that it rarely falls on the ports of a cluster that is down.
    """
    ephemeral = read_ephemeral_ports()
    first_ports = list(_CANDIDATE_PORTS[:-count:count])
    random.Random().shuffle(first_ports)
    for first_port in sorted(first_ports, key=lambda port: ephemeral.start - count < port < ephemeral.stop):
        ports = range(first_port, first_port + count)
        with contextlib.suppress(OSError):
            for address in product(hosts, ports):
                # Without SO_REUSEADDR, the probe also fails on a port that is only reserved.
                with socket.socket() as probe:
                    probe.bind(address)
            return ports
    raise ChanmeshError(f"no {count} consecutive ports are free on {', '.join(hosts)}")
