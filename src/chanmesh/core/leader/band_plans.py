"""The band plans that proofs use. They are stored, so that a new leader can compare them too."""

from collections.abc import Container

from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.band_plan import BandPlan


class BandPlanTable:
    def __init__(self, transaction: Transaction) -> None:
        self._plans = Table(transaction, "plan/", int, BandPlan)
        self.version = 0
        self._superset_versions: set[int] = set()
        """The versions of the stored plans that have every channel of the present one."""

    def set_plan(self, version: int, plan: BandPlan | None, used_versions: Container[int]) -> None:
        """Keep the plans of `used_versions`, and the previous one, for which a report may be in transit."""
        plans, kept = self._plans, (self.version, version)
        plans.remove(*[each for each in plans if each not in used_versions and each not in kept])
        if plan is not None and version not in plans:
            plans.put(version, plan)
        self.version = version
        self._superset_versions = {
            each for each, old in plans.items() if plan and all(map(old.contains_band, plan.bands))
        }

    def is_outdated(self, version: int) -> bool:
        """Return whether the present plan may have a channel that the plan of `version` lacks."""
        return version < self.version and version not in self._superset_versions
