"""Selects the lasting attempts that search the same operators, so that a joint attempt can serve them all.

Each of them solves the same area, they share its agents' CPU, and the first commit undoes the others' work.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Set
from itertools import chain

from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.options import LeaderOptions

MIN_OVERLAP_FRACTION = 1 / 3
"""Of the smaller of two areas. A hub's attempt that searches several towns thus overlaps theirs."""


def iterate_merges(
    areas: Mapping[OpenAttempt, Collection[str]],
    may_merge: Callable[[Collection[str]], bool],
    options: LeaderOptions,
    now: float,
    blockers: Set[str] = frozenset(),
) -> Iterator[list[OpenAttempt]]:
    """Yield the groups of the attempts that overlapping `areas` connect, each with its oldest attempt first.

    The joint attempt repeats the search of that attempt. It is due once the ages of the others add up to half
    of its age, so the intervals between the joint attempts of one change grow. A joint attempt gets at
    least `merge_delay_s`, because each start costs its hubs a frame for each link. The attempts of `blockers`
    are added first, because `may_merge` can accept further ones with them.
    """
    eligible = (attempt for attempt, area in areas.items() if len(area) >= options.min_merge_overlap)
    remaining = dict.fromkeys(sorted(eligible, key=lambda attempt: attempt.opened_at))
    by_operator: dict[str, list[OpenAttempt]] = {}
    for attempt in remaining:
        for operator in areas[attempt]:
            by_operator.setdefault(operator, []).append(attempt)
    while remaining:
        del remaining[oldest := next(iter(remaining))]
        group, initiators = [oldest], oldest.id.initiators
        for member in group:  # It grows meanwhile.
            overlaps = Counter(chain(*map(by_operator.__getitem__, areas[member])))
            for other in sorted(
                filter(remaining.__contains__, overlaps),
                key=lambda each: blockers.isdisjoint(each.id.initiators),
            ):
                size = min(len(areas[member]), len(areas[other]))
                is_overlapping = overlaps[other] >= max(
                    options.min_merge_overlap, MIN_OVERLAP_FRACTION * size
                )
                if is_overlapping and may_merge(initiators + other.id.initiators):
                    del remaining[other]
                    group.append(other)
                    initiators += other.id.initiators
        repeated_s = sum(now - attempt.opened_at for attempt in group[1:])
        is_recent = any(each.id.is_joint and now < each.opened_at + options.merge_delay_s for each in group)
        if not is_recent and repeated_s > max(options.merge_delay_s, (now - oldest.opened_at) / 2):
            yield group
