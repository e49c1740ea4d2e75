"""Measures a first night from the agents' answers, in the simulator and on real processes.

An operator counts once it has a verdict on its first revision with its neighbours' constraints bound. It can
read `solved` before a neighbour is in force, so the neighbours' answers count too.
"""

from collections.abc import Iterable, Sequence
from math import inf
from typing import NamedTuple

from chanmesh.model.document import Document, split_reference
from chanmesh.model.result import Result


class _Answer(NamedTuple):
    time: float
    epoch: int
    unverified: frozenset[str]


_NO_ANSWER = _Answer(inf, 1 << 63, frozenset())


def is_final(result: Result) -> bool:
    """Return whether no later answer of this operator can matter."""
    return result.status == "unsatisfiable" or (result.status != "pending" and not result.unverified)


def list_neighbours(document: Document) -> set[str]:
    """Return the operators that `document` declares a constraint on."""
    return {split_reference(each.cells[1])[0] for each in document.constraints.values()}


class FirstNight:
    def __init__(self, documents: Iterable[Document]) -> None:
        self._documents = {document.operator: document for document in documents}
        self._answers: dict[str, list[_Answer]] = {}
        self._refuted_at: dict[str, float] = {}
        self._unfinished: dict[str, frozenset[str] | None] = dict.fromkeys(self._documents)
        """For each operator without a final answer: the peers that its last answer lists, if it has one."""

    def add_answer(self, result: Result, time: float) -> None:
        operator = result.operator
        if result.status == "pending" or operator not in self._unfinished:
            return
        is_refuted = result.status == "unsatisfiable" or bool(result.held)
        unverified = frozenset() if is_refuted else frozenset(result.unverified)
        self._answers.setdefault(operator, []).append(_Answer(time, result.epoch, unverified))
        self._unfinished[operator] = unverified
        if is_refuted:
            self._refuted_at[operator] = time
        if not unverified:
            del self._unfinished[operator]

    @property
    def finished_count(self) -> int:
        return len(self._documents) - len(self._unfinished)

    @property
    def refuted_at(self) -> float | None:
        """When the first operator read that its revision is refuted."""
        return min(self._refuted_at.values(), default=None)

    @property
    def is_complete(self) -> bool:
        """A link that a refuted revision leaves out never binds, so nobody waits for it."""
        if len(self._answers) < len(self._documents):
            return False
        return all(
            peers is not None and peers <= self._refuted_at.keys() for peers in self._unfinished.values()
        )

    def _find_answer(self, operator: str, peer: str) -> _Answer:
        """Return the first answer of `operator` that does not wait for its link with `peer`."""
        answers = self._answers.get(operator, ())
        found = next((each for each in answers if peer not in each.unverified), _NO_ANSWER)
        if answers and (refuted_at := self._refuted_at.get(peer, inf)) < found.time:
            return answers[0]._replace(time=max(answers[0].time, refuted_at))
        return found

    def compute_times(self) -> dict[str, float]:
        """Return when each operator had its verdict, which is infinite if it has none yet."""
        times = {name: self._answers.get(name, [_NO_ANSWER])[0].time for name in self._documents}
        for operator, document in self._documents.items():
            for peer in list_neighbours(document).intersection(self._documents):
                own, other = self._find_answer(operator, peer), self._find_answer(peer, operator)
                times[operator] = max(times[operator], own.time, other.time if other.epoch > own.epoch else 0)
                times[peer] = max(times[peer], other.time, own.time if own.epoch > other.epoch else 0)
        return times | self._refuted_at

    def count_retuned_cells(self, results: Iterable[Result]) -> int:
        """Return how many cells with `current` have another channel in `results`."""
        return sum(
            self._documents[result.operator].cells[name].current not in (None, channel)
            for result in results
            for name, channel in (result.channels or {}).items()
        )


def build_refuted_results(results: Sequence[Result], epoch: int) -> list[Result]:
    """Return the lines of a scenario that is contradictory at the saved revisions of `results`."""
    return [
        Result(
            each.operator,
            epoch,
            each.saved_revision or each.revision,
            "unsatisfiable",
            refuted_count=len(results),
        )
        for each in results
    ]
