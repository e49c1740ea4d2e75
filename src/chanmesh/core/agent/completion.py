"""Selects the deferred members to which the revision in force can be extended (`link.deferral`).

The saved revision may be blocked or refuted for a reason that does not concern a member that has returned.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.variants import build_variant, store_variant
from chanmesh.core.consent.grants import has_withdrawn_grant
from chanmesh.model.document import Cell, Document, split_reference
from chanmesh.model.entries import EntryKey, iterate_changed_entries, split_entry_key
from chanmesh.wire.control import NO_REVISION, Presence, Revision


def _is_unshared(old: Cell, new: Cell | None, peer: str) -> bool:
    return new == replace(old, shared_with=tuple(each for each in old.shared_with if each != peer))


def _iterate_removals(old: Document, new: Document, peer: str) -> Iterator[EntryKey]:
    """Yield the entries of `old` for `peer` that `new` removes, and the cells that it only unshares."""
    for key in iterate_changed_entries(old, new):
        section, name = split_entry_key(key)
        if (
            section == "cells"
            and name in old.cells
            and _is_unshared(old.cells[name], new.cells.get(name), peer)
        ):
            yield key
        elif section in ("constraints", "accepted") and name not in getattr(new, section):
            yield from [key] * (split_reference(getattr(old, section)[name].cells[1])[0] == peer)


class CompletionSelector:
    def __init__(self, context: AgentContext, auditor: Auditor) -> None:
        self._context = context
        self._auditor = auditor
        self._failed: tuple[Revision, frozenset[str]] = (NO_REVISION, frozenset())
        """A revision in force, and the deferred members in the proofs against its completions.

        The leader keeps no proof that the saved revision does not contain.
        """
        self._paused: list[tuple[object, UnsatCore]] = []
        """The paused proofs, each with the state for which it is not searched for again."""
        self._start_state: object = None
        """The state at the start of the last repair."""

    def request_retry(self) -> None:
        self._paused = []

    def _get_state(self) -> object:
        """Any epoch may change a participant's private entries, which no link shows."""
        return self._context.committed.header.applied_epoch, self._context.revisions.saved

    def on_repair_started(self) -> None:
        self._start_state = self._get_state()

    def on_repair_closed(self, number: int) -> bool:
        """Return whether it ended in a proof that the leader does not keep."""
        proof = self._auditor.proofs.get(number) if self._context.committed.header.in_force.deferred else None
        if proof is None or self._auditor.is_owned(proof):
            return False
        peers = self._get_failed_peers().union(
            () if self._uses_later_lock(proof.core) else proof.core.constraints
        )
        self._failed = (self._context.committed.header.in_force.completed, peers)
        self._paused.append((self._start_state, proof.core))
        return True

    def _uses_later_lock(self, core: UnsatCore) -> bool:
        """Return whether `core` has a lock that only the saved revision has, and that a revert would drop."""
        document = self._context.revisions.find_document(self._context.committed.header.in_force.completed)
        cells = {} if document is None else document.cells
        return any(
            name in cells and not set(cell.domain).issuperset(cells[name].domain)
            for name, cell in core.cells.items()
        )

    def _get_failed_peers(self) -> frozenset[str]:
        revision, peers = self._failed
        return peers if revision == self._context.committed.header.in_force.completed else frozenset()

    def select_unrefuted(self) -> Revision:
        """Return the revision in force with the deferred members that no proof against it names."""
        in_force = self._context.committed.header.in_force
        cores = self._auditor.list_cores_against(in_force.completed) if in_force.deferred else ()
        named = (core.constraints for core in cores if not self._uses_later_lock(core))
        refuted = self._get_failed_peers().union(in_force.suspended, *named)
        return in_force.include_peers(set(in_force.deferred) - refuted)

    def list_completions(self) -> list[Revision]:
        """Return the revision in force with all returned members, and then with each, since one may fail."""
        in_force, peers = self._context.committed.header.in_force, tuple(self._iterate_returned(False))
        groups = [peers] * (len(peers) > 1) + [(peer,) for peer in peers]
        cores = self._auditor.list_cores_against(in_force.include_peers(peers)) if peers else []
        self._paused = [each for each in self._paused if each[0] == self._get_state()]
        cores += [core for _, core in self._paused]
        refuted = [names for core in cores if (names := core.constraints.keys() & in_force.deferred)]
        return [
            in_force.include_peers(group)
            for group in groups
            if not any(names.issubset(group) for names in refuted)
        ]

    def list_reduced_completions(self) -> list[Revision]:
        """Return a variant for each returned member, without its entries that the saved revision removes.

        Those entries would share a cell or give consent after its withdrawal, and the others must not wait.
        """
        context, committed, saved = self._context, self._context.committed, self._context.revisions.saved
        in_force, completions = committed.header.in_force, []
        document = context.revisions.find_document(in_force.completed)
        assert document is not None
        paused = [core for state, core in self._paused if state == self._get_state()]
        for peer in self._iterate_returned(True):
            keys = list(_iterate_removals(document, context.revisions.saved_document, peer))
            if not keys or any(peer in core.constraints for core in paused):
                continue
            outside = committed.restrictions.find_withdrawn(committed.header.values)
            variant = build_variant(context, in_force.completed, keys, saved, outside)
            revision = store_variant(context, in_force.include_peers((peer,)), variant)
            if not (self._has_withdrawn_grant(peer, revision) or self._auditor.list_cores_against(revision)):
                completions.append(revision)
        return completions

    def _has_withdrawn_grant(self, peer: str, revision: Revision) -> bool:
        committed = self._context.committed
        index, saved = map(committed.get_index, (revision, self._context.revisions.saved))
        return has_withdrawn_grant(peer, committed.links.get(peer), index, committed.index, saved)

    def _iterate_returned(self, has_withdrawal: bool) -> Iterator[str]:
        """Yield the deferred members that are online. `has_withdrawal` selects by the saved revision."""
        peers, in_force = self._context.peers, self._context.committed.header.in_force
        for peer in in_force.deferred:
            is_online = peers.presence.get(peer) is Presence.ONLINE and peer not in peers.unreachable
            if is_online and self._has_withdrawn_grant(peer, in_force.completed) is has_withdrawal:
                yield peer
