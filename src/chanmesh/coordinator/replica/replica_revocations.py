"""A replica's copy of the revocations, which it signs for members, and of the names that were ever taken.

It outlives a lost registry.
"""

import logging
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TypeVar

import msgspec

from chanmesh.errors import InputError
from chanmesh.files import write_private_file
from chanmesh.net.pki import Authority
from chanmesh.net.revocations import (
    NO_REMOVAL,
    RemovalRecord,
    Revocation,
    RevocationList,
    encode_removal_statement,
    encode_statement,
)

logger = logging.getLogger(__name__)

Content = TypeVar("Content")

_MAX_INVALID_SIGNATURE_COUNT = 100
"""The rest of a member's list is then ignored, because each verification blocks the event loop."""


class _MembershipFile(msgspec.Struct):
    removals: dict[str, RemovalRecord] = {}
    member_names: set[str] = set()


def _read_json(path: Path, content_type: type[Content]) -> Content:
    try:
        return msgspec.json.decode(path.read_bytes() if path.exists() else b"{}", type=content_type)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


class ReplicaRevocations(RevocationList):
    """`path` has the generations, as in earlier releases. `membership.json` beside it has the rest."""

    def __init__(self, path: Path, authority: Authority) -> None:
        super().__init__()
        self._path = path
        self._membership_path = path.with_name("membership.json")
        self._authority = authority
        self._is_unsaved = self._has_failed_save = False
        stored = _read_json(self._membership_path, _MembershipFile)
        self.member_names = stored.member_names
        generations = _read_json(path, dict[str, int])
        removals = {name: each for name, each in stored.removals.items() if name in generations}
        self._sign_entries(generations, removals)

    def get_generations(self) -> dict[str, int]:
        return {name: entry.generation for name, entry in self.entries.items()}

    def get_removals(self) -> dict[str, RemovalRecord]:
        return {name: entry.removal for name, entry in self.entries.items() if entry.removal != NO_REMOVAL}

    def add_member_names(self, names: Iterable[str]) -> None:
        """The next `save_changes` stores them."""
        name_count = len(self.member_names)
        self.member_names.update(names)
        self._is_unsaved |= len(self.member_names) > name_count

    def raise_generations(
        self, generations: Mapping[str, int], removals: Mapping[str, RemovalRecord]
    ) -> dict[str, Revocation]:
        """Return the entries that `generations` or `removals` raised, after saving them."""
        removals = {name: each for name, each in removals.items() if each != each.infer_from(each.generation)}
        raised = self._sign_entries(
            {name: value for name, value in generations.items() if value > self.get_generation(name)},
            {name: removal for name, removal in removals.items() if removal > self.get_removal(name)},
        )
        if raised:
            self._is_unsaved = True
            self.save_changes()
        return raised

    def save_changes(self) -> None:
        """Call it regularly, since it also repeats a write that has failed."""
        if not self._is_unsaved:
            return
        membership = _MembershipFile(self.get_removals(), self.member_names)
        try:
            if self.entries:
                write_private_file(self._path, msgspec.json.encode(self.get_generations()))
            write_private_file(self._membership_path, msgspec.json.encode(membership))
        except OSError as error:
            if not self._has_failed_save:
                logger.error("cannot save the copy of the revocations", extra={"error": str(error)})
            self._has_failed_save = True
        else:
            self._is_unsaved = self._has_failed_save = False

    def verify_new_entries(self, entries: Mapping[str, Revocation]) -> dict[str, int]:
        """Return the generations in a member's `entries` that this copy lacks and the authority signed."""
        names = self._select_signed(
            (name, encode_statement(name, entry.generation), entry.signature)
            for name, entry in entries.items()
            if entry.generation > self.get_generation(name)
        )
        return {name: entries[name].generation for name in names}

    def verify_new_removals(self, entries: Mapping[str, Revocation]) -> dict[str, RemovalRecord]:
        """The same for their removal records."""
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
            return self._sign_entries(self.get_generations(), {})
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
