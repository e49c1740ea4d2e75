"""Selects the deferred members to which the revision in force can be extended (`link.deferral`).

The saved revision may be blocked or refuted for a reason that does not concern a member that has returned.
An entry that a proof names is held, like one of a first revision, so that the rest of its link can bind.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from chanmesh.core.agent.audit.auditor import Auditor
from chanmesh.core.agent.audit.unsat_core import UnsatCore
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.held.variants import build_variant, store_variant
from chanmesh.core.agent.remainder.groups import Conflicts
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.grants import has_withdrawn_grant
from chanmesh.model.document import Cell, Document, split_reference
from chanmesh.model.entries import EntryKey, find_entry, iterate_changed_entries, split_entry_key
from chanmesh.wire.control import NO_REVISION, Revision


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


def _find_held_key(
    document: Document, core: UnsatCore, peers: Collection[str]
) -> tuple[str, EntryKey] | None:
    """Return one of `peers`, and the entry of `document` by which its constraint in `core` binds."""
    keys = [
        (not used.is_own, peer, f"constraints.{used.name}" if used.is_own else f"accepted.{peer}/{used.name}")
        for peer in peers
        for used in core.constraints[peer]
    ]
    found = max((each for each in keys if find_entry(document, each[2])), default=None)
    return found and found[1:]


@dataclass(slots=True)
class _Plan:
    peers: frozenset[str] = frozenset()
    """The returned members whose links can be tried."""
    removed_keys: dict[str, list[EntryKey]] = field(default_factory=dict)
    """By peer: the entries that would share a cell or give consent after the saved revision's withdrawal."""
    held_keys: dict[str, list[EntryKey]] = field(default_factory=dict)
    """By peer: the entries that proofs name."""


class CompletionSelector:
    def __init__(self, context: AgentContext, auditor: Auditor) -> None:
        self._context = context
        self._auditor = auditor
        self._plan = _Plan()
        self._plan_key: object = None

    def _uses_later_lock(self, core: UnsatCore) -> bool:
        """Return whether `core` has a lock that only the saved revision has, and that a revert would drop."""
        document = self._context.revisions.find_document(self._context.committed.header.in_force.completed)
        cells = {} if document is None else document.cells
        return any(
            name in cells and not set(cell.domain).issuperset(cells[name].domain)
            for name, cell in core.cells.items()
        )

    def select_unrefuted(self) -> Revision:
        """Return the revision in force with the deferred members that no proof against it names."""
        in_force = self._context.committed.header.in_force
        if not in_force.deferred:
            return in_force
        cores = (*self._auditor.list_cores_against(in_force.completed), *self._auditor.list_dropped_cores())
        named = (core.constraints for core in cores if not self._uses_later_lock(core))
        return in_force.include_peers(set(in_force.deferred).difference(in_force.suspended, *named))

    def list_parts(self, has_failed: bool) -> frozenset[str]:
        """Return the deferred members that are online, and have entries that no proof holds on.

        With `has_failed`, the saved revision cannot commit, so a member is added without what that removes.
        """
        committed, directory = self._context.committed, self._context.peers
        header = committed.header
        if not (committed.is_in_force and header.in_force.deferred):
            self._plan_key = None
            return frozenset()
        directory.watch_peers(header.in_force.deferred)
        peers = list(filter(directory.is_online, header.in_force.deferred))
        cores = self._auditor.list_known_cores(header.in_force.completed) if peers else []
        versions = (header.applied_epoch, self._context.revisions.saved, committed.restrictions.plan_version)
        if (key := (header.in_force, versions, peers, cores, has_failed)) != self._plan_key:
            self._plan_key = key
            self._derive_plan(peers, cores, has_failed)
        return self._plan.peers

    def _derive_plan(self, peers: list[str], cores: list[UnsatCore], has_failed: bool) -> None:
        committed, revisions = self._context.committed, self._context.revisions
        in_force, plan = committed.header.in_force, _Plan()
        self._plan, document = plan, revisions.find_document(in_force.completed)
        assert document is not None
        withdrawn = self._list_withdrawn(peers, in_force.completed)
        for peer in withdrawn if has_failed else ():
            if keys := list(_iterate_removals(document, revisions.saved_document, peer)):
                plan.removed_keys[peer] = keys
        included = set(peers).difference(withdrawn).union(plan.removed_keys)
        if plan.removed_keys:
            included.difference_update(self._list_withdrawn(withdrawn, self._store_goal(included).completed))
        owned = self._auditor.list_cores_against(revisions.saved) if committed.header.refuted.number else []
        for core in sorted(cores, key=lambda each: len(each.constraints)):
            named = core.constraints.keys() & in_force.deferred
            if not (named and named <= included and core.is_contained_in(self._build_index(included))):
                continue
            may_hold = core in owned and not self._uses_later_lock(core)
            if may_hold and (found := _find_held_key(document, core, named.difference(in_force.suspended))):
                peer, key = found
                plan.held_keys.setdefault(peer, []).append(key)
                index = self._build_index(included)
                if peer in index.declarations and not core.is_contained_in(index):
                    continue
                named = {peer}
            included.remove(max(named))
        plan.peers = frozenset(included)

    def _list_withdrawn(self, peers: Collection[str], revision: Revision) -> list[str]:
        committed = self._context.committed
        index, saved = map(committed.get_index, (revision, self._context.revisions.saved))
        return [
            peer
            for peer in (() if index is saved else peers)
            if has_withdrawn_grant(peer, committed.links.get(peer), index, committed.index, saved)
        ]

    def _build_index(self, peers: Collection[str]) -> DeclarationIndex:
        """Return the index of the goal for `peers`, with the links of all other deferred members."""
        return self._context.committed.get_index(self._store_goal(peers).completed)

    def _store_goal(self, peers: Collection[str]) -> Revision:
        context, committed, plan = self._context, self._context.committed, self._plan
        revision = committed.header.in_force.include_peers(peers)
        for keys_by_peer, source in (
            (plan.removed_keys, context.revisions.saved),
            (plan.held_keys, NO_REVISION),
        ):
            if keys := [key for peer, row in keys_by_peer.items() if peer in peers for key in row]:
                outside = committed.restrictions.find_withdrawn(committed.header.values)
                variant = build_variant(context, revision.completed, keys, source, outside)
                revision = store_variant(context, revision, variant)
        return revision

    def build_goal(self, parts: frozenset[str]) -> Revision:
        return self._store_goal(parts)

    def find_suspects(self, parts: frozenset[str], conflicts: Conflicts) -> frozenset[str]:
        return parts.intersection(peer for peer, _ in conflicts)
