"""The operator's writes. Each passes its preconditions and the guards of `core.consent` before it is saved.

The guards compare a write with the saved document. A frozen member has lost that, so its one replacement is
compared with the draft. Once that is saved it is the saved document, and no later copy changes it.
"""

from collections.abc import Callable, Collection
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple

from chanmesh.core.agent.announcement_check import AnnouncementCheck
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.statements import StatementFinder
from chanmesh.core.agent.storage.revisions import IDEMPOTENCY_KEY_COUNT
from chanmesh.core.consent import guards
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.draft_document import add_draft_decisions
from chanmesh.core.consent.grants import GrantDiff, GrantKey, diff_draft, diff_indexes
from chanmesh.core.consent.pending_withdrawals import PendingWithdrawals
from chanmesh.core.consent.withdrawal_log import WithdrawalLog
from chanmesh.core.transaction import Table
from chanmesh.errors import ConflictError, InputError, RevisionMismatchError, UndecidedError
from chanmesh.model.band_plan import check_document
from chanmesh.model.consent import ChangeKind, ConsentChange, ConsentChangeError, keep_consent
from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, iterate_changed_entries
from chanmesh.model.glossary import FROZEN_REASON, MARKED_REASON
from chanmesh.model.replies import WriteReply

if TYPE_CHECKING:
    from chanmesh.core.agent.state_machine import Agent

EFFECTS_PREFIX = "effects/"
MAX_STORED_CHANGE_COUNT = 100
DEFERRAL_WARNING = ConsentChange(
    "drop", "leaves out the offline neighbours, whose channels may conflict with yours until they return"
)

Idempotency = tuple[str, bytes]
"""(Idempotency-Key, fingerprint of the request)."""


class Edit(NamedTuple):
    apply: Callable[[Document], Document]
    """Returns the new document, given the saved one. It may be called more than once."""
    is_replacement: bool = False
    """The new document is whole, so a frozen member can take it."""
    kept_sections: tuple[str, ...] = ()
    """The sections among `accepted` and `declined` that a replacement omits. Their entries stay."""
    confirmed: tuple[ChangeKind, ...] = ()
    """The kinds of consent change that the operator has confirmed."""
    if_match: int | None = None
    """The edit gets `RevisionMismatchError` unless this is the saved revision."""
    revision_in_force: int | None = None
    """The edit gets `RevisionMismatchError` unless this revision is in force."""
    idempotency: Idempotency | None = None
    defers_offline: bool = False
    """A frozen member's replacement leaves out the offline neighbours whose votes it would need."""
    document_in_force: Document | None = None
    """Like `revision_in_force`, because more of one revision can come into force while its saves are held."""

    @property
    def is_revert(self) -> bool:
        return self.document_in_force is not None

    def build_document(self, saved: Document) -> Document:
        document = self.apply(saved)
        return keep_consent(document, saved, self.kept_sections) if self.kept_sections else document


def create_replacement(
    document: Document, kept_sections: Collection[str] = (), confirmed: tuple[ChangeKind, ...] = ()
) -> Edit:
    return Edit(lambda _: document, True, tuple(kept_sections), confirmed)


def create_revert(revision: int, document: Document) -> Edit:
    """`document` is that of `revision`, which is in force."""
    # A constraint that only the saved revision consents to has not bound in any epoch.
    return Edit(lambda _: document, False, (), ("unbind",), None, revision, document_in_force=document)


class CheckedEdit(NamedTuple):
    document: Document
    diff: GrantDiff
    changes: tuple[ConsentChange, ...]
    statements: dict[str, int]
    """The channels that the edit says the radios are on."""


class DocumentEditor:
    def __init__(self, agent: "Agent", context: AgentContext) -> None:
        self._agent = agent
        self._committed = context.committed
        self._restrictions = context.committed.restrictions
        self._tracker = context.committed.tracker
        self._statements = StatementFinder(
            context.transaction, context.revisions, context.committed, context.history
        )
        self.withdrawals = WithdrawalLog(context.transaction)
        self._pending_withdrawals = PendingWithdrawals(context.committed.links)
        context.committed.link_listeners.append(self._on_link_written)
        self._last_diff: tuple[DeclarationIndex, Document, GrantDiff] | None = None
        """From `needs_current_links`, for the check of the same edit."""
        self._announcement_check: AnnouncementCheck | None = None
        self._effects = Table(context.transaction, EFFECTS_PREFIX, int, tuple[ConsentChange, ...])
        """By revision: the effects of a write with an idempotency key, for the reply to its repeat."""

    def _on_link_written(self, peer: str) -> None:
        self._pending_withdrawals.invalidate_peer(peer)
        self._last_diff = None

    def needs_current_links(self, edit: Edit) -> bool:
        agent = self._agent
        if self.find_repeat(edit.idempotency) is not None or agent.needs_replacement:
            return False
        self._check_preconditions(edit)
        diff = self._diff_edit(document := edit.build_document(agent.document))
        self._last_diff = (agent.declarations, document, diff)
        if "unbind" in edit.confirmed and not edit.is_replacement:
            # No guard can refuse it. Waiting would limit a client to one removed constraint per round trip.
            diff = diff._replace(dropped={each for each in diff.dropped if each.kind != "declared"})
        return guards.depends_on_links(diff)

    def submit_edit(self, edit: Edit, has_current_links: bool) -> WriteReply:
        agent = self._agent
        if (revision := self.find_repeat(edit.idempotency)) is not None:
            return WriteReply(agent.operator, revision, changes=self._effects.get(revision, ()))
        self._check_preconditions(edit)
        document, diff, changes, statements = self.check_edit(edit, has_current_links)
        if self._has_announcement:
            self._find_announcement_check(document).require_unannounced_channels()
        self._announcement_check = None
        if "accepted" in edit.kept_sections and agent.needs_replacement and not edit.defers_offline:
            self._require_known_acceptances(document)
        if any(change.kind not in (*edit.confirmed, "drop") for change in changes):
            raise ConsentChangeError([change for change in changes if change.kind not in edit.confirmed])
        self._statements.record_write(document, statements)
        revision = agent.save_document(document, edit.idempotency, edit.defers_offline)
        if statements and agent.observation.radios is not None:
            agent.observation.radios.record_statements(statements)
        self.withdrawals.record_diff(diff, document.cells)
        if changes and edit.idempotency is not None:
            self._store_effects(revision, changes)
        return WriteReply(agent.operator, revision, changes=changes)

    def check_edit(self, edit: Edit, has_current_links: bool) -> CheckedEdit:
        """Return the valid document that `edit` makes, and its effects on consent and locks. Save nothing."""
        agent, saved = self._agent, self._agent.document
        self._check_replaceable(edit)
        draft = agent.build_draft() if agent.needs_replacement else None
        document = edit.build_document(saved if draft is None else add_draft_decisions(saved, draft.ends))
        if document.operator != agent.operator:
            raise InputError(f"operator is {document.operator!r}; expected {agent.operator!r}")
        if not (edit.is_replacement and agent.is_frozen):  # A lost document may list withdrawn channels.
            check_document(self._restrictions.plan, document, saved, agent.document_in_force)
        observation, written = agent.observation, document
        statements = (
            {} if edit.is_revert else self._statements.find_statements(written, observation.is_observing)
        )
        document = observation.mark_cells(written, statements)
        observation.check_statements(document, statements)
        if edit.is_revert and document == saved != written:
            raise ConflictError(
                "the saved document differs from the one in force only in where its cells are observed, "
                "and a revert does not change that; nothing was saved. `chanmesh explain` names the conflict"
            )
        if draft is None:
            diff = self._diff_edit(document)
            changes = self._find_changes(edit, document, diff, has_current_links)
        else:
            diff = diff_draft(draft.ends, draft.peer_ends, agent.declarations.derive_index(document))
            changes = list(guards.find_draft_changes(diff, document.cells, draft.unanswered, draft.is_exact))
            if "accepted" in edit.kept_sections and not draft.is_exact:
                changes += guards.find_inherited_acceptances(diff)
            # An old store can have acknowledged a withdrawal before it learned that it was old.
            changes += self._find_repeats(self._diff_edit(document))
        changes += guards.find_dropped_decisions(saved, document, self._restrictions.plan)
        if edit.is_revert:
            new_cells = {name for name, each in observation.collect_positions().items() if each.is_new}
            changes += guards.find_unprotected_starts(saved, document, self._collect_first_keys(), new_cells)
        if edit.defers_offline and agent.is_frozen:
            changes.append(DEFERRAL_WARNING)
        return CheckedEdit(document, diff, tuple(changes), statements)

    def _collect_first_keys(self) -> set[EntryKey]:
        """Return the held or deferred entries that were saved with the cells in force."""
        revisions, in_force = self._agent.revisions, self._committed.header.in_force
        variant, completed = revisions.find_variant(in_force), revisions.find_document(in_force.completed)
        keys = {key for key, number in variant.held.items() if not number} if variant else set()
        return keys.union(
            iterate_changed_entries(self._agent.document_in_force, completed) if completed else ()
        )

    def list_pending_withdrawals(self) -> list[GrantKey]:
        """Return each consent in force that the saved document withdraws.

        A vote that the leader may have committed counts as in force. Consent on a removed cell counts too,
        because the cell stays on the air until its removal is in force.
        """
        agent, saved = self._agent, self._agent.declarations
        if agent.needs_replacement:
            return []
        if (draft := agent.build_draft()) is not None:
            diff = diff_draft(draft.ends, draft.peer_ends, saved)
        elif (recorded := self._tracker.recorded) is not None:  # The store may lack the variant in force.
            peer_ends = {peer: link.peer.declaration for peer, link in agent.links.items()}
            diff = diff_draft(recorded.declarations, peer_ends, saved)
        else:
            documents = (agent.document_in_force, *agent.list_voted_documents())
            earlier = [each for each in documents if each.cells and each is not agent.document]
            return self._pending_withdrawals.list_keys(earlier, saved)
        return [grant.key for grant in diff.list_withdrawals()]

    def find_repeat(self, idempotency: Idempotency | None) -> int | None:
        """Return the revision that the same request has saved."""
        return None if idempotency is None else self._agent.revisions.find_idempotent_revision(*idempotency)

    def prepare_announcement_check(self, edit: Edit, has_current_links: bool) -> AnnouncementCheck | None:
        """Return the check that `submit_edit` would have to solve, or None if there is none to solve."""
        if not self._has_announcement or self.find_repeat(edit.idempotency) is not None:
            return None
        self._check_preconditions(edit)
        check = self._find_announcement_check(self.check_edit(edit, has_current_links).document)
        return None if check.is_solved else check

    @property
    def _has_announcement(self) -> bool:
        return self._restrictions.schedule.announcement is not None and not self._agent.is_frozen

    def _find_announcement_check(self, document: Document) -> AnnouncementCheck:
        values = self._committed.last_known_values
        check = AnnouncementCheck(self._restrictions, self._agent.document, document, values)
        if self._announcement_check is None or self._announcement_check.inputs != check.inputs:
            self._announcement_check = check
        return self._announcement_check

    def _check_replaceable(self, edit: Edit) -> None:
        if self._agent.needs_replacement and not edit.is_replacement:
            raise ConflictError(FROZEN_REASON)

    def _require_known_acceptances(self, document: Document) -> None:
        """Raise if only an unanswered neighbour may hold acceptances that `document` is meant to keep.

        A replacement waits only for the operators that it names. It would drop the link to any other one, and
        could move a cell onto that neighbour's channel.
        """
        draft, index = self._agent.build_draft(), self._agent.declarations.derive_index(document)
        assert draft is not None
        drafted = {peer for peer, end in draft.ends.items() if end.cells}
        if peers := sorted(set(draft.unanswered).difference(drafted, index.declarations)):
            others = f" and {len(peers) - 1} more" if len(peers) > 1 else ""
            raise ConflictError(
                "the document has no `accepted`, and your acceptances are not known without an answer from "
                f"{peers[0]}{others}; nothing was saved. If they are offline, repeat the write once they "
                "are back. Otherwise state that section, or pass --defer-offline to drop those acceptances"
            )

    def _check_preconditions(self, edit: Edit) -> None:
        agent = self._agent
        if agent.is_marked:
            raise UndecidedError(f"{MARKED_REASON}, so it may lack revisions; nothing was saved")
        self._check_replaceable(edit)
        if edit.if_match not in (None, agent.saved_revision):
            raise RevisionMismatchError(f"the saved revision is {agent.saved_revision}, not {edit.if_match}")
        in_force = 0 if agent.in_force is None else agent.in_force.revision
        if edit.revision_in_force not in (None, in_force):
            raise RevisionMismatchError(f"the revision in force is {in_force}, not {edit.revision_in_force}")
        if edit.document_in_force is not None and edit.document_in_force != agent.document_in_force:
            raise RevisionMismatchError(f"more of revision {in_force} has come into force")

    def _diff_document(self, document: Document) -> GrantDiff:
        saved = self._agent.declarations
        return diff_indexes(saved, saved.derive_index(document), self._agent.links)

    def _diff_edit(self, document: Document) -> GrantDiff:
        """Without any earlier grant no guard applies, so a hub's first save skips the costly diff."""
        saved, last, self._last_diff = self._agent.declarations, self._last_diff, None
        if last is not None and last[0] is saved and last[1] is document:
            return last[2]
        if saved.declarations or not self.withdrawals.is_empty:
            return self._diff_document(document)
        return GrantDiff(set(), set(), set())

    def _find_changes(
        self, edit: Edit, document: Document, diff: GrantDiff, has_current_links: bool
    ) -> list[ConsentChange]:
        changes: list[ConsentChange] = []
        if diff.dropped:
            is_strict = edit.is_replacement or not has_current_links  # A file can withdraw by omission.
            stale_peers = self._find_stale_peers({grant.peer for grant in diff.dropped}, has_current_links)
            changes += guards.find_unbindings(diff, document.cells if is_strict else (), stale_peers)
        changes += self._find_repeats(diff)
        if edit.is_replacement:
            linked = {grant for grant in diff.dropped if grant.peer in self._agent.links}
            changes += guards.find_removed_cells(diff._replace(dropped=linked), document.cells, "drop")
        return changes

    def _find_repeats(self, diff: GrantDiff) -> list[ConsentChange]:
        return [
            ConsentChange("reshare", f"shares {cell!r} with {peer} again, after that consent was withdrawn")
            for cell, peer in self.withdrawals.find_repeats(diff)
        ]

    def _find_stale_peers(self, peers: set[str], has_current_links: bool) -> set[str]:
        """Return those of `peers` that may have a constraint in force which the links lack."""
        agent, links = self._agent, self._agent.links
        if agent.is_frozen:
            return peers
        linked = {peer for peer in peers if peer in links}
        if has_current_links:
            with suppress(UndecidedError):
                listed = set(agent.get_result().unverified)  # A refutation without channels lists nobody.
                stale = (peer for peer in linked if peer in listed or links[peer].state)
                return {peer for peer in stale if not links[peer].is_assumed}
        return linked | (peers & agent.list_voted_peers())

    def _store_effects(self, revision: int, changes: tuple[ConsentChange, ...]) -> None:
        stored = changes[:MAX_STORED_CHANGE_COUNT]
        if omitted_count := len(changes) - len(stored):
            stored += (ConsentChange("drop", f"has {omitted_count} more such effects"),)
        self._effects.put(revision, stored)
        if len(self._effects) > IDEMPOTENCY_KEY_COUNT:
            self._effects.remove(next(iter(self._effects)))
