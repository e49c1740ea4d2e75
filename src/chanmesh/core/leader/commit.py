"""The commit rule: optimistic concurrency control over operators' states and links.

The committed state is a solution if every operator's values satisfy its document, every link's two ends
satisfy its constraints, and every end is the projection of its operator's state. A vote writes its sender's
state if it locks, and each link whose end changes with that. It reads nothing else that can invalidate it.
A set of votes therefore keeps the solution valid if:

1. no epoch has written one of those since the voter's `applied_epoch` (`is_stale`);
2. where both ends write a link, they verified the same state (`is_balanced`);
3. where one end writes it, that end verified it against the other's committed end, or the other has no state.
   Where there is no link, it is enough that the other shares no cell with that end.
   While the other's record is uncertain, its committed end is unknown, so only a removal commits alone.
   If the other holds no state, its committed end is the one in its shared record, which the vote names.
"""

from collections.abc import Collection, Container, Iterator, Mapping
from itertools import filterfalse

from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.wire.control import UNSEALED_UPDATE, LinkVote, Revision, SkipReason, Vote

STATE_KEY = ""
"""Stands for an operator's own state, beside the neighbours' names that stand for its links."""
Keys = Collection[str] | None
"""What a vote writes at one operator. None means everything."""


def get_written_keys(vote: Vote) -> Keys:
    if vote.attempt.is_global:
        return None
    return {STATE_KEY, *vote.links} if vote.is_locking else vote.links


def list_independent_peers(vote: Vote) -> list[str]:
    """Return the peers of the links that do not have `LinkVote.needs_peer`, without a call for each."""
    return [peer for peer, link in vote.links.items() if link.sealed is not None or not link.digest]


def iterate_writes(votes: Mapping[str, Vote]) -> Iterator[tuple[str, Keys]]:
    """Yield (operator, keys) for everything that the balanced `votes` write, at both ends of each link."""
    for operator, vote in votes.items():
        yield operator, get_written_keys(vote)
        for peer in list_independent_peers(vote):
            yield peer, (operator,)


def is_overlapping(vote: Vote, keys: Keys) -> bool:
    if keys is None or vote.attempt.is_global:
        return True
    return any(vote.is_locking if key == STATE_KEY else key in vote.links for key in keys)


def is_link_balanced(link: LinkVote, other: LinkVote | None) -> bool:
    """`other` is the other end's vote on the same link, if it has one."""
    return not link.needs_peer if other is None else link.digest == other.digest != b""


class CommitRule:
    def __init__(self, registry: RegistryState) -> None:
        self._registry = registry
        self._floors = {operator: record.truncated_epoch for operator, record in registry.records.items()}
        """For each operator, an epoch that counts as having written all its keys."""
        self._floors.update(
            item for item in registry.logs.collect_last_epochs().items() if item[0] in self._floors
        )
        self._versions: dict[str, dict[str, int]] = {}
        self._release_epochs: dict[str, int] = {}
        """For each operator, the last epoch that has verified one of its links to an unreported member."""

    def is_stale(self, operator: str, vote: Vote) -> bool:
        if vote.applied_epoch < max(self._floors.get(operator, 0), self._registry.last_reset_epoch):
            return True
        # An unsealed update would make that link unverified again.
        if vote.applied_epoch < self._release_epochs.get(operator, 0) and any(
            link.sealed == UNSEALED_UPDATE for link in vote.links.values()
        ):
            return True
        if not (versions := self._versions.get(operator)):
            return False
        keys = get_written_keys(vote)
        return any(versions.get(key, 0) > vote.applied_epoch for key in (versions if keys is None else keys))

    def get_link_epoch(self, operator: str, peer: str) -> int:
        """Return an epoch after which none has written the link that `operator` holds to `peer`."""
        return max(self._floors.get(operator, 0), self._versions.get(operator, {}).get(peer, 0))

    def record_link_write(self, operator: str, peer: str, epoch: int) -> None:
        self._versions.setdefault(operator, {})[peer] = epoch

    def record_release(self, operator: str, epoch: int) -> None:
        self._release_epochs[operator] = epoch

    def record_state_write(self, operator: str, epoch: int) -> None:
        """Record that `epoch` writes all keys of `operator`."""
        self._floors[operator] = epoch
        self._versions.pop(operator, None)

    def is_balanced(self, votes: Mapping[str, Vote], compared: Container[str]) -> bool:
        """`compared` has the voters whose links are known to be balanced."""
        for operator in filterfalse(compared.__contains__, votes):
            for peer, link in votes[operator].links.items():
                other = votes[peer].links.get(operator) if peer in votes else None
                if not is_link_balanced(link, other):
                    return False
        return True

    def is_admissible(self, operator: str, votes: Mapping[str, Vote]) -> bool:
        """Return whether the revision and the links of the vote of `operator` agree with the registry."""
        registry, vote = self._registry, votes[operator]
        record, summary = registry.get_record(operator), vote.summary
        if not registry.has_reported(operator):
            return False
        number, refuted_number = vote.revision.number, record.refuted.number
        if vote.is_remainder:  # It follows the refutation of its own revision.
            is_overtaken = 0 < refuted_number < number
        else:
            is_overtaken = bool(record.state_epoch) and record.in_force.number < number < refuted_number
        is_outdated = is_overtaken or not vote.revision.is_newer_than(record.in_force)
        if summary is not None:
            is_consistent = (summary.in_force, summary.stamp) == (vote.revision, vote.vote_id)
            if (
                not is_consistent
                or summary.record is None
                or (is_outdated and not _is_kept(vote, record.in_force))
            ):
                return False
        for peer, link in vote.links.items():
            if not (link.sealed or link.skip_reason or link.record_stamp):
                continue
            if link.skip_reason and not self.may_skip_link(operator, peer, link.skip_reason):
                return False
            if link.record_stamp and not self._is_frozen_at(peer, link.record_stamp):
                return False
            is_fitted = link.sealed and link.sealed != UNSEALED_UPDATE
            if is_fitted and not registry.is_certain(peer) and not is_joint_link(operator, peer, votes):
                return False
        return True

    def list_rejected_skips(self, operator: str, vote: Vote) -> list[str]:
        """Return the peers whose links `vote` skips, although the registry no longer allows that."""
        skips = ((peer, link.skip_reason) for peer, link in vote.links.items() if link.skip_reason)
        return [peer for peer, reason in skips if not self.may_skip_link(operator, peer, reason)]

    def may_skip_link(self, operator: str, peer: str, reason: SkipReason) -> bool:
        registry = self._registry
        if registry.is_absent(peer):
            return True
        if reason is not SkipReason.UNNAMED or not registry.is_certain(peer):
            return False
        record, neighbours = registry.get_record(peer), registry.find_neighbours(peer)
        is_named = neighbours is None or operator in neighbours or operator in record.in_force.deferred
        return not (is_named or record.is_lost)

    def _is_frozen_at(self, operator: str, stamp: bytes) -> bool:
        record = self._registry.get_record(operator)
        return record.is_lost and record.stamp == stamp and self._registry.is_certain(operator)

    def commit_votes(self, votes: Mapping[str, Vote]) -> None:
        """`votes` must be balanced, so that each link that needs its other end is joint."""
        registry = self._registry
        epoch = registry.open_epoch().epoch
        stamps = {
            operator: vote.vote_id if vote.is_locking else registry.get_record(operator).stamp
            for operator, vote in votes.items()
        }
        joiners = {name for name, vote in votes.items() if vote.is_locking and not registry.is_in_force(name)}
        is_batch = next(iter(votes.values())).attempt.is_batch
        has_shared_stamps = is_batch and registry.logs.try_share_stamps(epoch, stamps)
        independent = {name: peers for name, vote in votes.items() if (peers := list_independent_peers(vote))}
        for operator, vote in votes.items():
            alone = [
                peer for peer in independent.get(operator, ()) if not is_joint_link(operator, peer, votes)
            ]
            for peer in alone:
                if (sealed := vote.links[peer].sealed) and registry.is_in_force(peer):
                    registry.open_entry(peer).link_updates[operator] = sealed
                    registry.open_entry(peer).stamps[operator] = stamps[operator]
                elif vote.links[peer].skip_reason is SkipReason.UNNAMED and registry.is_in_force(peer):
                    registry.open_entry(peer).naming_peers.append(operator)
            entry = registry.open_entry(operator)
            joint = tuple(filterfalse(set(alone).__contains__, vote.links) if alone else vote.links)
            entry.votes[vote.vote_id] = joint
            registry.conflicts.apply_vote(operator, vote, joint)
            if not has_shared_stamps:
                entry.stamps.update(zip(joint, map(stamps.__getitem__, joint), strict=True))
            if vote.summary is not None:
                registry.set_in_force(operator, epoch, vote.summary, epoch)
                # A global vote does not list the links that it writes jointly.
                for peer in registry.find_neighbours(operator) or () if vote.digest_sum else ():
                    if peer in votes:
                        registry.open_entry(peer).stamps[operator] = stamps[operator]
        for operator, vote in votes.items():
            # All other votes of a joiner write its state, and are stale in any case.
            self._record_writes(operator, None if operator in joiners else get_written_keys(vote), epoch)
        for operator, peers in independent.items():
            for peer in peers:
                self._record_writes(peer, (operator,), epoch)

    def _record_writes(self, operator: str, keys: Keys, epoch: int) -> None:
        if keys is None:
            self.record_state_write(operator, epoch)
        elif self._floors.get(operator) != epoch:
            self._versions.setdefault(operator, {}).update(dict.fromkeys(keys, epoch))


def _is_kept(vote: Vote, in_force: Revision) -> bool:
    """Return whether `vote` keeps the revision `in_force`, and changes only the peers that it defers."""
    included = vote.links.keys() - vote.revision.deferred
    return vote.revision == in_force.include_peers(included) or vote.revision.is_suspension_of(in_force)


def is_joint_link(operator: str, peer: str, votes: Mapping[str, Vote]) -> bool:
    return peer in votes and operator in votes[peer].links
