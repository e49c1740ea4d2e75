"""The events that a simulated cluster reports. The base class ignores all of them."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from chanmesh.core.io import AgentOutput
    from chanmesh.testing.simulator.agent_driver import AgentDriver


class Observer:
    def on_agent_start(self, driver: "AgentDriver") -> None:
        """An agent was built from its store."""

    def on_agent_step(self, driver: "AgentDriver", output: "AgentOutput") -> None:
        """An agent stepped. Its writes are not applied and its messages are not sent yet."""

    def on_send(self, sender: str, receiver: str, payload: bytes) -> None:
        """`payload` was put on the wire."""

    def on_cold_start(self) -> None:
        """A leader other than the first starts without continuity."""

    def on_revocation(self, operator: str) -> None:
        """The cooperative revoked `operator`. The registry records that later."""

    def on_registry_write(self, rows: Mapping[str, bytes]) -> None:
        """The registry committed a transaction, and now holds `rows`."""
