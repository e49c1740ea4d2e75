"""The search or the checkpoint of a batch, as the leader sees it.

Its votes list their links, and commit by the ordinary rule. The links are compared as the votes arrive, so
the leader always knows which ends are unmatched, and checks the whole set only when none is.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf

from chanmesh.core.leader.commit import is_link_balanced
from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.wire.control import Progress, Vote


@dataclass(eq=False, slots=True)
class BatchAttempt(OpenAttempt):
    members: dict[str, None] = field(default_factory=dict)
    """The members of the batch, which owns this dictionary. It is empty until a batch has the attempt."""
    is_voting: bool = True
    has_proof: bool = False
    """The search cannot be solved as a whole."""
    is_lasting: bool = False
    """An agent has reported a region."""
    has_diverged: bool = False
    """An agent has reported a divergence."""
    unassigned: set[str] = field(default_factory=set)
    """The members that are still searching, and that have cells without a `current` channel."""
    behind: set[str] = field(default_factory=set)
    """The agents whose last report, since their last vote, says that they have a backlog of frames."""
    spares_connected_until: float = -inf
    """While the members apply the checkpoint's epoch, the search detaches no connected agent."""
    deferring: set[str] = field(default_factory=set)
    """The members whose votes have deferred a link."""
    unmatched: dict[str, set[str]] = field(default_factory=dict)
    """For each voter, the peers of the links that the other end's vote does not balance."""
    dropped: dict[str, set[str]] = field(default_factory=dict)
    """In a checkpoint: the agents that are asked whom they wait for, each with the detached ones of those."""
    awaited: dict[str, set[str]] = field(default_factory=dict)
    """The answers of the agents in `dropped`: the peers whose ends each agent without a vote lacks."""

    @property
    def has_owner(self) -> bool:
        return bool(self.members)

    @property
    def is_settled(self) -> bool:
        return self.is_voting and not self.conflicted and self.voters.issuperset(self.missing)

    def needs_vote(self, operator: str) -> bool:
        return operator in self.members and operator not in self.detached

    def on_progress(self, operator: str, progress: Progress) -> None:
        (self.behind.add if progress.is_behind else self.behind.discard)(operator)
        self.is_lasting |= progress.is_in_region
        self.has_diverged |= progress.has_diverged
        is_searching = progress.has_conflict or progress.is_in_region
        if is_searching and not progress.has_current and operator in self.members:
            self.unassigned.add(operator)
        else:
            self.unassigned.discard(operator)

    def discard_reports(self, operator: str) -> None:
        self.awaited.pop(operator, None)
        self.unassigned.discard(operator)
        self.behind.discard(operator)

    def on_vote_added(self, operator: str, vote: Vote) -> None:
        self.discard_reports(operator)
        if vote.revision.deferred:
            self.deferring.add(operator)
        unmatched, find_vote = set(), self.votes.get
        for peer, link in vote.links.items():
            other = None if (peer_vote := find_vote(peer)) is None else peer_vote.links.get(operator)
            if not (is_balanced := is_link_balanced(link, other)):
                unmatched.add(peer)
            if other is not None:
                self._set_matched(peer, operator, is_balanced)
        if unmatched:
            self.unmatched[operator] = unmatched

    def on_vote_withdrawn(self, operator: str, vote: Vote) -> None:
        self.unmatched.pop(operator, None)
        for peer in filter(self.votes.__contains__, vote.links):
            if (other := self.votes[peer].links.get(operator)) is not None:
                self._set_matched(peer, operator, is_link_balanced(other, None))

    def reject_skips(self, operator: str, peers: Iterable[str]) -> None:
        """The vote of `operator` skips `peers`, which have come into force since. It now waits for them."""
        for peer in peers:
            self._set_matched(operator, peer, False)

    def _set_matched(self, operator: str, peer: str, is_matched: bool) -> None:
        peers = self.unmatched.get(operator)
        if peers is None:
            if not is_matched:
                self.unmatched[operator] = {peer}
        elif is_matched:
            peers.discard(peer)
            if not peers:
                del self.unmatched[operator]
        else:
            peers.add(peer)

    def find_closed_set(self) -> dict[str, Vote] | None:
        """Return the votes of the members, and those of the operators in force that these need."""
        if self.missing or not self.members.keys().isdisjoint(self.unmatched):
            return None
        members = self.members
        votes = {name: vote for name, vote in self.votes.items() if name in members}
        others = (name for name in self.votes if name not in members) if len(votes) < len(self.votes) else ()
        needed = [name for name in others if self._is_needed(name, votes)]
        while needed:
            if (name := needed.pop()) not in self.votes:
                return None
            if name not in votes:
                votes[name] = self.votes[name]
                needed += (peer for peer, link in votes[name].links.items() if link.needs_peer)
        return votes

    def _is_needed(self, operator: str, votes: dict[str, Vote]) -> bool:
        links = (votes[peer].links.get(operator) for peer in self.votes[operator].links if peer in votes)
        return any(link is not None and link.needs_peer for link in links)
