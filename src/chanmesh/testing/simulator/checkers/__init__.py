"""One checker per promise. Each reads a `History` and shares no logic with the core or the search."""

from collections.abc import Callable, Iterable

from chanmesh.testing.air.check import check_air
from chanmesh.testing.simulator.checkers.attribution import check_attribution
from chanmesh.testing.simulator.checkers.audit import check_audits
from chanmesh.testing.simulator.checkers.availability import check_availability
from chanmesh.testing.simulator.checkers.completeness import check_completeness
from chanmesh.testing.simulator.checkers.consent import check_consent
from chanmesh.testing.simulator.checkers.durability import check_durability
from chanmesh.testing.simulator.checkers.freezes import check_freezes
from chanmesh.testing.simulator.checkers.linearizability import check_linearizability
from chanmesh.testing.simulator.checkers.nogoods import check_nogoods
from chanmesh.testing.simulator.checkers.observation import check_observation
from chanmesh.testing.simulator.checkers.protection import check_protection
from chanmesh.testing.simulator.checkers.refutation import check_refutations
from chanmesh.testing.simulator.checkers.retuning import check_retuning
from chanmesh.testing.simulator.checkers.validity import check_validity
from chanmesh.testing.simulator.checkers.what_if import check_what_ifs
from chanmesh.testing.simulator.checkers.withdrawals import check_announcements
from chanmesh.testing.simulator.history import History

_CHECKERS: dict[str, Callable[[History], Iterable[str]]] = {
    "P1": check_validity,
    "P2": check_linearizability,
    "P3": check_refutations,
    "nogood": check_nogoods,
    "P4": check_durability,
    "P6": check_completeness,
    "P8": check_availability,
    "P9": check_retuning,
    "P10": check_audits,
    "P11": check_consent,
    "P12": check_protection,
    "P13": lambda history: check_air(history.air),
    "announcement": check_announcements,
    "observation": check_observation,
    "attribution": check_attribution,
    "freeze": check_freezes,
    "what-if": check_what_ifs,
}


def check_history(history: History) -> list[str]:
    """Return every violation, each prefixed with its promise."""
    return [f"{promise}: {violation}" for promise, check in _CHECKERS.items() for violation in check(history)]
