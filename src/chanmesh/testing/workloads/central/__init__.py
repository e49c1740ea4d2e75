"""Solvers that see every document: baselines for benchmarks and oracles for tests. Agents never use them."""

from collections.abc import Iterable

import msgspec

from chanmesh.checkers.central_sat import CentralResult, solve_with_cadical
from chanmesh.checkers.problem import Problem, build_problem
from chanmesh.model.document import Document


def flatten_documents(documents: Iterable[Document]) -> Problem:
    return build_problem(msgspec.to_builtins(list(documents)))


def solve_centrally(documents: Iterable[Document], timeout_s: float | None = None) -> CentralResult:
    """Decide the rules and binding constraints of `documents` with CaDiCaL."""
    return solve_with_cadical(flatten_documents(documents), timeout_s)
