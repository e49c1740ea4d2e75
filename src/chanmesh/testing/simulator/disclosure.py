"""Reconstructs, from the bytes that each operator receives, the channels of its neighbours' cells.

It does not use the search's own accounting. A reconstructed channel counts if it is in the cell's list, so an
ambiguous message counts in the receiver's favour.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from msgspec import msgpack

from chanmesh.core.agent.link.state import Link, derive_literal_key, map_values
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.io import AgentOutput
from chanmesh.model.channel_sets import ChannelSet
from chanmesh.model.document import Document
from chanmesh.model.rules import Constraint, Forbidden, MaxSeparation, Offset, Separation
from chanmesh.search.derivation import open_literal
from chanmesh.search.sealing import PSEUDONYM_BYTES, derive_cell_alias, derive_pseudonym
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.network import COORDINATOR
from chanmesh.testing.simulator.observer import Observer
from chanmesh.testing.simulator.recorder import decode_message
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import Datagram, Frame, TraceReply
from chanmesh.wire.search import Backtrack, Nogood
from chanmesh.wire.search.counting import CountingReply

SharedCell = tuple[str, str, str]
"""(owner, cell, receiver)."""
AMBIGUOUS_SOURCE = "ambiguous"
"""The message may speak of another cell of its sender."""


class DisclosureDecoder(Observer):
    def __init__(self) -> None:
        self._channels: defaultdict[SharedCell, dict[int, str]] = defaultdict(dict)
        self._declarations: defaultdict[str, dict[str, Declaration]] = defaultdict(dict)
        """The declarations, keyed by sender and receiver."""
        self._sealers: dict[bytes, str] = {}
        """The operator behind each pseudonym."""
        self._opened: set[bytes] = set()
        self._unopened: defaultdict[str, list[tuple[bytes, Nogood]]] = defaultdict(list)
        """By receiver: the nogoods that overtook their sealer's half of the key, with their tags."""

    def collect_channels(self, documents: Mapping[str, Document]) -> dict[SharedCell, dict[int, str]]:
        """Return the reconstructed channels that `documents` list, each with what first showed it."""
        known = {}
        for key, sources in self._channels.items():
            if (cell := documents[key[0]].cells.get(key[1])) is not None:
                known[key] = {each: sources[each] for each in cell.channels if each in sources}
        return known

    def compute_shares(self, documents: Mapping[str, Document]) -> dict[SharedCell, float]:
        return {
            (owner, cell, receiver): len(channels) / len(documents[owner].cells[cell].channels)
            for (owner, cell, receiver), channels in self.collect_channels(documents).items()
        }

    def on_agent_step(self, driver: AgentDriver, output: AgentOutput) -> None:
        """A stored link holds what a sealed update from the registry has shown."""
        for key, data in output.writes.items():
            if data and key.startswith("link/"):
                peer, link = key.removeprefix("link/"), msgpack.decode(data, type=Link)
                self._add_declaration(peer, driver.operator, link.peer.declaration)
                self._add_values(peer, driver.operator, map_values(link.peer))

    def on_send(self, sender: str, receiver: str, payload: bytes) -> None:
        message = None if COORDINATOR in (sender, receiver) else decode_message(sender, receiver, payload)
        if isinstance(message, TraceReply):
            for nogood in message.nogoods:
                self._decode_nogood(receiver, message.attempt.tag, nogood)
        for values in message.items if isinstance(message, Datagram) else ():
            channels = [channel for channel in values.channels if channel is not None]
            self._add_channels((sender, values.cell, receiver), channels, type(values).__name__)
        if not isinstance(message, Frame):
            return
        if message.handshake is not None and message.handshake.declaration is not None:
            self._add_declaration(sender, receiver, message.handshake.declaration)
            for tag, nogood in self._unopened.pop(receiver, ()):
                self._decode_nogood(receiver, tag, nogood)
        self._add_values(sender, receiver, message.values or {})
        for item in message.items:
            if isinstance(item, Backtrack):
                self._decode_nogood(receiver, message.attempt.tag, item.nogood)
            elif isinstance(item, CountingReply):
                self._decode_values(sender, receiver, message.attempt.tag, item)
            elif hasattr(item, "channels") and hasattr(item, "cell"):
                self._add_channels((sender, item.cell, receiver), item.channels, type(item).__name__)

    def _add_declaration(self, sender: str, receiver: str, declaration: Declaration) -> None:
        """A deferred link has an end without cells, while the search of a batch still has the earlier one."""
        if declaration.cells or receiver not in self._declarations[sender]:
            self._declarations[sender][receiver] = declaration

    def _add_values(self, owner: str, receiver: str, values: Mapping[str, int]) -> None:
        for cell, channel in values.items():
            self._add_channels((owner, cell, receiver), (channel,), "value")

    def _add_channels(self, key: SharedCell, channels: Iterable[int], source: str) -> None:
        sources = self._channels[key]
        for channel in channels:
            if sources.get(channel, AMBIGUOUS_SOURCE) == AMBIGUOUS_SOURCE:
                sources[channel] = source

    def _iterate_keys(self, operator: str, peers: Iterable[str]) -> Iterator[tuple[str, bytes]]:
        for peer in peers:
            own, other = self._declarations[operator].get(peer), self._declarations[peer].get(operator)
            if own is not None and other is not None:
                yield peer, derive_literal_key(own, other)

    def _decode_nogood(self, receiver: str, tag: bytes, nogood: Nogood) -> None:
        for owner, token in (literal for term in nogood.terms for literal in term):
            if owner != receiver or token in self._opened:
                continue
            if (pseudonym := token[:PSEUDONYM_BYTES]) not in self._sealers:
                keys = self._iterate_keys(owner, self._declarations[owner])
                self._sealers.update((derive_pseudonym(key, tag, owner), peer) for peer, key in keys)
            if (sealer := self._sealers.get(pseudonym)) is None:
                self._unopened[owner].append((tag, nogood))
                continue
            self._opened.add(token)
            own, other = self._declarations[owner][sealer], self._declarations[sealer][owner]
            opened = open_literal((owner, token), derive_literal_key(own, other), tag, own.cells)
            if opened is None or opened[1][-1] - opened[1][0] == 1:
                continue
            constraints = [each for each in bind_constraints(own, other) if each.own_cell == opened[0]]
            sent = self._channels.get((owner, opened[0], sealer), {})
            if all(bound - index % 2 in sent for index, bound in enumerate(opened[1])):
                continue  # Its bounds are the receiver's own values.
            source = AMBIGUOUS_SOURCE if len(constraints) > 1 else Backtrack.__name__
            for each in constraints:
                self._add_channels(
                    (sealer, each.peer_cell, owner), _invert_literal(each.constraint, opened[1]), source
                )

    def _decode_values(self, sender: str, receiver: str, tag: bytes, reply: CountingReply) -> None:
        cells = {
            derive_cell_alias(key, tag, sender, cell): cell
            for _, key in self._iterate_keys(sender, [receiver])
            for cell in self._declarations[sender][receiver].cells
        }
        for answer in reply.answers:
            key = (sender, cells[answer.cell.aliases[0]], receiver)
            self._add_channels(key, answer.values, CountingReply.__name__)


def _invert_literal(constraint: Constraint, bounds: ChannelSet) -> list[int]:
    """Return the channels of the sealer's cell that can have put an end of an interval at one of `bounds`."""
    if isinstance(constraint, Separation):
        highest = [bounds[0] + constraint.distance - 1] if bounds[0] else []
        return [bounds[-1] - constraint.distance, *highest]
    if isinstance(constraint, Offset):
        outside = [bound - 1 + index % 2 for index, bound in enumerate(bounds)]
        return [channel + sign * constraint.distance for channel in outside for sign in (-1, 1)]
    if isinstance(constraint, MaxSeparation):
        return [
            bound + shift for bound in bounds for shift in (constraint.distance, -constraint.distance - 1)
        ]
    ranges = constraint.ranges if isinstance(constraint, Forbidden) else ()
    return [
        channel for row in (*constraint.tuples, *(pair for row in ranges for pair in row)) for channel in row
    ]
