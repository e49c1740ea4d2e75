"""P3: an epoch is unsatisfiable exactly when a central solver refutes the revisions that it covers."""

from collections.abc import Iterator

from chanmesh.testing.simulator.history import History
from chanmesh.testing.simulator.oracle import is_satisfiable


def check_refutations(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        documents = [saved.document for name, saved in epoch.covered.items() if name not in epoch.removed]
        if epoch.is_solved != is_satisfiable(documents):
            verdict = "solved" if epoch.is_solved else "unsatisfiable"
            yield f"epoch {epoch.number} is {verdict}, but a central solver disagrees"
