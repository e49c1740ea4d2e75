"""Records the nogoods of each attempt with their premises. Only the checker of nogoods reads them."""

from collections.abc import Mapping

from msgspec import msgpack

from chanmesh.checkers.problem import JsonObject
from chanmesh.core.agent.link.state import LinkState, derive_literal_key, map_values
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.io import AgentOutput
from chanmesh.model.document import Document
from chanmesh.search.derivation import LOG_PREFIX, decode_derivation
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.history import Attempt, Cell, History
from chanmesh.wire.fields import Codebook
from chanmesh.wire.peer import AttemptKind, Frame
from chanmesh.wire.search import Backtrack
from chanmesh.wire.search.spaces import SpaceNogoods, SpaceValues


def convert_document(document: Document) -> JsonObject:
    """Return `document` as plain JSON values, equal to its decoded row."""
    converted: JsonObject = msgpack.decode(msgpack.encode(document))
    return converted


def _add_codebook(attempt: Attempt, codebook: Codebook) -> None:
    key = (codebook.owner, codebook.handle)
    if len(codebook.channels) >= len(attempt.codebooks.get(key, codebook).channels):
        attempt.codebooks[key] = codebook


def _add_channels(channels: dict[Cell, set[int]], operator: str, values: Mapping[str, int]) -> None:
    for cell, channel in values.items():
        channels.setdefault((operator, cell), set()).add(channel)


class AttemptRecorder:
    def __init__(self, history: History) -> None:
        self._history = history
        self._attempts: dict[int, Attempt] = {}
        self._documents: dict[tuple[int, str], Document] = {}
        self._derivations: set[tuple[int, bytes]] = set()
        self._secrets: dict[bytes, DeclarationIndex] = {}

    def add_secret(self, operator: str, secret: bytes) -> None:
        """Record the keys that seal the literals on the links of a store with `secret`."""
        if secret in self._secrets:
            return
        own = self._secrets[secret] = DeclarationIndex(Document(operator, {}), secret)
        for other in self._secrets.values():
            if (peer := other.document.operator) != operator:
                key = derive_literal_key(own.get_declaration(peer), other.get_declaration(operator))
                self._history.link_keys.setdefault(operator, {})[key] = peer
                self._history.link_keys.setdefault(peer, {})[key] = operator

    def record_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        self._record_open_attempts(driver)
        self._record_frames(driver.operator, output)
        for key, data in output.writes.items():
            table, _, name = key.partition("/")
            if table == "attempt" and data and name.partition("/")[2].startswith(LOG_PREFIX):
                self._record_derivation(int(name.partition("/")[0].partition(".")[0]), data)

    def _record_open_attempts(self, driver: AgentDriver) -> None:
        operator, epoch = driver.operator, driver.agent.applied_epoch
        for state in driver.agent.attempts.open.values():
            attempt_id, document = state.id, state.index.document
            if attempt_id.kind is AttemptKind.AUDIT:  # It only copies rows of its search.
                if (search := self._attempts.get(attempt_id.batch_number)) is not None:
                    self._attempts[attempt_id.number] = search
                continue
            if (attempt := self._attempts.get(attempt_id.number)) is None:
                attempt = self._attempts[attempt_id.number] = Attempt(attempt_id.initiators, epoch, epoch)
                self._history.attempts[attempt_id.tag] = attempt
            attempt.first_epoch = min(attempt.first_epoch, epoch)
            attempt.last_epoch = max(attempt.last_epoch, epoch)
            if self._documents.get((attempt_id.number, operator)) is not document:
                self._documents[attempt_id.number, operator] = document
                attempt.documents.setdefault(operator, []).append(convert_document(document))
            for peer, link in driver.agent.links.items():
                _add_channels(attempt.linked_channels, peer, map_values(link.peer))
                if link.state is not LinkState.VERIFIED:
                    _add_channels(
                        attempt.pinned_channels.setdefault(peer, {}), operator, map_values(link.own)
                    )
            # A short search never stores its rows, which alone may hold the codebook of a sent nogood.
            for key, data in state._run._unwritten.items() if state._run else ():
                if data and key.startswith(LOG_PREFIX):
                    self._record_derivation(attempt_id.number, data)

    def _record_frames(self, operator: str, output: AgentOutput) -> None:
        for _, message in output.peer_messages:
            if not isinstance(message, Frame) or not (message.items or message.values):
                continue
            attempt = self._attempts[message.attempt.number]
            _add_channels(attempt.sent_channels, operator, message.values or {})
            for item in message.items:
                if isinstance(item, Backtrack):
                    attempt.nogoods[item.nogood] = None
                elif isinstance(item, SpaceNogoods):
                    attempt.nogoods.update(dict.fromkeys(item.nogoods))
                elif isinstance(item, SpaceValues) and item.cell:
                    _add_codebook(attempt, Codebook(operator, item.handle, item.cell, item.channels))

    def _record_derivation(self, attempt_number: int, data: bytes) -> None:
        if (attempt_number, data) in self._derivations:
            return
        self._derivations.add((attempt_number, data))
        attempt, derivation = self._attempts[attempt_number], decode_derivation(data)
        attempt.nogoods[derivation.nogood] = None
        attempt.claim_slots[derivation.nogood.id] = derivation.claim_slots
        for codebook in derivation.codebooks:
            _add_codebook(attempt, codebook)
