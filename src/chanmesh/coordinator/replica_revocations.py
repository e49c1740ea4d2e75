"""A replica's copy of the revocations, which it signs for members and which outlives a lost registry."""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.net.pki import Authority
from chanmesh.net.revocations import Revocation, RevocationList, encode_statement

logger = logging.getLogger(__name__)

_MAX_INVALID_SIGNATURE_COUNT = 100
"""The rest of a member's list is then ignored, because each verification blocks the event loop."""


class ReplicaRevocations(RevocationList):
    def __init__(self, path: Path, authority: Authority) -> None:
        super().__init__()
        self._path = path
        self._authority = authority
        try:
            content = path.read_bytes() if path.exists() else b"{}"
            self._sign_entries(msgspec.json.decode(content, type=dict[str, int]))
        except (OSError, msgspec.DecodeError) as error:
            raise InputError(f"{path}: {error}") from error

    def get_generations(self) -> dict[str, int]:
        return {name: entry.generation for name, entry in self.entries.items()}

    def raise_generations(self, generations: Mapping[str, int]) -> dict[str, Revocation]:
        """Return the entries that `generations` raised, after saving them."""
        raised = self._sign_entries(
            {name: value for name, value in generations.items() if value > self.get_generation(name)}
        )
        if raised:
            try:
                write_private_file(self._path, msgspec.json.encode(self.get_generations()))
            except OSError as error:
                logger.error("cannot save the copy of the revocations", extra={"error": str(error)})
        return raised

    def verify_new_entries(self, entries: Mapping[str, Revocation]) -> dict[str, int]:
        """Return the generations in a member's `entries` that this copy lacks and the authority signed."""
        generations, invalid_count = {}, 0
        for name, entry in entries.items():
            if entry.generation <= self.get_generation(name):
                continue
            if self._authority.is_signature_valid(encode_statement(name, entry.generation), entry.signature):
                generations[name] = entry.generation
            elif (invalid_count := invalid_count + 1) == _MAX_INVALID_SIGNATURE_COUNT:
                break
        return generations

    def update_signatures(self) -> dict[str, Revocation]:
        """Return the entries that changed because the authority has a new key."""
        # Ed25519 is deterministic, so one entry shows whether the key is the same.
        for name, entry in self.entries.items():
            if self._authority.sign(encode_statement(name, entry.generation)) == entry.signature:
                break
            return self._sign_entries(self.get_generations())
        return {}

    def _sign_entries(self, generations: Mapping[str, int]) -> dict[str, Revocation]:
        sign = self._authority.sign
        return self.merge_entries(
            {
                name: Revocation(value, sign(encode_statement(name, value)))
                for name, value in generations.items()
            }
        )
