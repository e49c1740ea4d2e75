"""Derives the refuted revisions from what the participants of each proof report. All functions are pure.

An owner *fails alone* if it is the only owner of a proof, which then holds on its saved revision and on the
others' revisions in force. A proof *stands* if all its pending relaxations are refuted. An owner is refuted
if it fails alone and owns a standing proof. That definition is a least fixed point, so every refutation
rests on a proof that holds on the latest saved revisions. `models/refutation.pml` checks it.
"""

from collections.abc import Container, Iterable, Mapping

from chanmesh.core.leader.rows import ProofRecord, ProofRole
from chanmesh.wire.control import MAX_WAITING_FOR_COUNT, ProofNotice, ProofReport, Revision


def derive_role(report: ProofReport | None, in_force: Revision, saved: Revision) -> ProofRole:
    """`in_force` is the registry's, so it may be newer than the sync that has `report` and `saved`."""
    if report is None:
        return ProofRole.VOID
    if in_force in report.containing:
        return ProofRole.NEUTRAL if saved in report.containing else ProofRole.PENDING_RELAXATION
    is_owner = saved in report.containing and saved.is_newer_than(in_force)
    return ProofRole.OWNER if is_owner else ProofRole.VOID


def _list_members(proof: ProofRecord, role: ProofRole, refuted: Container[str] = ()) -> list[str]:
    return [name for name, (each, _) in proof.members.items() if each is role and name not in refuted]


def list_owners(proof: ProofRecord, refuted: Container[str] = ()) -> list[str]:
    return _list_members(proof, ProofRole.OWNER, refuted)


def list_relaxations(proof: ProofRecord, refuted: Container[str] = ()) -> list[str]:
    """Return the participants that keep `proof` from standing."""
    return _list_members(proof, ProofRole.PENDING_RELAXATION, refuted)


def list_dependents(proof: ProofRecord) -> list[str]:
    """Return the participants whose verdicts `proof` can affect, or depend on."""
    return [name for name, (role, _) in proof.members.items() if role is not ProofRole.NEUTRAL]


def is_void(proof: ProofRecord) -> bool:
    return bool(_list_members(proof, ProofRole.VOID)) or not list_owners(proof)


def derive_notice(proof: ProofRecord, refuted: Container[str], confirmed: Container[str]) -> ProofNotice:
    """`confirmed` is `refuted` without those that an offline member has to check against the band plan."""
    owners = list_owners(proof, refuted)
    waiting_for = tuple(owners and (list_relaxations(proof, confirmed) or owners))[:MAX_WAITING_FOR_COUNT]
    is_joint, is_relaxed = len(list_owners(proof)) > 1, bool(list_relaxations(proof))
    return ProofNotice(proof.attempt.number, 0, waiting_for, is_joint, b"", is_relaxed)


def find_failing_alone(proofs: Iterable[ProofRecord]) -> dict[str, Revision]:
    sole_owners = ((proof, owners[0]) for proof in proofs if len(owners := list_owners(proof)) == 1)
    return {owner: proof.members[owner][1] for proof, owner in sole_owners}


def find_refuted(proofs: Iterable[ProofRecord], failing: Mapping[str, Revision]) -> dict[str, Revision]:
    """Return the items of `failing` whose operators own a standing proof."""
    refuted: dict[str, Revision] = {}
    remaining = {proof.attempt.number: proof for proof in proofs}
    while standing := [proof for proof in remaining.values() if not list_relaxations(proof, refuted)]:
        for proof in standing:
            del remaining[proof.attempt.number]
            refuted |= {owner: failing[owner] for owner in list_owners(proof) if owner in failing}
    return refuted
