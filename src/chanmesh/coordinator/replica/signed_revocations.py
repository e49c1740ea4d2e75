"""The revocations in a replica's state, with the signatures under which members keep and return them."""

from collections.abc import Iterable, Mapping

from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.net.pki import Authority
from chanmesh.net.revocations import (
    NO_REMOVAL,
    RemovalRecord,
    Revocation,
    RevocationList,
    encode_removal_statement,
    encode_statement,
)

_MAX_INVALID_SIGNATURE_COUNT = 100
"""The rest of a member's list is then ignored, because each verification blocks the event loop."""


class SignedRevocations(RevocationList):
    def __init__(self, state: ReplicaState, authority: Authority) -> None:
        super().__init__()
        self._state = state
        self._authority = authority
        self._sign_entries(state.generations, state.removals)

    def raise_generations(
        self, generations: Mapping[str, int], removals: Mapping[str, RemovalRecord]
    ) -> dict[str, Revocation]:
        """Return the entries that `generations` or `removals` raised."""
        removals = {name: each for name, each in removals.items() if each != each.infer_from(each.generation)}
        state = self._state
        if raised := self._sign_entries(
            state.generations.merge_rows(generations), state.removals.merge_rows(removals)
        ):
            state.request_save()
        return raised

    def verify_new_entries(self, entries: Mapping[str, Revocation]) -> dict[str, int]:
        """Return the generations in a member's `entries` that this copy lacks and the authority signed."""
        names = self._select_signed(
            (name, encode_statement(name, entry.generation), entry.signature)
            for name, entry in entries.items()
            if entry.generation > self.get_generation(name)
        )
        return {name: entries[name].generation for name in names}

    def verify_new_removals(self, entries: Mapping[str, Revocation]) -> dict[str, RemovalRecord]:
        """Return the removals in a member's `entries` that this copy lacks and the authority signed."""
        names = self._select_signed(
            (name, encode_removal_statement(name, entry.removal), entry.removal_signature)
            for name, entry in entries.items()
            if entry.removal > self.get_removal(name)
        )
        return {name: entries[name].removal for name in names}

    def update_signatures(self) -> dict[str, Revocation]:
        """Return the entries that changed because the authority has a new key."""
        # Ed25519 is deterministic, so one entry shows whether the key is the same.
        for name, entry in self.entries.items():
            if self._authority.sign(encode_statement(name, entry.generation)) == entry.signature:
                break
            return self._sign_entries(self._state.generations, {})
        return {}

    def _select_signed(self, statements: Iterable[tuple[str, bytes, bytes]]) -> list[str]:
        """Return the name of each (name, statement, signature) whose signature is valid."""
        names, invalid_count = [], 0
        for name, statement, signature in statements:
            if self._authority.is_signature_valid(statement, signature):
                names.append(name)
            elif (invalid_count := invalid_count + 1) == _MAX_INVALID_SIGNATURE_COUNT:
                break
        return names

    def _sign_entries(
        self, generations: Mapping[str, int], removals: Mapping[str, RemovalRecord]
    ) -> dict[str, Revocation]:
        sign, entries = self._authority.sign, {}
        for name in dict.fromkeys([*generations, *removals]):
            removal = removals.get(name, self.get_removal(name))
            generation = max(generations.get(name, 0), self.get_generation(name), removal.generation)
            removal_signature = (
                b"" if removal == NO_REMOVAL else sign(encode_removal_statement(name, removal))
            )
            signature = sign(encode_statement(name, generation))
            entries[name] = Revocation(generation, signature, removal, removal_signature)
        return self.merge_entries(entries)
