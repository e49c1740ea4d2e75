"""The band plans that proofs use. They are stored, so that a new leader can compare them too."""

from collections.abc import Container, Iterable, Sequence
from itertools import starmap
from typing import Protocol

from chanmesh.core.transaction import Table, Transaction
from chanmesh.ranges import find_uncovered


class ChannelRanges(Protocol):
    def iterate_ranges(self) -> Iterable[range]: ...


def contains_channels(outer: Iterable[range], inner: Iterable[range]) -> bool:
    """Return whether `outer`, whose ranges share no channel, has every channel of `inner`."""
    cover = list(outer)
    return all(find_uncovered(band, cover) is None for band in inner)


class BandPlanTable:
    def __init__(self, transaction: Transaction) -> None:
        self._plans = Table(transaction, "plan/", int, list[tuple[int, int, int]])
        """The start, stop and step of each band, by version."""
        self.version = 0
        self._superset_versions: set[int] = set()
        """The versions of the stored plans that have every channel of the present one."""

    def set_plan(
        self,
        version: int,
        bands: Sequence[range] | None,
        used_versions: Container[int],
        has_announcement: bool = False,
    ) -> None:
        """Keep the plans of `used_versions`, and the previous one, for which a report may be in transit.

        With `has_announcement`, a proof may use fewer channels than `bands`, so each later plan outdates it.
        """
        plans, kept = self._plans, (self.version, version)
        plans.remove(*[each for each in plans if each not in used_versions and each not in kept])
        if bands is not None and version not in plans and not has_announcement:
            plans.put(version, [(band.start, band.stop, band.step) for band in bands])
        self.version = version
        self._superset_versions = {
            each
            for each, old in plans.items()
            if bands is not None and contains_channels(starmap(range, old), bands)
        }

    def is_outdated(self, version: int) -> bool:
        """Return whether the present plan may have a channel that the plan of `version` lacks."""
        return version < self.version and version not in self._superset_versions
