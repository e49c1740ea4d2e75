"""Finishes the conversion of a store, as far as that needs the registry's log."""

from typing import Any

from msgspec import Struct

from chanmesh.core.agent import Agent
from chanmesh.core.agent.link.sealing import build_checked_end
from chanmesh.core.agent.link.state import Link, LinkEnd, derive_key
from chanmesh.core.agent.storage.replay import LogReplayer
from chanmesh.core.sealing import open_content
from chanmesh.errors import PeerProtocolError
from chanmesh.migration import returned_consent
from chanmesh.migration.consent import add_implied_consent, merge_consent
from chanmesh.migration.declarations import convert_declaration, has_outdated_mark, read_entries
from chanmesh.model.document import Document
from chanmesh.wire.control import LogEntry, Update
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.fields import Channel
from chanmesh.wire.peer import CopyMessage, CopyRequest

CONVERSION_KEY = "conversion"


class Conversion(Struct, frozen=True):
    """The row of a converted store until its first update."""

    has_implied_consent: bool
    """The store had format 1, so its log may have constraints that bound by implication."""
    may_hold_consent: bool = False
    """The store had format 2, so a neighbour may have rejoined since the last epoch that it applied."""


class _OldEndUpdate(Struct, frozen=True, array_like=True):
    declaration: Declaration | None
    values: tuple[Channel, ...]


class _ConvertingReplayer(LogReplayer):
    """A replayer that also opens an earlier release's link updates in the log, which have another key."""

    old_ends: dict[str, Declaration] | None = None
    """While it is not None, it collects the neighbours' declarations from those of format 1."""

    def _is_recorded(self, epoch: int, update: Update) -> bool:
        """A converted store has no stamp yet, so its first update compares the states."""
        header = self._committed.header
        if self.old_ends is None:
            return super()._is_recorded(epoch, update)
        is_equal = (update.state_epoch, update.in_force) == (header.state_epoch, header.in_force)
        return is_equal and update.stamp_epoch < epoch

    def _open_end(self, link: Link, sealed: bytes, peer: str, entry: LogEntry) -> LinkEnd:
        try:
            return super()._open_end(link, sealed, peer, entry)
        except PeerProtocolError:
            key = derive_key(link.own.declaration, link.peer.declaration, b"mail")
            update = open_content(
                key, (entry.epoch, peer) if entry.is_migrated else peer, sealed, _OldEndUpdate
            )
        declaration = link.peer.declaration
        if update.declaration is not None:
            if has_outdated_mark(read_entries(update.declaration)):
                raise PeerProtocolError(f"the end of {peer!r} lacks entries of a lost revision")
            declaration = convert_declaration(update.declaration, link.own.declaration)
        if entry.is_migrated and self.old_ends is not None:
            self.old_ends[peer] = declaration
        return build_checked_end(declaration, update.values, self._operator)


class ConvertingAgent(Agent):
    """An agent whose store or log may come from an earlier release."""

    replayer_type = _ConvertingReplayer

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self._requester = returned_consent.ConsentRequester.load(self._context, self.save_document)

    def _exchange_copies(self, now: float) -> float:
        marked: list[tuple[str, CopyMessage]] = []
        for key, message in list(self._copy_messages.items()):
            if message.record_stamp == returned_consent.MARKER:
                marked.append((key[0], self._copy_messages.pop(key)))
        retry_at = super()._exchange_copies(now)
        for peer, message in marked:
            if isinstance(message, CopyRequest):
                self._context.output.peer_messages.append(
                    (peer, returned_consent.build_reply(self._context, peer))
                )
        if self._requester is not None and self._requester.try_end_recovery():
            self._requester = None
        if self._requester is not None and self._is_reported and self._is_available:
            retry_at = min(retry_at, self._requester.send_requests(now))
            for peer, message in marked:
                self._requester.receive_reply(peer, message)
        return retry_at

    def _apply_update(self, update: Update, now: float) -> None:
        context, replayer, header = self._context, self._replayer, self._committed.header
        is_first = not self.session.answered_sequence
        if (conversion := context.transaction.load(CONVERSION_KEY, Conversion) if is_first else None) is None:
            super()._apply_update(update, now)
            return
        assert isinstance(replayer, _ConvertingReplayer)
        # Another conversion of a store of format 1 may have derived other consent under the same revision.
        is_old = self._tracker.has_foreign_stamp(update)
        replayer.old_ends = {}
        super()._apply_update(update, now)
        old_ends, replayer.old_ends = replayer.old_ends, None
        if not self.session.answered_sequence:
            return
        context.transaction.delete(CONVERSION_KEY)
        if conversion.may_hold_consent and self._committed.is_in_force:
            returned_consent.hold_consent(context)
        if conversion.has_implied_consent and is_old:
            self._tracker.suspect_store(lacks_revision=True)
        elif self._tracker.is_intact and header.state_epoch:
            context.stamps.adopt_stamps(0, update.stamp)
            header.stamp = (
                context.stamps.issue()
            )  # The record's new stamp shows that earlier backups are old.
            context.transaction.require_sync(delays_report=True)
            if conversion.has_implied_consent:
                self._add_implied_consent(old_ends)

    def _add_implied_consent(self, ends: dict[str, Declaration]) -> None:
        header = self._committed.header
        # A later revision may be one that this release has acknowledged, so its content must stay.
        old = self.revisions.rows.documents.get(header.in_force.number, Document(self.operator, {}))
        if (converted := add_implied_consent(old, ends)) is old:
            return
        self.revisions.rewrite_document(header.in_force.number, converted)
        self._committed.refresh_state()
        if (document := merge_consent(self.document, old, converted)) != self.document:
            self.save_document(document)
