"""P10: the refutation of the last epoch passes its audit, and the explanations form a contradiction."""

from collections.abc import Iterator, Sequence

from msgspec import to_builtins

from chanmesh.checkers.central_sat import solve_with_cadical
from chanmesh.checkers.problem import build_problem
from chanmesh.model.explanation import Explanation
from chanmesh.testing.simulator.history import History, Snapshot

_CHANNEL_MARGIN = 32
"""Exceeds the width of a seed's band plus its largest distance."""


def check_audits(history: History) -> Iterator[str]:
    for snapshot in history.settled:
        yield from check_audit(snapshot)
    for explanations in history.explanations:
        named = {name for each in explanations for name in each.neighbours}
        named.update(entry.operator for each in explanations for entry in each.neighbour_constraints)
        if unknown := named - {each.operator for each in explanations}:
            yield f"the explanations of epoch {explanations[0].epoch} name the non-members {sorted(unknown)}"
        elif not _is_contradiction(explanations):
            yield f"the explanations of epoch {explanations[0].epoch} have a solution"


def _is_contradiction(explanations: Sequence[Explanation]) -> bool:
    """A constraint counts if either end lists it, and a cell that its owner does not list is unrestricted.

    Every cell counts as shared, because a constraint outside the explanations may be what shares it.
    """
    documents = {explanation.operator: to_builtins(explanation) for explanation in explanations}
    channel = max((cell.channels[0] for each in explanations for cell in each.cells.values()), default=0)
    channels = list(range(max(channel - _CHANNEL_MARGIN, 0), channel + _CHANNEL_MARGIN))
    for explanation in explanations:
        for entry in explanation.neighbour_constraints:
            documents[entry.operator]["constraints"][entry.name] = to_builtins(entry.constraint)
    for document in documents.values():
        for constraint in document["constraints"].values():
            own_cell, reference = constraint["cells"]
            peer, _, peer_cell = reference.partition("/")
            document["cells"].setdefault(own_cell, {"channels": channels})
            documents[peer]["cells"].setdefault(peer_cell, {"channels": channels})
    for document in documents.values():
        for cell in document["cells"].values():
            cell["shared_with"] = list(documents)
    return solve_with_cadical(build_problem(documents.values())).status == "unsatisfiable"


def check_audit(snapshot: Snapshot) -> Iterator[str]:
    if snapshot.audit_state not in (None, "verified"):
        yield f"the audit of the last epoch is {snapshot.audit_state}"
