"""The audited proofs with their participants' roles. `verdicts` derives the refuted revisions from them."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from math import inf

from msgspec.structs import replace

from chanmesh import limits
from chanmesh.core.leader import verdicts
from chanmesh.core.leader.audits import RepeatedAudit
from chanmesh.core.leader.band_plans import BandPlanTable
from chanmesh.core.leader.combinations import CombinationFinder
from chanmesh.core.leader.registry_state import RegistryState
from chanmesh.core.leader.rows import ProofRecord, ProofRole
from chanmesh.core.leader.sessions import SessionTable
from chanmesh.core.transaction import Table
from chanmesh.wire.control import (
    NO_REVISION,
    UNSEALED_WITHOUT_CONSTRAINTS,
    ProofNotice,
    ProofReport,
    Revision,
    Sync,
    Vote,
)
from chanmesh.wire.peer import FIRST_AUDIT_ROUND, AttemptId

PROOFS_PER_PUBLICATION = 16
"""A publication covers only the proofs that its changes reach. Often enough to average this many, it covers
all, which also takes up what starts none by itself, such as an owner's lost session."""
_NO_AUDIT = (None, b"")
_CHANGES_BY_OLD_SYNC = {(ProofRole.PENDING_RELAXATION, ProofRole.NEUTRAL), (ProofRole.OWNER, ProofRole.OWNER)}


def _derive_refuted(
    records: Mapping[int, ProofRecord], failing: dict[str, Revision], ignored: Collection[int]
) -> dict[str, Revision]:
    """Return the items of `failing` that `records` refute without the proofs in `ignored`."""
    proofs = [proof for number, proof in records.items() if number not in ignored]
    if ignored:
        failing = {name: failing[name] for name in verdicts.find_failing_alone(proofs) if name in failing}
    refuted = verdicts.find_refuted(proofs, failing)
    remaining = CombinationFinder(proofs).remove_combinable(refuted)
    return {name: revision for name, revision in refuted.items() if name in remaining}


class ProofTable:
    def __init__(self, registry: RegistryState, sessions: SessionTable) -> None:
        self._registry = registry
        self._sessions = sessions
        self.proofs = Table(registry.transaction, "proof/", int, ProofRecord)
        self.notices: dict[int, ProofNotice] = {}
        self._by_member: defaultdict[str, dict[int, None]] = defaultdict(dict)
        self._notified: dict[str, None] = {}
        self._reports: tuple[object, dict[int, ProofReport]] = ((), {})
        """The reports of one sync, and their index. A hub's sync has one for each refuted neighbour."""
        self._plans = BandPlanTable(registry.transaction)
        self._unchecked: set[int] = set()
        """The proofs that a participant has yet to check against the present band plan."""
        self._unchecked_offline: set[int] = set()
        """The proofs in `_unchecked` whose participant is offline."""
        self._unconfirmed: set[str] = set()
        """The owners that are refuted only because of those, and only while they are offline."""
        self._paused_exclusions: dict[int, dict[str, bytes]] = {}
        """The content for `ProofRecord.paused`. A new leader lacks it, so neighbours list `owner/*`."""
        self._remainder_commits: dict[str, tuple[int, int, int]] = {}
        """For a refuted member's last commit of a remainder: (previous state epoch, vote number, epoch)."""
        self.audit: RepeatedAudit | None = None
        self.is_changed = True
        self._changed_operators: set[str] = set()
        """The operators whose roles, proofs or exclusions have changed since the last publication."""
        self._partial_count = inf
        """The publications since the last one that covered all proofs. `inf` makes the next one do so."""
        for proof in self.proofs.values():
            self._index_proof(proof)

    def list_proofs(self, operator: str) -> list[int]:
        return list(self._by_member.get(operator, ()))

    def list_notices(self, operator: str) -> tuple[ProofNotice, ...]:
        notices, audit = [], self.audit
        for number in self.list_proofs(operator):
            _, digest = self.proofs[number].audits.get(operator, _NO_AUDIT)
            round_number = audit.round if audit and number in audit.remaining else 0
            notices.append(replace(self.notices[number], round=round_number, digest=digest))
        return tuple(notices)

    def list_standing(self) -> list[int]:
        return [number for number, notice in self.notices.items() if not notice.waiting_for]

    def list_dependencies(self) -> dict[str, list[str]]:
        """Return, for each owner that is not refuted, the operators whose saved revisions it may need."""
        dependencies: dict[str, list[str]] = {}
        confirmed = self._registry.refuted.keys() - self._unconfirmed
        for proof in self.proofs.values():
            if relaxations := verdicts.list_relaxations(proof, confirmed):
                for owner in verdicts.list_owners(proof, self._registry.refuted):
                    dependencies.setdefault(owner, []).extend(relaxations)
        return dependencies

    def is_contradictory(self, operators: Collection[str]) -> bool:
        """Return whether a proof holds on the saved revisions of `operators` and the others' in force."""
        unrefuted = set(operators).difference(self._registry.refuted)
        numbers = {number for name in unrefuted for number in self._by_member.get(name, ())}
        return any(
            unrefuted.issuperset(verdicts.list_owners(proof))
            and unrefuted.isdisjoint(verdicts.list_relaxations(proof))
            for proof in map(self.proofs.__getitem__, numbers)
        )

    def list_variant_dependencies(self, variants: Mapping[str, Revision]) -> dict[str, list[str]]:
        """Return for each operator in `variants` the others whose variants end a proof against its own."""
        return {
            owner: [
                name
                for proof in map(self.proofs.__getitem__, self._list_failed_alone(owner))
                if self._is_reported_on(owner, proof, variant)
                for name in verdicts.list_relaxations(proof)
                if name in variants and not self._is_reported_on(name, proof, variants[name])
            ]
            for owner, variant in variants.items()
        }

    def are_variants_contradictory(self, variants: Mapping[str, Revision]) -> bool:
        """Return whether a proof holds on `variants` and on the other members' revisions in force."""
        numbers = {number for name in variants for number in self._by_member.get(name, ())}
        return any(
            variants.keys() >= set(verdicts.list_owners(proof))
            and all(
                self._is_reported_on(name, proof, variants[name]) for name in variants.keys() & proof.members
            )
            for proof in map(self.proofs.__getitem__, numbers)
        )

    def _is_reported_on(self, operator: str, proof: ProofRecord, revision: Revision) -> bool:
        sync = self._sessions.find_sync(operator)
        report = None if sync is None else self._find_report(sync, proof)
        return report is not None and revision in report.containing

    def build_proof(self, attempt: AttemptId, digests: Mapping[str, bytes], depth: int) -> ProofRecord:
        syncs = {name: self._sessions.find_sync(name) for name in digests}
        audits = {name: (sync.boot_id, digests[name]) for name, sync in syncs.items() if sync}
        proof = ProofRecord(attempt, depth, {}, audits)
        proof.members = {name: self._get_role(name, proof) for name in digests}
        for name in digests:
            self._update_plan_version(name, proof)
        return proof

    def list_relaxations(self, attempt: AttemptId, digests: Mapping[str, bytes]) -> tuple[str, ...]:
        """Return the other participants whose saved revisions may end the contradiction of `attempt`."""
        relaxations = verdicts.list_relaxations(self.build_proof(attempt, digests, 0), attempt.initiators)
        return tuple(sorted(relaxations)[: limits.MAX_WAITING_FOR_COUNT])

    def add_proof(self, attempt: AttemptId, digests: Mapping[str, bytes], depth: int) -> bool:
        """Return False if the proof is about no saved revision any more."""
        if attempt.number in self.proofs:
            return True  # An earlier leader accepted it, and some participants have stored that core.
        proof = self.build_proof(attempt, digests, depth)
        self._index_proof(proof)
        return self._save_proof(proof)

    def _find_report(self, sync: Sync, proof: ProofRecord) -> ProofReport | None:
        if self._reports[0] is not sync.proofs:
            self._reports = (sync.proofs, {each.attempt: each for each in sync.proofs})
        return self._reports[1].get(proof.attempt.number)

    def _update_plan_version(self, operator: str, proof: ProofRecord) -> bool:
        """Return whether `operator` has reported on `proof` for a newer band plan, and the proof uses it."""
        sync = self._sessions.find_sync(operator)
        if sync is None or sync.band_plan_version <= proof.plan_versions.get(operator, 0):
            return False
        report = self._find_report(sync, proof)
        if operator not in proof.plan_versions and not (report and report.uses_band_plan):
            return False
        proof.plan_versions[operator] = sync.band_plan_version
        return True

    def _list_outdated_members(self, proof: ProofRecord) -> list[str]:
        return [name for name, each in proof.plan_versions.items() if self._plans.is_outdated(each)]

    def set_band_plan(self, bands: list[range] | None, version: int, has_announcement: bool) -> None:
        used_versions = {each for proof in self.proofs.values() for each in proof.plan_versions.values()}
        self._plans.set_plan(version, bands, used_versions, has_announcement)
        self._unchecked = set(self.proofs)

    def apply_band_plan_version(self) -> None:
        """Remove the proofs that use an earlier band plan at an offline member, which cannot check them.

        A proof stays while its owners are offline: they cannot commit, and neighbours need the exclusions.
        """
        if self._unchecked or self._unchecked_offline or self._unconfirmed:
            self._partial_count = inf
        unchecked_offline = set()
        for number in sorted(self._unchecked):
            if not (names := self._list_outdated_members(self.proofs[number])):
                self._unchecked.remove(number)
                self.is_changed = True
            elif not all(map(self._is_available, names)):
                if self._list_online_owners(number):
                    self.remove_proof(number)
                else:
                    unchecked_offline.add(number)
        has_returned = any(map(self._is_available, self._unconfirmed))
        self.is_changed |= has_returned or unchecked_offline != self._unchecked_offline
        self._unchecked_offline = unchecked_offline

    def _is_available(self, operator: str) -> bool:
        """An agent whose disk hangs keeps its session, but cannot check a proof."""
        return (sync := self._sessions.find_sync(operator)) is not None and sync.is_available

    def _list_online_owners(self, number: int) -> list[str]:
        return list(filter(self._is_available, verdicts.list_owners(self.proofs[number])))

    def _get_role(self, operator: str, proof: ProofRecord) -> tuple[ProofRole, Revision]:
        if (sync := self._sessions.find_sync(operator)) is None:
            return ProofRole.VOID, NO_REVISION
        report = self._find_report(sync, proof)
        is_first_round = report and report.audit and report.audit.round == FIRST_AUDIT_ROUND
        if is_first_round and sync.boot_id != proof.audits.get(operator, _NO_AUDIT)[0]:
            report = None  # A restart lost the accepted core, and a repeated request has started another.
        role = verdicts.derive_role(report, self._registry.get_record(operator).in_force, sync.saved)
        return role, sync.saved if role is ProofRole.OWNER else NO_REVISION

    def update_roles(self, operator: str) -> None:
        """Take the roles from the last sync of `operator`, after it arrived or a revision came into force.

        An unconfirmed sync may lack a later save, so it takes back no relaxation and no owner's revision.
        """
        if not self._registry.has_reported(operator):
            return  # The stored roles hold until the registry knows which revision is in force.
        session = self._sessions.sessions[operator]
        for number in self.list_proofs(operator):
            proof = self.proofs[number]
            if self._update_plan_version(operator, proof):
                self.proofs.put(number, proof)
            old, new = proof.members[operator], self._get_role(operator, proof)
            if old != new and (session.is_confirmed or (old[0], new[0]) not in _CHANGES_BY_OLD_SYNC):
                proof.members[operator] = new
                self._changed_operators.add(operator)
                self._save_proof(proof)
        if self.proofs and session.sync.exclusions is not None:
            self.is_changed = True
            self._changed_operators.add(operator)

    def on_committed(self, operator: str, vote: Vote) -> None:
        """Call it before the registry has the state of `vote`."""
        self._remainder_commits.pop(operator, None)
        if vote.is_remainder and operator in self._registry.refuted:
            state_epoch = self._registry.get_record(operator).state_epoch
            self._remainder_commits[operator] = (state_epoch, vote.number, self._registry.next_epoch)

    def remove_proof(self, number: int) -> None:
        self.notices.pop(number, None)
        self._paused_exclusions.pop(number, None)
        self._unchecked.discard(number)
        for operator in self.proofs[number].members:
            del self._by_member[operator][number]
            self._notified[operator] = None
        self._changed_operators.update(verdicts.list_dependents(self.proofs[number]))
        self.proofs.remove(number)
        self.is_changed = True

    def _index_proof(self, proof: ProofRecord) -> None:
        if self._list_outdated_members(proof):
            self._unchecked.add(proof.attempt.number)
        for operator in proof.members:
            self._by_member[operator][proof.attempt.number] = None

    def _save_proof(self, proof: ProofRecord) -> bool:
        """Return False, and remove it, if it is void."""
        self.proofs.put(proof.attempt.number, proof)
        self.is_changed = True
        self._changed_operators.update(verdicts.list_dependents(proof))
        if is_void := verdicts.is_void(proof):
            self.remove_proof(proof.attempt.number)
        return not is_void

    def publish_refuted(self) -> list[str]:
        """Give the registry the revisions that are refuted now. Return the members whose proofs changed."""
        operators, proofs = self._take_changed_proofs()
        registry, refuted, self.is_changed = self._registry, self.find_refuted(proofs), False
        for operator in [name for name in operators if name in registry.refuted and name not in refuted]:
            self._pause_refutation(operator)
            registry.set_refuted(operator, NO_REVISION, {})
        for operator, revision in refuted.items():
            self._publish_exclusions(operator, revision)
        confirmed = refuted.keys() - self._unconfirmed
        for number, proof in proofs.items():
            if self.notices.get(number) != (notice := verdicts.derive_notice(proof, refuted, confirmed)):
                self.notices[number] = notice
                self._notified.update(dict.fromkeys(proof.members))
        notified, self._notified = self._notified, {}
        return list(notified)

    def _take_changed_proofs(self) -> tuple[Collection[str], Mapping[int, ProofRecord]]:
        """Return the operators and the proofs that the changed operators reach, except as neutral members.

        No verdict depends on a proof beyond those, so a hub's refuted neighbours are derived one by one.
        """
        operators, self._changed_operators = self._changed_operators, set()
        self._partial_count += 1
        if self._partial_count * PROOFS_PER_PUBLICATION >= len(self.proofs):
            self._partial_count = 0
            return self._registry.refuted, self.proofs
        pending, numbers = list(operators), set[int]()
        for operator in pending:
            for number in self._by_member.get(operator, {}).keys() - numbers:
                if operator in (dependents := verdicts.list_dependents(self.proofs[number])):
                    numbers.add(number)
                    pending += set(dependents) - operators
                    operators.update(dependents)
        return sorted(operators), {
            each: self.proofs[each] for each in filter(numbers.__contains__, self.proofs)
        }

    def _list_failed_alone(self, owner: str) -> list[int]:
        return [
            each for each in self.list_proofs(owner) if verdicts.list_owners(self.proofs[each]) == [owner]
        ]

    def _pause_refutation(self, owner: str) -> None:
        """Keep the exclusions of `owner` with its proofs, which may stand again while it is offline."""
        exclusions = dict(self._registry.exclusions.get(owner, {}))
        for number in self._list_failed_alone(owner):
            proof, self._paused_exclusions[number] = self.proofs[number], exclusions
            proof.paused = (self._registry.refuted[owner], tuple(exclusions))
            self.proofs.put(number, proof)

    def _publish_exclusions(self, owner: str, revision: Revision) -> None:
        """A refuted `owner` can learn further keys, forget some in a restart, or regain its state."""
        is_new = self._registry.refuted.get(owner) != revision
        exclusions = self._find_exclusions(owner, revision)
        published = {} if is_new else self._registry.exclusions.get(owner, {})
        merged = {
            peer: published.get(peer, each) if each in (b"", UNSEALED_WITHOUT_CONSTRAINTS) else each
            for peer, each in (published if exclusions is None else exclusions).items()
        }
        if is_new or merged != published:
            self._registry.set_refuted(owner, revision, merged)

    def find_refuted(self, proofs: Mapping[int, ProofRecord]) -> dict[str, Revision]:
        """A new refutation waits until the owner's neighbours can be told what it leaves out.

        A proof with several owners may stand because of one of them. An owner that may still commit together
        with other saved revisions is therefore not refuted.

        No new refutation rests on an unchecked proof, also not through a pending relaxation.
        """
        waiting = {name for number in self._unchecked for name in self._list_online_owners(number)}
        failing = {
            name: each
            for name, each in verdicts.find_failing_alone(proofs.values()).items()
            if self._registry.refuted.get(name) == each
            or (name not in waiting and self._find_exclusions(name, each) is not None)
        }
        refuted, self._unconfirmed = _derive_refuted(proofs, failing, self._unchecked), set()
        if self._unchecked:
            confirmed = _derive_refuted(proofs, failing, self._unchecked_offline)
            refuted |= {
                name: each
                for name, each in _derive_refuted(proofs, failing, ()).items()
                if self._registry.refuted.get(name) == each
                and (name in confirmed or not self._is_available(name))
            }
            self._unconfirmed = refuted.keys() - confirmed.keys()
        return refuted

    def _find_exclusions(self, owner: str, revision: Revision) -> dict[str, bytes] | None:
        """Return how `revision` differs for each neighbour from the one that `owner` believes in force."""
        sync, state_epoch = self._sessions.find_sync(owner), self._registry.get_record(owner).state_epoch
        for number in () if sync else self._list_failed_alone(owner):
            if (paused := self.proofs[number].paused) is not None and paused[0] == revision:
                return self._paused_exclusions.get(number) or dict.fromkeys(paused[1], b"")
        if sync is None or sync.saved != revision:
            return None
        # A sync that lists a remainder's vote has exclusions that also hold after its commit.
        previous_epoch, vote_number, epoch = self._remainder_commits.get(owner, (0, 0, -1))
        is_covered = (previous_epoch, epoch) == (
            sync.state_epoch,
            state_epoch,
        ) and vote_number in sync.live_votes
        return sync.exclusions if is_covered or sync.state_epoch == state_epoch else None
