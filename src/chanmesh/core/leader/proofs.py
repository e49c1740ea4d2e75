"""The audited proofs, and the saved revisions that they refute.

Each participant reports which of its revisions still contain the entries that a proof uses. A proof *stands*
if it holds on every participant's saved revision, except that a participant whose saved revision another
standing proof refutes counts at its revision in force. That definition is a least fixed point, so a standing
proof always rests on one that holds on the latest saved revisions alone.
"""

from collections.abc import Iterable, Mapping

from msgspec.msgpack import decode, encode

from chanmesh.core.io import format_number
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.rows import ProofRecord
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.protocol.control import NO_REVISION, ProofRole, Revision
from chanmesh.protocol.peer import AttemptId, AttemptKind


def _list_members(proof: ProofRecord, role: ProofRole) -> list[str]:
    return [operator for operator, (each, _) in proof.members.items() if each is role]


class ProofTable:
    def __init__(self, stored: Mapping[str, bytes], registry: RegistryState, sessions: SessionTable) -> None:
        self._registry = registry
        self._sessions = sessions
        self.proofs: dict[int, ProofRecord] = {}
        self.lifters: dict[int, tuple[str, ...]] = {}
        """For each proof, the operators that keep it from standing."""
        self._by_member: dict[str, dict[int, None]] = {}
        self._notified: dict[str, None] = {}
        self.is_changed = True
        for key in sorted(key for key in stored if key.startswith("proof/")):
            self._index_proof(decode(stored[key], type=ProofRecord))

    def list_proofs(self, operator: str) -> list[int]:
        return list(self._by_member.get(operator, ()))

    def list_standing(self) -> list[int]:
        return [number for number, lifters in self.lifters.items() if not lifters]

    def list_dependencies(self) -> dict[str, list[str]]:
        """Return, for each owner that is not refuted, the operators whose saved revisions it may need."""
        dependencies: dict[str, list[str]] = {}
        for number, lifters in self.lifters.items():
            for owner in _list_members(self.proofs[number], ProofRole.OWNER):
                if lifters and owner not in self._registry.refuted:
                    dependencies.setdefault(owner, []).extend(lifters)
        return dependencies

    @property
    def is_first_solve_refuted(self) -> bool:
        return any(proof.attempt.kind is AttemptKind.FIRST for proof in self.proofs.values())

    def add_proof(self, attempt: AttemptId, participants: Iterable[str], depth: int) -> bool:
        """Return False if the proof is not about the initiators' saved revisions."""
        members = {operator: self._get_role(operator, attempt.number) for operator in participants}
        proof = ProofRecord(attempt, depth, members)
        if _is_void(proof) or set(_list_members(proof, ProofRole.LIFTER)) & set(attempt.initiators):
            return False
        if attempt.number in self.proofs:
            self.remove_proof(attempt.number)  # An earlier leader accepted it, maybe with other participants.
        self._index_proof(proof)
        self._save_proof(proof)
        return True

    def _get_role(self, operator: str, number: int) -> tuple[ProofRole, Revision]:
        sync, in_force = self._sessions.find_sync(operator), self._registry.get_record(operator).in_force
        role = next((each.role for each in sync.proofs if each.attempt == number), None) if sync else None
        if sync is None or role is None or (role is ProofRole.LIFTER and sync.in_force != in_force.number):
            return ProofRole.VOID, NO_REVISION
        if role is ProofRole.OWNER and sync.saved.number <= in_force.number:
            return ProofRole.NEUTRAL if sync.saved == in_force else ProofRole.VOID, NO_REVISION
        if role is ProofRole.OWNER and in_force.number and not sync.state_epoch:
            return (
                ProofRole.VOID,
                NO_REVISION,
            )  # It has just joined at an older revision, which may have the entries.
        if role is not ProofRole.OWNER and not in_force.number:
            return ProofRole.VOID, NO_REVISION  # It has not applied its own removal.
        if role is ProofRole.NEUTRAL and sync.saved.number < in_force.number:
            return ProofRole.VOID, NO_REVISION  # An old disk.
        return role, sync.saved if role is ProofRole.OWNER else NO_REVISION

    def update_roles(self, operator: str) -> None:
        """Take the roles from the last sync of `operator`, after it arrived or a revision came into force."""
        for number in self.list_proofs(operator):
            proof, role = self.proofs[number], self._get_role(operator, number)
            if proof.members[operator] != role:
                proof.members[operator] = role
                self._save_proof(proof)
                if _is_void(proof):
                    self.remove_proof(number)
        sync = self._sessions.find_sync(operator)
        has_exclusions = sync is not None and sync.exclusions is not None
        if self.proofs and (has_exclusions or self._registry.header.hold == "first"):
            self.is_changed = True

    def remove_proof(self, number: int) -> None:
        proof = self.proofs.pop(number)
        self.lifters.pop(number, None)
        for operator in proof.members:
            del self._by_member[operator][number]
            self._notified[operator] = None
        self._registry.writes[f"proof/{format_number(number)}"] = None
        self.is_changed = True

    def _index_proof(self, proof: ProofRecord) -> None:
        self.proofs[proof.attempt.number] = proof
        for operator in proof.members:
            self._by_member.setdefault(operator, {})[proof.attempt.number] = None

    def _save_proof(self, proof: ProofRecord) -> None:
        self._registry.writes[f"proof/{format_number(proof.attempt.number)}"] = encode(proof)
        self.is_changed = True

    def decide_refutations(self) -> list[str]:
        """Bring the registry's refuted revisions up to date. Return the members whose proofs changed."""
        self.is_changed = False
        registry, refuted = self._registry, self._find_refuted()
        # The end of a first solve's refutation takes no epoch of its own, which would have nothing in force.
        if registry.header.hold != "first" or registry.has_open_epoch:
            for operator in [name for name in registry.refuted if name not in refuted]:
                registry.set_refuted(operator, NO_REVISION, {})
        for operator, revision in refuted.items():
            if registry.refuted.get(operator) != revision:
                sync = self._sessions.find_sync(operator)
                registry.set_refuted(operator, revision, (sync.exclusions if sync else None) or {})
                if sync is not None and not sync.in_force:
                    registry.drop_remembered_links(operator)
        for number, proof in self.proofs.items():
            lifters = tuple(name for name in _list_members(proof, ProofRole.LIFTER) if name not in refuted)
            lifters = lifters or tuple(n for n in _list_members(proof, ProofRole.OWNER) if n not in refuted)
            if self.lifters.get(number) != lifters:
                self.lifters[number] = lifters
                self._notified.update(dict.fromkeys(proof.members))
        notified, self._notified = self._notified, {}
        return list(notified)

    def _find_refuted(self) -> dict[str, Revision]:
        refuted: dict[str, Revision] = {}
        remaining = [proof for proof in self.proofs.values() if self._has_exclusions(proof)]
        while standing := [p for p in remaining if refuted.keys() >= set(_list_members(p, ProofRole.LIFTER))]:
            for proof in standing:
                remaining.remove(proof)
                refuted |= {owner: proof.members[owner][1] for owner in _list_members(proof, ProofRole.OWNER)}
        if refuted and self.is_first_solve_refuted:
            syncs = {name: self._sessions.find_sync(name) for name in self._sessions.sessions}
            saved = {name: sync.saved for name, sync in syncs.items() if sync and sync.saved.number}
            return self._registry.refuted | saved | refuted
        return refuted

    def _has_exclusions(self, proof: ProofRecord) -> bool:
        """Return whether the neighbours of every owner have been, or can be, told what is left out."""
        for owner in _list_members(proof, ProofRole.OWNER):
            sync = self._sessions.find_sync(owner)
            is_announced = self._registry.refuted.get(owner) == proof.members[owner][1]
            if is_announced:
                continue
            if sync is None or sync.exclusions is None:
                return False
            # They are a difference from the revision that the owner believes to be in force.
            if sync.state_epoch != self._registry.get_record(owner).state_epoch:
                return False
        return True


def _is_void(proof: ProofRecord) -> bool:
    """A change is not refuted by another's saved revision that its attempt did not include."""
    owners, initiators = set(_list_members(proof, ProofRole.OWNER)), proof.attempt.initiators
    has_other_owner = bool(initiators) and not owners.issubset(initiators)
    return bool(_list_members(proof, ProofRole.VOID)) or not owners or has_other_owner
