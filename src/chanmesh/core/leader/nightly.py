"""A nightly run: every connected member rechecks its committed state and retries its saved revision."""

from collections.abc import Iterable

from chanmesh.core.leader.recovery import RegistryRecovery
from chanmesh.core.leader.registry_state import RegistryState


class NightlyRun:
    def __init__(
        self, number: int, members: Iterable[str], recovery: RegistryRecovery, quiet_s: float, now: float
    ) -> None:
        self.number = number
        self.missing = dict.fromkeys(members)
        self.answered: set[str] = set()
        self._recovery = recovery
        self._quiet_s = quiet_s
        self._started_at = now
        self.deadline = now + quiet_s

    def add_answer(self, operator: str, now: float) -> None:
        if operator not in self.answered:
            self.answered.add(operator)
            self.missing.pop(operator, None)
            self.deadline = now + self._quiet_s

    def decide_if_finished(self, registry: RegistryState, now: float) -> bool:
        """Make this step's epoch the run's, once no further answer is expected. Return whether it did."""
        if self.missing and now < self.deadline:
            return False
        if (epoch := registry.open_epoch()).kind != "change":
            self.deadline = now  # A cold solve or a recovery has this epoch, so the run takes the next.
            return False
        epoch.kind, epoch.duration_s = "nightly", now - self._started_at
        members = {*registry.records, *self.missing, *self._recovery.list_unreported_members()}
        epoch.unanswered = tuple(sorted(members - self.answered))
        epoch.voter_count = len(self.answered)
        epoch.initiator_count = epoch.voter_count + len(epoch.unanswered)
        registry.update_header(is_nightly_due=False)
        return True
