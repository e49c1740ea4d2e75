"""Recovers the `accepted` entries that an operator lost with its disk, from the neighbours that hold them.

A neighbour that the replacement document names returns them in its `HeldEnd`, before the rejoin commits. Any
other neighbour stores them when the reset drops its link, and returns them when it creates the link again.
They replace the entries from an old disk, which may have been withdrawn since.
"""

from collections.abc import Mapping
from contextlib import suppress

from chanmesh.core.agent.storage.transaction import Transaction
from chanmesh.errors import InputError
from chanmesh.model.consent import restore_accepted
from chanmesh.model.document import Document
from chanmesh.protocol.peer import HeldConsent, LinkHandshake

_EPOCH_KEY = "consent/rejoin-epoch"
_RESTORED_PREFIX = "consent/restored/"
_HELD_PREFIX = "consent/held/"


class HeldConsentRows:
    """The consent of the neighbours whose links a reset has dropped."""

    __slots__ = ("_transaction", "by_peer")

    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self.by_peer = dict(transaction.load_all(_HELD_PREFIX, HeldConsent))

    def add_consent(self, peer: str, consent: HeldConsent) -> None:
        self.by_peer[peer] = consent
        self._transaction.put(_HELD_PREFIX + peer, consent)

    def remove_consent(self, peer: str) -> None:
        if self.by_peer.pop(peer, None) is not None:
            self._transaction.delete(_HELD_PREFIX + peer)


class ConsentRecovery:
    """Takes each neighbour's entries once, so that a later withdrawal lasts."""

    __slots__ = ("_rejoin_epoch", "_transaction")

    def __init__(self, transaction: Transaction) -> None:
        self._transaction = transaction
        self._rejoin_epoch = transaction.load(_EPOCH_KEY, int)
        """None without a recovery, and 0 until the rejoin has committed."""

    def start_recovery(self) -> None:
        self.end_recovery()
        self._set_rejoin_epoch(0)

    def end_recovery(self) -> None:
        if self._rejoin_epoch is not None:
            self._rejoin_epoch = None
            self._transaction.delete(_EPOCH_KEY)
            self._transaction.delete_prefix(_RESTORED_PREFIX)

    def on_in_force(self, state_epoch: int) -> None:
        if self._rejoin_epoch == 0:
            self._set_rejoin_epoch(state_epoch)

    def _set_rejoin_epoch(self, epoch: int) -> None:
        self._rejoin_epoch = epoch
        self._transaction.put(_EPOCH_KEY, epoch)

    def restore_consent(self, document: Document, handshakes: Mapping[str, LinkHandshake]) -> Document:
        """Return `document` with the consent in `handshakes`, or the same object if nothing changes."""
        held = {}
        for peer, handshake in handshakes.items():
            if self._rejoin_epoch == 0 and handshake.held_end is not None:
                accepted = handshake.held_end.declaration.accepted
            elif handshake.held_consent is not None and handshake.held_consent.epoch == self._rejoin_epoch:
                accepted = handshake.held_consent.accepted
            else:
                continue
            if not self._transaction.load(_RESTORED_PREFIX + peer, bool):
                self._transaction.put(_RESTORED_PREFIX + peer, True)
                held[peer] = accepted
        with suppress(InputError):  # The constraints then wait for consent, and their declarers report that.
            return restore_accepted(document, held) if held else document
        return document
