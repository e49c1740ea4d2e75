"""What `watch` has delivered. It decides whether an event is due, and never what a radio is told."""

from msgspec import Struct


class WatchState(Struct, frozen=True, forbid_unknown_fields=True):
    operator: str
    epoch: int
    assignment: dict[str, int]
    """The targets that were last printed, or `HookStatus.told_channels`."""
    is_enforced: bool = True
    """Every saved constraint on the operator's cells binds."""
    unenforced: tuple[str, ...] = ()
    """The constraints that are known not to bind. "operator/*" stands for any with that neighbour."""
    is_latest: bool = True
    """False after a replay, and until the hook has been told every cell. A delivery is then due."""
    frequencies_hz: dict[str, int] | None = None
    """Those of `assignment`, unless `numbering` has replaced them."""
    is_removed: bool = False
    """The operator was out of force, so the changes before that are not replayed."""
    sequence: int = 0
    """The agent's last stored run that `watch` has seen. A store with a lower one has been rolled back."""
    reason: str | None = None
    """Why the last delivery was `unconfirmed` or `revoked`."""
    is_stale: bool = False
    """The last delivery said that no coordinator had confirmed the channels within --stale-after."""
    confirmed_at: float | None = None
    """With --stale-after: when a coordinator last confirmed the channels, in seconds since 1970."""
    is_unreported: bool = False
    """No run has preceded this file's deliveries, and the agent has yet to be told `assignment`."""
    numbering: tuple[int, int] | None = None
    """(unit, origin) of the band plan whose frequencies the hook has for every cell."""
    is_report_due: bool = False
    """An event without a run has started, and none has succeeded since."""
    unstored_stops: dict[str, bool] = {}
    last_unstored_sequence: int = 0
    """Both are as in `HookStatus`."""
    notices: dict[str, tuple[int | None, int | None]] = {}
    """The last change of each cell that a notifier has announced."""
    notice_times: dict[str, float] = {}
    """`CellStatus.since` at each of those notices, which tells a later retuning from the announced one."""
    longest_hook_s: float = 0.0
    """The longest duration of a hook that has succeeded."""

    def is_outdated_by(self, new: "WatchState") -> bool:
        """Return whether the targets of `new` must be printed. Removing the plan changes no frequency."""
        return (
            self.assignment != new.assignment
            or (self.is_enforced, self.unenforced) != (new.is_enforced, new.unenforced)
            or new.frequencies_hz not in (None, self.frequencies_hz)
            or (new.is_latest and not self.is_latest)
        )
