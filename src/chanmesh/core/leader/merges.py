"""Selects the lasting attempts that search the same operators, so that one joint attempt replaces them.

Each of them solves the same area, they share its agents' CPU, and the first commit undoes the others' work.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator
from itertools import chain

from chanmesh.core.leader.attempts import OpenAttempt
from chanmesh.core.options import LeaderOptions

MIN_OVERLAP_FRACTION = 1 / 3
"""Of each attempt's searching operators, which take part in the other attempt. A town's attempt is thus not
merged with a hub's that covers many towns."""


def _is_overlapping(first: OpenAttempt, second: OpenAttempt, min_count: int) -> bool:
    first_count = len(first.progress.keys() & second.listeners.keys())
    second_count = len(second.progress.keys() & first.listeners.keys())
    return (
        max(first_count, second_count) >= min_count
        and first_count >= MIN_OVERLAP_FRACTION * len(first.progress)
        and second_count >= MIN_OVERLAP_FRACTION * len(second.progress)
    )


def iterate_merges(
    candidates: list[OpenAttempt],
    is_contradictory: Callable[[Collection[str]], bool],
    options: LeaderOptions,
    now: float,
) -> Iterator[list[OpenAttempt]]:
    """Yield disjoint groups of `candidates`, each with its oldest attempt first.

    A merge discards the search of that attempt. It is due once the ages of the others add up to half of its
    age, so the intervals between the restarts of one change grow.
    """
    remaining = dict.fromkeys(sorted(candidates, key=lambda attempt: attempt.opened_at))
    by_operator: dict[str, list[OpenAttempt]] = {}
    for attempt in remaining:
        for operator in attempt.listeners:
            by_operator.setdefault(operator, []).append(attempt)
    while remaining:
        del remaining[oldest := next(iter(remaining))]
        group, initiators = [oldest], oldest.id.initiators
        for other, count in Counter(chain(*map(by_operator.__getitem__, oldest.listeners))).items():
            if (
                other in remaining
                and count >= options.min_merge_overlap
                and _is_overlapping(oldest, other, options.min_merge_overlap)
                and not is_contradictory(initiators + other.id.initiators)
            ):
                group.append(other)
                initiators += other.id.initiators
        repeated_s = sum(now - attempt.opened_at for attempt in group[1:])
        age_s = now - (oldest.opened_at + oldest.first_opened_at) / 2
        if len(set(initiators)) > 1 and repeated_s > max(options.merge_delay_s, age_s / 2):
            for attempt in group[1:]:
                del remaining[attempt]
            yield group
