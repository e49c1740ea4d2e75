"""Derives the earlier terms of each saved constraint from the clients' writes and the injected faults.

An edit continues a constraint, and a removal ends it. An ordinary save continues the revision that its
client read before it, so its earlier terms are exact. The document of a frozen member can continue any save
from the last one of which a copy survives. Terms that all those saves have must bind, and terms that none
has must not. If no copy survives (exclusion X3), no terms must bind, and any that were ever saved may.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial

from chanmesh.checkers.held import rebuild_document
from chanmesh.checkers.problem import SUPERSEDED, JsonObject, get_neighbour, get_terms, undo_removals
from chanmesh.testing.simulator.fault_model import (
    has_certain_record,
    has_undetectable_fault,
    may_reveal_old_store,
)
from chanmesh.testing.simulator.history import Epoch, History, Save, SavedRevision


def _collect_terms(document: JsonObject, name: str, peer: str) -> dict[object, JsonObject]:
    """Return the present and earlier terms of the constraint `name` on `peer`, by `get_terms`."""
    constraint = document.get("constraints", {}).get(name)
    if constraint is None or get_neighbour(constraint) != peer:
        return {}
    return {get_terms(each): each for each in (*document[SUPERSEDED].get(name, ()), constraint)}


def _continue_saves(
    document: JsonObject, list_bases: Callable[[str], Sequence[SavedRevision | None]]
) -> tuple[JsonObject, JsonObject]:
    """Return the required and the possible earlier terms. A base of None has no constraints."""
    required: JsonObject = {}
    possible: JsonObject = {}
    for name, constraint in document.get("constraints", {}).items():
        peer, declared = get_neighbour(constraint), get_terms(constraint)
        bases = list_bases(peer)
        lower = [_collect_terms(each.document, name, peer) if each else {} for each in bases]
        upper = {
            key: terms
            for each in bases
            if each
            for key, terms in _collect_terms(each.strictest, name, peer).items()
        }
        required[name] = [
            terms for key, terms in lower[0].items() if key != declared and all(key in each for each in lower)
        ]
        possible[name] = [terms for key, terms in upper.items() if key != declared]
    return required, possible


class TermsOracle:
    def __init__(self, history: History) -> None:
        self._history = history
        self._dependencies: dict[tuple[str, str], int] = {}
        """For (operator, peer): the index of the first save whose terms only the copy of `peer` holds."""
        self._lost_copies: list[tuple[str, str, int, int]] = []
        """(operator, peer, first index, last index) of the saves whose terms were lost with that copy."""

    def build_successor(
        self, operator: str, number: int, document: JsonObject, parent_index: int, applied: Epoch | None
    ) -> SavedRevision:
        """Return the next save of a member that is not frozen. `applied` is the epoch in its status."""
        in_force = applied.in_force.get(operator) if applied else None
        ancestors = [
            self.get_revision(operator, each.revision.save_index)
            for each in self._list_ancestors(operator, parent_index, in_force)
        ]
        if in_force and in_force.held and ancestors:
            ancestors.insert(0, self.get_variant(operator, in_force.save_index, in_force.held))
        refuted_base = (
            ancestors[0] if in_force and applied and operator in applied.refuted and ancestors else None
        )
        required = undo_removals(
            document, [each.document for each in ancestors], refuted_base.document if refuted_base else {}
        )
        possible = undo_removals(
            document, [each.strictest for each in ancestors], refuted_base.strictest if refuted_base else {}
        )
        return SavedRevision(number, required, len(self._history.saves[operator]), possible[SUPERSEDED])

    def build_replacement(
        self, operator: str, number: int, document: JsonObject, time: float
    ) -> SavedRevision:
        """Return the next save of a frozen member."""
        save_count = len(self._history.saves[operator])

        def list_bases(peer: str) -> list[SavedRevision | None]:
            index = self._find_surviving_copy(operator, peer, time)
            bases = [self.get_revision(operator, each) for each in range(index or 0, save_count)]
            revisions = (epoch.in_force.get(operator) for epoch in self._history.epochs)
            variants = {
                each.variant: each
                for each in revisions
                if each and each.held and each.save_index >= (index or 0)
            }
            bases += [self.get_variant(operator, each.save_index, each.held) for each in variants.values()]
            return [None, *bases] if index is None else [*bases]

        required, possible = _continue_saves(document, list_bases)
        return SavedRevision(number, document | {SUPERSEDED: required}, save_count, possible)

    def on_copies_lost(self, peer: str) -> None:
        """The disk of `peer` was replaced, or it was revoked. Call this before a later epoch is recorded."""
        for (operator, holder), index in list(self._dependencies.items()):
            if holder == peer:
                del self._dependencies[operator, holder]
                if not self._was_link_repaired(operator, peer, index):
                    self._lost_copies.append((operator, peer, index, len(self._history.saves[operator]) - 1))

    def get_variant(self, operator: str, index: int, held: dict[str, int]) -> SavedRevision:
        """Return the save `index` with each entry of `held` as in the save with that index."""
        revision, get_revision = self.get_revision(operator, index), partial(self.get_revision, operator)
        if not held:
            return revision
        strictest = rebuild_document(revision.strictest, held, lambda each: get_revision(each).strictest)
        document = rebuild_document(revision.document, held, lambda each: get_revision(each).document)
        return revision._replace(document=document, possible_terms=strictest[SUPERSEDED], held=held)

    def get_revision(self, operator: str, index: int) -> SavedRevision:
        """Return the save `index` with the earlier terms that it has after the faults so far."""
        if index < 0:
            return SavedRevision(0, {"operator": operator, "cells": {}, SUPERSEDED: {}})
        saves = self._history.saves[operator]
        revision = saves[index].revision
        peers = {
            peer
            for name, peer, first, last in self._lost_copies
            if name == operator and first <= index <= last
        }
        if peers:
            bases = [None, *(each.revision for each in saves[:index])]
            _, possible = _continue_saves(revision.document, lambda _: bases)
            constraints = revision.document.get("constraints", {})
            names = {name for name, each in constraints.items() if get_neighbour(each) in peers}
            required = {
                name: each for name, each in revision.document[SUPERSEDED].items() if name not in names
            }
            revision = revision._replace(
                document=revision.document | {SUPERSEDED: required},
                possible_terms=revision.possible_terms | {name: possible[name] for name in names},
            )
        return revision

    def _list_ancestors(self, operator: str, index: int, in_force: SavedRevision | None) -> list[Save]:
        """Return the save `index` and its ancestors since `in_force` or a confirmation, the oldest first."""
        ancestors: list[Save] = []
        while index >= 0 and (not ancestors or in_force is None or index >= in_force.save_index):
            ancestors.append(save := self._history.saves[operator][index])
            index = -1 if save.request and save.request.is_confirmation else save.parent_index
        return ancestors[::-1]

    def _find_surviving_copy(self, operator: str, peer: str, time: float) -> int | None:
        """Return the index of a save whose end, or a later one, the record or the disk of `peer` holds."""
        history = self._history
        if has_certain_record(history, operator, time):
            revision = history.epochs[-1].in_force.get(operator)
            return revision.save_index if revision else None
        epoch = next(self._iterate_verified_epochs(operator, peer), None)
        if (
            epoch is None
            or history.was_disk_lost(peer, epoch.time, time)
            or any(history.was_revoked(name, epoch.time, time) for name in (operator, peer))
            or any(may_reveal_old_store(history, name, epoch.time) for name in (operator, peer))
            or any(has_undetectable_fault(history, name, epoch.time, time) for name in (operator, peer))
        ):
            return None
        self._dependencies[operator, peer] = len(history.saves[operator])
        return epoch.in_force[operator].save_index

    def _iterate_verified_epochs(self, operator: str, peer: str) -> Iterator[Epoch]:
        """Yield the epochs in which a client read that `peer` holds the end of `operator`, the last first."""
        history = self._history
        numbers = {each.result.epoch for each in history.reads if each.result.operator == peer}
        for epoch in reversed(history.epochs):
            revision = epoch.in_force.get(operator)
            is_linked = revision is not None and peer not in revision.deferred
            if is_linked and epoch.number in numbers and history.is_link_verified(epoch, peer, operator):
                yield epoch

    def _was_link_repaired(self, operator: str, peer: str, index: int) -> bool:
        epochs = self._iterate_verified_epochs(operator, peer)
        return any(each.in_force[operator].save_index >= index for each in epochs)
