"""ABT's add-link for the spaces: the variables that this agent follows, and the followers of its own.

A subscription is soft state. It is sent whole at every round, and an owner answers a handle that it does
not know, so the two ends agree again soon after either has lost its state.
"""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from chanmesh import limits
from chanmesh.errors import PeerProtocolError
from chanmesh.search.hard_regions.spaces.region_cell import RegionCell
from chanmesh.search.hard_regions.spaces.variable import Literal, Variable
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import Codebook, SealedTerm, decode_bitmap, decode_coded_token, encode_bitmap
from chanmesh.wire.search.spaces import (
    MAX_ACTIVITY,
    FollowedCell,
    SpaceSubscription,
    SpaceUpdate,
    SpaceValues,
    encode_spaces,
)

ValuesT = TypeVar("ValuesT", bound=SpaceValues)


def _try_extend_codebook(variable: Variable, item: SpaceValues) -> bool:
    """Add the new channels of `item`. Return False if it lacks known ones, as an old item does."""
    known = variable.codebook
    if known is None or not item.cell:
        return not item.cell
    if known.cell != item.cell or known.channels != item.channels[: len(known.channels)]:
        return False
    if len(item.channels) > len(known.channels):
        variable.codebook = Codebook(known.owner, known.handle, known.cell, item.channels)
    return True


class VariableTable:
    def __init__(self, scope: AttemptScope, region: int) -> None:
        self.region = region
        self.neighbours: dict[tuple[str, str], Variable] = {}
        """The other operators' member cells that are shared with this one, by (owner, cell)."""
        self.has_new_neighbours = False
        self.has_new_ranks = False
        self.removed: set[Variable] = set()
        """The variables whose owners no longer have them."""
        self._scope = scope
        self._variables: dict[tuple[str, bytes], Variable] = {}
        self._literals: dict[SealedTerm, Literal] = {}
        self._received: dict[Variable, SpaceValues] = {}
        self._followed: dict[str, dict[Variable, int]] = {}
        """By owner: the lowest rank of an own member that depends on each variable."""
        self._unsent_owners: dict[str, None] = {}
        self._members: dict[bytes, RegionCell] = {}
        self._followers: dict[RegionCell, dict[Peer, FollowedCell]] = {}
        self._outdated: dict[RegionCell, dict[Peer, None]] = {}
        """The agents that must be sent a member's values reliably, since they may lack its rank."""
        self._last_changed: dict[RegionCell, None] = {}
        self._sent_code_counts: dict[tuple[RegionCell, Peer], int] = {}

    def get_or_create_variable(self, owner: str, handle: bytes) -> Variable:
        variable = self._variables.get((owner, handle))
        if variable is None:
            if len(self._variables) >= limits.MAX_NOGOOD_TERM_COUNT:
                raise PeerProtocolError(f"more than {limits.MAX_NOGOOD_TERM_COUNT} handles in one attempt")
            variable = self._variables[owner, handle] = Variable(owner, handle, 1 << len(self._variables))
            if owner == self._scope.operator:
                self.removed.add(variable)  # Until `add_member`: it may be from before a restart.
        return variable

    def resolve_terms(self, terms: Iterable[SealedTerm]) -> list[Literal]:
        get_literal = self._literals.get
        return [get_literal(term) or self._create_literal(term) for term in terms]

    def _create_literal(self, term: SealedTerm) -> Literal:
        if len(term) != 1 or (decoded := decode_coded_token(term[0][1])) is None:
            raise PeerProtocolError("a term of SpaceNogoods is not one coded literal")
        variable = self.get_or_create_variable(term[0][0], decoded[0])
        literal = self._literals[term] = variable.get_or_create_literal(decoded[1])
        return literal

    def add_member(self, member: RegionCell, neighbours: Iterable[Peer]) -> None:
        self._members[member.variable.handle] = member
        self.removed.discard(member.variable)
        self._followers[member], self.has_new_neighbours = {}, True
        self._outdated[member] = dict.fromkeys(neighbours)

    def remove_member(self, member: RegionCell) -> None:
        del self._members[member.variable.handle], self._followers[member], self._outdated[member]
        self.removed.add(member.variable)
        self.has_new_ranks = True

    def announce_members(self, peer: Peer) -> None:
        """Send `peer` the members that it has constraints with."""
        members = [member for member in self._outdated if any(arc.cell is member.cell for arc in peer.arcs)]
        for member in members:
            self._outdated[member][peer] = None

    def receive_values(self, sender: Peer, item: SpaceValues) -> None:
        variable = self.get_or_create_variable(sender.name, item.handle)
        if not item.rank:
            self.removed.add(variable)
            self.neighbours = {key: each for key, each in self.neighbours.items() if each is not variable}
            self.has_new_ranks = self.has_new_neighbours = True
            return
        if item.cell and variable.codebook is None:
            variable.codebook = Codebook(sender.name, item.handle, item.cell, item.channels)
            self.neighbours[sender.name, item.cell], self.has_new_neighbours = variable, True
            self.announce_members(sender)  # It may have dropped the first announcement.
        if item.rank != variable.rank:
            # The first rank of a variable matters only if a nogood is at the wrong member.
            self.has_new_ranks |= variable.rank > 0 or any(
                item.rank < member.variable.rank for member in self._followers
            )
            variable.rank = item.rank
        variable.score = item.score
        if _try_extend_codebook(variable, item):
            self._received[variable] = item

    def receive_datagram(self, sender: str, item: SpaceValues) -> None:
        """Take the values of a followed variable. Only a reliable item changes its rank or links it."""
        variable = self._variables.get((sender, item.handle))
        if variable is not None and variable.rank and _try_extend_codebook(variable, item):
            self._received[variable] = item

    def apply_values(self) -> None:
        """Evaluate the literals of the variables whose values have arrived since the last call."""
        for variable, item in self._received.items():
            variable.set_values(list(map(int.from_bytes, item.values)), int.from_bytes(item.dead_ends))
        self._received = {}

    def receive_subscription(self, sender: Peer, item: SpaceSubscription) -> None:
        previous = {member: followers.pop(sender, None) for member, followers in self._followers.items()}
        for entry in item.cells:
            if (member := self._members.get(entry.handle)) is None:
                self._scope.outbox.send_item(sender, entry.handle, SpaceValues(self.region, entry.handle, 0))
                continue
            member.variable.activity = min(member.variable.activity + entry.activity, MAX_ACTIVITY)
            self._scope.disclosure.record_cell_nogoods(member.cell, entry.nogood_count)
            self._followers[member][sender], old = entry, previous[member]
            if (
                old is None
                or entry.rank < member.variable.rank <= old.rank
                or decode_bitmap(entry.codes) & ~decode_bitmap(old.codes)
            ):
                self._outdated[member][sender] = None

    def follow_variable(self, variable: Variable, rank: int, codes: int = 0) -> None:
        """An own member of `rank` depends on `variable`: on `codes` of it, unless it is a neighbour."""
        if variable.owner != self._scope.operator:
            followed = self._followed.setdefault(variable.owner, {})
            if variable not in followed or rank < followed[variable]:
                followed[variable], self._unsent_owners[variable.owner] = rank, None
            if codes & ~variable.followed_codes and variable.codebook is None:
                variable.followed_codes |= codes
                self._unsent_owners[variable.owner] = None

    def follow_literal(self, literal: Literal, rank: int) -> None:
        literal.follower_rank = rank
        self.follow_variable(literal.variable, rank, literal.codes)

    def renew_subscriptions(self) -> None:
        """Follow exactly the variables, and keep exactly the literals, that the members' reasons name."""
        self._unsent_owners, self._followed, self._literals = dict.fromkeys(self._followed), {}, {}
        for variable in self._variables.values():
            variable.literals, variable.followed_codes = {}, 0
        for member in self._members.values():
            literals = dict.fromkeys([literal for reason in member.reasons for literal in reason.literals])
            for literal in literals:
                literal.variable.literals[literal.codes] = literal
                self.follow_literal(literal, member.variable.rank)
            for variable in member.relations:
                self.follow_variable(variable, member.variable.rank)
        for variable in self._variables.values():
            if variable.owner != self._scope.operator and variable not in self._followed.get(
                variable.owner, ()
            ):
                variable.rank = 0
                variable.set_values([], 0)

    def announce_ranks(self) -> None:
        self.has_new_ranks = True
        for member, followers in self._followers.items():
            self._outdated[member].update(dict.fromkeys(followers))

    def send_items(self, changed_members: Iterable[RegionCell]) -> None:
        """Send the subscriptions and values that have changed."""
        scope = self._scope
        for owner in self._unsent_owners:
            followed = self._followed.get(owner, {})
            entries = [
                FollowedCell(
                    variable.handle,
                    rank,
                    encode_bitmap(variable.followed_codes),
                    variable.nogood_count,
                    variable.activity,
                )
                for variable, rank in followed.items()
            ]
            for variable in followed:
                variable.nogood_count, variable.activity = 0, 0.0
            if (peer := scope.learn_priority(owner, ())) not in scope.offline_peers:
                scope.outbox.send_item(
                    peer, ("subscription", self.region), SpaceSubscription(self.region, entries)
                )
        self._unsent_owners = {}
        changed = dict.fromkeys(changed_members)
        # A member's last values are sent twice, so that the loss of one datagram stops no space.
        due, self._last_changed = changed | self._last_changed, changed
        datagrams: dict[str, list[SpaceUpdate]] = {}
        for member in (member for member in due if member in self._followers):
            rank, outdated = member.variable.rank, self._outdated[member]
            followers = self._followers[member].items()
            lower = [peer for peer, entry in followers if entry.rank < rank and peer not in outdated]
            for peer, update in self._iterate_values(member, lower, SpaceUpdate) if lower else ():
                datagrams.setdefault(peer.name, []).append(update)
        for member, outdated in self._outdated.items():
            for peer, item in self._iterate_values(member, outdated, SpaceValues) if outdated else ():
                scope.outbox.send_item(peer, item.handle, item)
            outdated.clear()
        groups: dict[tuple[int, ...], list[str]] = {}
        for name, items in datagrams.items():
            groups.setdefault(tuple(map(id, items)), []).append(name)
        for names in groups.values():
            scope.outbox.send_datagram(names, *datagrams[names[0]])

    @property
    def has_unsent_values(self) -> bool:
        return bool(self._last_changed)

    def _iterate_values(
        self, member: RegionCell, receivers: Iterable[Peer], item_type: type[ValuesT]
    ) -> Iterator[tuple[Peer, ValuesT]]:
        """Yield what each of `receivers` may be sent. Those that get equal items get the same object."""
        scope, variable, codebook = self._scope, member.variable, member.variable.codebook
        assert codebook is not None
        values, dead_ends = list(map(encode_spaces, variable.values)), encode_spaces(variable.dead_ends)
        readable = item_type(
            self.region,
            variable.handle,
            variable.rank,
            values,
            dead_ends,
            codebook.cell,
            codebook.channels,
            variable.score,
        )
        neighbours, coded = {arc.peer for arc in member.cell.arcs}, dict[bytes, ValuesT]()
        for peer in receivers:
            if peer in scope.offline_peers:
                continue
            if peer in neighbours:
                if self._sent_code_counts.get((member, peer)) != len(codebook.channels):
                    self._sent_code_counts[member, peer] = len(codebook.channels)
                    scope.disclosure.record_channels(peer, member.cell, codebook.channels)
                yield peer, readable
            elif (entry := self._followers[member].get(peer)) is not None:
                bitmap = entry.codes if entry.rank < variable.rank else b""
                if bitmap not in coded:
                    codes = decode_bitmap(bitmap)
                    named = [
                        spaces if codes >> code & 1 else b""
                        for code, spaces in enumerate(values[: codes.bit_length()])
                    ]
                    coded[bitmap] = item_type(self.region, variable.handle, variable.rank, named)
                yield peer, coded[bitmap]
