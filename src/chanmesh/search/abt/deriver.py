"""Logs the derivations of nogoods and sends them."""

from collections.abc import Iterable

import msgspec

from chanmesh.search.abt.analysis import DeadEnd
from chanmesh.search.abt.exchange import NogoodExchange, build_backtrack
from chanmesh.search.abt.nogood_builder import NogoodBuilder
from chanmesh.search.abt.resolution import Resolver
from chanmesh.search.abt.store import StoredNogood
from chanmesh.search.derivation import Derivation, Premise, compute_nogood_id, format_log_key
from chanmesh.search.interface import Refutation
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import Nogood, SealedTerm


class Deriver:
    def __init__(self, scope: AttemptScope, exchange: NogoodExchange) -> None:
        self._scope = scope
        self.exchange = exchange
        self.store = exchange.store

    def resolve_dead_end(self, dead_end: DeadEnd) -> bool:
        """Set `dead_end.target`, and return whether the resolvent is new."""
        for stored in dead_end.premises:
            self.store.mark_used(stored)
        draft = NogoodBuilder(self._scope.keyring)
        Resolver(draft, self._scope.rank).resolve_dead_end(dead_end, self._scope.options.has_value_sets)
        terms = draft.list_terms()
        if not terms:
            nogood = self._log_nogood(draft, terms)
            self._scope.outbox.output.refutation = Refutation(nogood.id, nogood.offline, nogood.provisional)
            return True
        dead_end.target = draft.find_target(terms)
        assert dead_end.target is not None
        return self.send_nogood(draft, terms, [dead_end.target])

    def has_current_sealers(self, premises: Iterable[StoredNogood]) -> bool:
        """An explanation lists the constraints behind each resolved literal, so it needs those links."""
        sealers = self._scope.keyring.list_sealers(stored.nogood for stored in premises)
        # Each callback that returns false starts its exchange, so all of them are called.
        return not [peer for peer in sealers if not self._scope.context.is_current(peer.name)]

    def send_nogood(self, draft: NogoodBuilder, terms: tuple[SealedTerm, ...], targets: list[Peer]) -> bool:
        """Return False if all `targets` were already sent these terms."""
        digest = compute_nogood_id(b"", "", terms, ())
        targets = [target for target in targets if self.exchange.mark_sent(target, digest)]
        if targets:
            nogood, owners = self._log_nogood(draft, terms), draft.list_owners(terms)
            # With one owner left there is nothing to follow or to resolve further, so it is stored as usual.
            is_clique_step = draft.is_clique_step and len(owners) > 1
            for target in targets:
                self.exchange.send_nogood(
                    target, build_backtrack(nogood, owners, draft.is_false, is_clique_step)
                )
        return bool(targets)

    def _log_nogood(self, draft: NogoodBuilder, terms: tuple[SealedTerm, ...]) -> Nogood:
        self._scope.counters["nogood_count"] += 1
        offline, provisional = (
            set(draft.offline),
            {self._scope.operator} if self._scope.context.is_provisional else set(),
        )
        for stored in draft.premises:
            offline.update(stored.nogood.offline)
            provisional.update(stored.nogood.provisional)
        premises = tuple(Premise(stored.nogood.id, stored.nogood.author) for stored in draft.premises)
        nogood_id = compute_nogood_id(self._scope.context.tag, self._scope.operator, terms, premises)
        nogood = Nogood(
            nogood_id, self._scope.operator, terms, tuple(sorted(offline)), tuple(sorted(provisional))
        )
        derivation = Derivation(nogood, premises, tuple(peer.name for peer in draft.linked_peers))
        self._scope.outbox.output.writes[format_log_key(nogood_id)] = msgspec.msgpack.encode(derivation)
        return nogood
