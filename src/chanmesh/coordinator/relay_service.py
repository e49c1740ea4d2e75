"""A dedicated relay. It is enrolled as a member, so it needs no key of the cooperative.

Its session with the coordinator publishes its address, renews its certificate and brings the revocations.
"""

import logging
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from chanmesh import limits
from chanmesh.control_client.client import ControlClient, ControlListener
from chanmesh.control_protocol.policy import Policy
from chanmesh.net import pki
from chanmesh.net.connection import Listener, translate_bind_errors
from chanmesh.net.relay.frames import CONNECTION_OPTIONS
from chanmesh.net.relay.server import RelayServer

logger = logging.getLogger(__name__)


class RelayService(ControlListener):
    """Create it inside the event loop, and use it as an asynchronous context manager."""

    def __init__(
        self,
        data_directory: Path,
        listen: str,
        advertise: str | None = None,
        coordinators: Sequence[str] = (),
    ) -> None:
        self.counters: Counter[str] = Counter()
        self._listen = listen
        self._advertise = advertise
        self._control = ControlClient([pki.Credentials.load(data_directory)], self, coordinators)
        self.server = RelayServer(self._control.revocations.is_revoked, self.counters)
        self.listener = Listener(
            self._control.identity.context,
            self.server.accept_connection,
            CONNECTION_OPTIONS,
            limits.MAX_CONTROL_CONNECTION_COUNT,
        )

    async def __aenter__(self) -> Self:
        with translate_bind_errors(self._listen):
            await self.listener.listen(self._listen)
        self._control.start(self._advertise or self.listener.address)
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.listener.close()
        await self._control.close()

    def on_policy_changed(self, policy: Policy) -> None:
        name = self._control.identity.credentials.operator
        if name not in policy.relays:
            logger.warning(
                "no agent uses this relay until `cooperative relays` lists it", extra={"relay": name}
            )

    def on_revocations_changed(self) -> None:
        self.server.disconnect_revoked_hosts()
