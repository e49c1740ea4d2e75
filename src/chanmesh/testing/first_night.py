"""Measures a first night from the agents' answers, in the simulator and on real processes.

An operator counts once it has a verdict on its first revision with its neighbours' constraints bound. It can
read `solved` before a neighbour is in force, so the neighbours' answers count too.
"""

from collections.abc import Iterable, Sequence
from math import ceil, inf
from typing import Any, NamedTuple

from chanmesh.model.document import Document, split_reference
from chanmesh.model.result import Result

PERCENTILES = {"p50": 0.5, "p99": 0.99, "max": 1.0}


class _Answer(NamedTuple):
    time: float
    epoch: int
    unverified: frozenset[str]


_NO_ANSWER = _Answer(inf, 1 << 63, frozenset())


def _round_time(time_s: float) -> float | None:
    return round(time_s, 4) if time_s < inf else None


def is_final(result: Result) -> bool:
    """Return whether no later answer of this operator can matter."""
    return result.status == "unsatisfiable" or (result.status != "pending" and not result.unverified)


def list_neighbours(document: Document) -> set[str]:
    """Return the operators that `document` declares a constraint on."""
    return {split_reference(each.cells[1])[0] for each in document.constraints.values()}


class FirstNight:
    def __init__(self, documents: Iterable[Document]) -> None:
        self._documents = {document.operator: document for document in documents}
        self.started_at = 0.0
        """The time of the first save, which the caller sets."""
        self.answered_at = -inf
        """When the last operator so far gave its first or its final answer."""
        self.refuted_at = inf
        """When the scenario became known to be contradictory. The leader's status may show that first."""
        self._epoch = 1
        self._retuned_counts: dict[str, int] = {}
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
        self._epoch = max(self._epoch, result.epoch)
        self.update_channels((result,))
        if not unverified or len(self._answers[operator]) == 1:
            self.answered_at = max(self.answered_at, time)
        if is_refuted:
            self._refuted_at[operator], self.refuted_at = time, min(self.refuted_at, time)
        if not unverified:
            del self._unfinished[operator]

    @property
    def finished_count(self) -> int:
        return len(self._documents) - len(self._unfinished)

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

    def compute_latencies(self) -> dict[str, float]:
        """Return each operator's time from the first save to its verdict. Without one, it is infinite."""
        times = {name: self._answers.get(name, [_NO_ANSWER])[0].time for name in self._documents}
        for operator, document in self._documents.items():
            for peer in list_neighbours(document) & self._documents.keys():
                own, other = self._find_answer(operator, peer), self._find_answer(peer, operator)
                times[operator] = max(times[operator], own.time, other.time if other.epoch > own.epoch else 0)
                times[peer] = max(times[peer], other.time, own.time if own.epoch > other.epoch else 0)
        return {name: time - self.started_at for name, time in (times | self._refuted_at).items()}

    def build_figures(self) -> dict[str, Any]:
        """Return the report's fields. A percentile that falls on an undecided operator is None."""
        ordered = sorted(self.compute_latencies().values())
        decided = [each for each in ordered if each < inf]
        refutation_s = self.refuted_at - self.started_at
        solve_s = ordered[-1] if refutation_s == inf else max((refutation_s, *decided[-1:]))
        ranks = {name: ceil(fraction * len(ordered)) - 1 for name, fraction in PERCENTILES.items()}
        return {
            "solve_s": _round_time(solve_s),
            "solve_latency_s": {name: _round_time(ordered[rank]) for name, rank in ranks.items()},
            "first_retuned_cells": sum(self._retuned_counts.values()),
            "refutation_s": _round_time(refutation_s),
            "undecided_count": len(ordered) - len(decided),
        }

    def build_refuted_results(self) -> list[Result]:
        """Return the lines of a contradictory scenario to which no change has been applied."""
        results = [Result(name, self._epoch, 1, "pending") for name in self._documents]
        return build_refuted_results(results, self._epoch)

    def update_channels(self, results: Iterable[Result]) -> None:
        """Count the cells with `current` that have another channel. A cell can move after its own verdict."""
        for result in results:
            cells, channels = self._documents[result.operator].cells, result.channels or {}
            self._retuned_counts[result.operator] = sum(
                name in cells and cells[name].current not in (None, each) for name, each in channels.items()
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
