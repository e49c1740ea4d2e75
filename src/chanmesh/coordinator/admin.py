"""The cooperative's requests to the leader, and their replies. They hold nothing private."""

from typing import Annotated, Literal, get_args, get_type_hints

from msgspec import Meta, Struct

from chanmesh.coordinator.leadership.rotation import Phase
from chanmesh.core.leader.status import ChangeStatus, EpochSummary, LeaderStatus
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.observation import CooperativeMode
from chanmesh.model.plan_schedule import NO_SCHEDULE, PlanSchedule, SchedulePart

BACKUP_TIMEOUT_S = 600.0
"""The time for the rows to reach a following replica. The members' logs alone can hold 256 MiB."""
DEFAULT_INVITATION_LIFETIME_S = 7 * 86_400
CHANGE_STATES: tuple[str, ...] = get_args(get_type_hints(ChangeStatus)["state"])

Condition = Literal[
    "outside_band_plan", "expired", "outdated", "never_started", "expiring", "old_authority", "old_band_plan"
]
"""What a member must fix, most urgent first. `member_health` defines each."""


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    nightly_time: str | None = "02:00"
    """HH:MM in `timezone`. None disables the schedule."""
    timezone: str = "UTC"
    addresses: tuple[str, ...] = ()
    """If set, agents replace their coordinator addresses by these."""
    relays: tuple[str, ...] = ()
    """The members that run `chanmesh relay`."""


class Request(Struct, frozen=True, tag_field="request", tag=True, forbid_unknown_fields=True):
    pass


class GetStatus(Request, frozen=True):
    lists_changes: bool = False
    """Whether the reply fills `changes`. In a first night, that list has every member."""


class ListMembers(Request, frozen=True):
    name: str = ""
    """Only the names that contain this, in any letter case."""
    limit: Annotated[int, Meta(ge=1)] | None = None
    """Only this many, which are the shortest names."""


class Invite(Request, frozen=True):
    operators: tuple[str, ...]
    lifetime_s: float = DEFAULT_INVITATION_LIFETIME_S
    is_replacement: bool = False
    """The name's present or former holder gets a new key. The old key is revoked when the token is used."""


class Revoke(Request, frozen=True):
    operator: str
    is_forced: bool = False
    """Whether to revoke `operator` even if the registry does not know the name, as after its loss."""


class Solve(Request, frozen=True):
    kind: Literal["nightly", "cold"]


class ListParticipants(Request, frozen=True):
    id: str


class CancelAttempt(Request, frozen=True):
    id: str


class Audit(Request, frozen=True):
    pass


class ChangeSettings(Request, frozen=True):
    changes: dict[str, str | list[str] | None]
    """New values for fields of `Settings`."""


class PublishBandPlan(Request, frozen=True):
    plan: BandPlan | None
    """None removes the plan."""
    is_forced: bool = False
    """Allow a plan in which channel numbers mean other frequencies."""
    is_confirmed: bool = False
    """Allow the loss of a start or a deadline, and a withdrawal of channels, which `is_forced` allows too."""
    start_at: float | None = None
    """Until this time the plan is only announced."""
    deadline_at: float | None = None
    """The cells that are still outside the plan then are told to go off."""


class GetEpoch(Request, frozen=True):
    epoch: Annotated[int, Meta(ge=1, le=(1 << 63) - 1)]


class SetMode(Request, frozen=True):
    mode: CooperativeMode


class CancelWithdrawal(Request, frozen=True):
    part: SchedulePart | None = None


class ConfirmRegistry(Request, frozen=True):
    """The cooperative states that the registry was not rolled back before the last cold start."""


class RotateAuthority(Request, frozen=True):
    action: Literal["start", "finish"]
    is_forced: bool = False
    """Start although a replica is down, or finish although members and tokens need the old authority."""


class ReadRows(Request, frozen=True):
    pass


class Redeem(Request, frozen=True):
    secret: bytes
    public_key: bytes


class Depart(Request, frozen=True):
    operator: str
    generation: int


AnyRequest = (
    GetStatus
    | ListMembers
    | Invite
    | Revoke
    | Solve
    | ListParticipants
    | CancelAttempt
    | Audit
    | ChangeSettings
    | PublishBandPlan
    | CancelWithdrawal
    | SetMode
    | GetEpoch
    | ConfirmRegistry
    | RotateAuthority
    | ReadRows
    | Redeem
    | Depart
)


class ReplicaStatus(Struct, frozen=True):
    address: str
    operator_count: int
    version: str


class SearchTrend(Struct, frozen=True):
    conflict_counts: tuple[int, ...]
    """An attempt's `conflict_count` at equal intervals, since the first conflict was reported."""
    stalled_s: float
    """The time without fewer conflicts, if that is long enough to call the search stalled. Otherwise 0."""
    peak_count: int = 0
    """The highest `conflict_count` that was sampled or reported."""


class AuthorityStatus(Struct, frozen=True):
    number: int
    """The number of the newest certificate authority. The first is 1."""
    phase: Phase
    expires_at: float
    old_invitations: tuple[str, ...] = ()
    """The operators whose open token needs the previous authority."""


class OverdueRetunings(Struct, frozen=True):
    """A member's shared cells that may still be on an old channel, five minutes after they could retune."""

    cell_count: int
    since: float
    """When the first of them became overdue, by the member's clock."""


class ModeStatus(Struct, frozen=True):
    mode: CooperativeMode
    conflict_count: int
    conflicts: dict[str, int]
    """Both are as in `LeaderStatus`."""


class CooperativeStatus(LeaderStatus, frozen=True, kw_only=True):
    leader: str
    """The advertised address of the replica that leads."""
    replicas: tuple[ReplicaStatus, ...]
    down_replicas: dict[str, float]
    """The address of each known replica that is not connected to the leader, and since when."""
    outdated_replicas: dict[str, str]
    """The host and release of each replica that the leader has recently refused for its protocol version."""
    trends: dict[str, SearchTrend]
    """The trend of each attempt, by id. An attempt that is younger than a second may have none."""
    unbound: dict[str, int]
    """For each member that has any, the number of its constraints in force that do not bind."""
    overdue: dict[str, OverdueRetunings]
    member_count: int
    settings: Settings
    next_nightly_at: float | None
    last_nightly_at: float | None
    """When a nightly or cold solve was last decided. Times are seconds since the Unix epoch."""
    decided_at: dict[int, float]
    """For the epochs in `history`, accurate to about a second."""
    conditions: dict[Condition, tuple[str, ...]]
    """The members in each condition that any member has."""
    versions: dict[str, int]
    """How many members last connected with each release."""
    authority: AuthorityStatus
    band_plan: BandPlan | None
    band_plan_schedule: PlanSchedule = NO_SCHEDULE

    @property
    def mode(self) -> CooperativeMode:
        return "observe" if self.band_plan_schedule.is_observing else "enforce"

    def build_mode_status(self) -> ModeStatus:
        return ModeStatus(self.mode, self.conflict_count, self.conflicts)

    def find_last_run(self) -> EpochSummary | None:
        return next((item for item in reversed(self.history) if item.kind in ("nightly", "cold")), None)


class MemberStatus(Struct, frozen=True):
    operator: str
    state: Literal["online", "offline", "invited", "revoked"]
    address: str = ""
    enrolled_at: float | None = None
    invitation_expires_at: float | None = None
    condition: Condition | None = None
    version: str | None = None
    last_seen_at: float | None = None
    certificate_expires_at: float | None = None
    unbound_count: int = 0
    overdue: OverdueRetunings | None = None


class InvitationSecret(Struct, frozen=True):
    operator: str
    secret: bytes
    expires_at: float


class InvitationToken(Struct, frozen=True):
    operator: str
    token: str
    expires_at: float


class Enrolment(Struct, frozen=True):
    operator: str
    generation: int


class AuditReceipt(Struct, frozen=True):
    epoch: int
    round: int


class SolveReceipt(Struct, frozen=True):
    after_epoch: int
    """The latest epoch when the request was recorded."""

    def is_answered_by(self, summary: EpochSummary, kind: Literal["nightly", "cold"]) -> bool:
        """Epochs of changes can precede the solve of `kind`, and a cold solve replaces a nightly run."""
        return summary.epoch > self.after_epoch and summary.kind in (kind, "cold")
