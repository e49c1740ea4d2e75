"""Builds the JSON events that a hook reads, each from one reply of the agent."""

from collections.abc import Mapping
from typing import NamedTuple

from chanmesh.model.band_plan import BandPlan
from chanmesh.model.clearance import Run
from chanmesh.model.instructions import Instructions
from chanmesh.model.result import ChannelChanges, Result


def compute_frequencies(assignment: Mapping[str, int], plan: BandPlan | None) -> dict[str, int] | None:
    if plan is None:
        return None
    return {cell: plan.get_frequency(channel) for cell, channel in assignment.items()}


def list_unenforced(result: Result) -> tuple[str, ...]:
    names = (
        *result.unbound,
        *result.excluded,
        *result.conflicts,
        *(f"{peer}/*" for peer in result.unverified),
    )
    return tuple(dict.fromkeys(names))


class Verdict(NamedTuple):
    """The fields of an event that are about the operator as a whole."""

    status: str
    unenforced: tuple[str, ...]
    reason: str | None = None
    is_stale: bool = False
    epoch: int = 0
    """The epoch of the result that has `status`, if there is one."""

    @classmethod
    def from_result(cls, result: Result) -> "Verdict":
        return cls(result.status, list_unenforced(result), epoch=result.epoch)


class Event(NamedTuple):
    """One execution of the hook."""

    verdict: Verdict
    epoch: int
    changes: ChannelChanges
    """From `run`, or for a notifier from `Instructions.notices`."""
    transmit: dict[str, int | None]
    assignment: dict[str, int]
    plan: BandPlan | None
    run: Run | None

    @property
    def channels(self) -> dict[str, int]:
        return {cell: channel for cell, channel in self.transmit.items() if channel is not None}

    def build_body(self, operator: str, is_per_cell: bool) -> dict[str, object]:
        verdict = self.verdict
        unchanged = sorted(self.changes.keys() & (self.run.unchanged if self.run else ()))
        body = {
            "operator": operator,
            "epoch": self.epoch,
            "assignment": None if is_per_cell else self.assignment,
            "transmit": self.transmit,
            "changes": self.changes,
            "unchanged": unchanged or None,
            "status": verdict.status,
            "is_enforced": verdict.status == "solved",
            "unenforced": verdict.unenforced,
            "is_latest": True,
            "status_epoch": verdict.epoch if verdict.epoch > self.epoch else None,
            "sequence": self.run and self.run.sequence,
            "reason": verdict.reason,
            "is_stale": verdict.is_stale or None,
            "frequencies_hz": compute_frequencies(self.channels, self.plan),
        }
        return {name: value for name, value in body.items() if value is not None}


def build_event(
    verdict: Verdict,
    reply: Instructions,
    changes: ChannelChanges,
    kept_channels: Mapping[str, int],
    last_epoch: int,
) -> Event:
    """An event that starts no cell has no epoch below `last_epoch`, so that a hook discards no stop."""
    transmit = dict(sorted({**kept_channels, **{cell: new for cell, (_, new) in changes.items()}}.items()))
    cells, epoch = reply.status.cells, reply.status.epoch
    if epoch < last_epoch and all(new is None for _, new in changes.values()):
        cells, epoch = {}, last_epoch
    assignment = {
        name: channel
        for name, channel in transmit.items()
        if channel is not None and name in cells and cells[name].target == channel
    }
    return Event(verdict, epoch, changes, transmit, assignment, reply.band_plan, reply.run)
