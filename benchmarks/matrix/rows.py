"""The rows of the matrix, with their limits in seconds, and the cases of each row."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

from benchmarks.instances import INSTANCES
from chanmesh.testing.workloads.contradictions import CONTRADICTION_KINDS
from chanmesh.testing.workloads.regions.kinds import HELD_OUT_KINDS, REGION_KINDS

Start = Literal["cold", "current", "change"]
"""What is timed: a solve from no values, a solve from valid `current` channels, or the changes after that."""

DISTRICT_OPERATOR_COUNT, DISTRICT_REGION_COUNT = 2_500, 3
EASY_CADICAL_S = 1.0
BASELINE_S = {"medium": 5.6, "tight": 8.8, "duplex": 12.4}
"""Cold solves of 0.2.0 at 20,000 operators: one run of seed 1 on four 8-core virtual machines."""
ORDINARY_MUST_S, ORDINARY_AIM_S = 1.5, 0.5
"""For the p99 of the ordinary additions beside a case's changes."""


class Row(NamedTuple):
    name: str
    must_s: float
    aim_s: float
    metric: str = "time_s"
    """The field of a record that `must_s` limits."""
    aim_metric: str | None = None
    must_median_s: float | None = None
    retuning_factor: float | None = None
    """The aim, as a multiple of the central minimum. Where that is 0, it is a must."""
    allowed_miss_count: int = 0


class Case(NamedTuple):
    row: Row
    kind: str
    """A kind of `chanmesh generate`, a public instance, or a file under the shared `cases` directory."""
    start: Start = "cold"
    span: int | None = None
    is_alone: bool = False
    """Without the rural network."""
    is_held_out: bool = False
    is_district: bool = False
    """With `DISTRICT_OPERATOR_COUNT` operators and the towns of 6,000, at any scale."""

    @property
    def name(self) -> str:
        suffixes = [self.span, self.start if self.start != "cold" else None]
        label = self.kind.rpartition("/")[2].removesuffix(".jsonl")
        return ".".join([f"{self.row.name}/{label}", *map(str, filter(None, suffixes))])


def list_family(
    row: Row,
    family: str,
    start: Start = "cold",
    spans: Iterable[int | None] = (None,),
    is_alone: bool = False,
) -> list[Case]:
    kinds = [kind for kind in REGION_KINDS if kind.startswith(f"{family}-")]
    return [
        Case(row, kind, start, span, is_alone, kind in HELD_OUT_KINDS) for span in spans for kind in kinds
    ]


def list_cases() -> list[Case]:
    nothing, rings, overfull = Row("nothing", 600, 120), Row("rings", 60, 10), Row("overfull", 60, 5)
    on_air, districts = Row("onair", 600, 120, retuning_factor=2), Row("districts", 600, 120)
    private, planted = Row("private", 120, 15), Row("planted", 600, 600)
    public, fcc = Row("public", 600, 60, allowed_miss_count=1), Row("fcc", 600, 600, allowed_miss_count=2)
    easy = [each for each in INSTANCES if each.cadical_s is not None and each.cadical_s <= EASY_CADICAL_S]
    overfull_files = ["bonded_channels_as_tuples", "clique_16", "clique_8_separation_2"]
    overfull_files += ["clique_9_unequal_lists", "one_operator_13_cells"]
    return [
        *(Case(Row("cold", 1.25 * time_s, time_s / 2), kind) for kind, time_s in BASELINE_S.items()),
        *(case for family in ("onair", "firstnight") for case in list_family(on_air, family)),
        *(
            case
            for family in ("country", "hubs", "linked", "city", "metro", "port")
            for case in list_family(nothing, family)
        ),
        *(
            case._replace(is_district=True)
            for family in ("firstnight", "hubs", "linked")
            for case in list_family(districts, family)
        ),
        *(Case(nothing, kind) for kind in ("geographic", "very-tight", "small-operators")),
        *list_family(Row("additions", 600, 60, must_median_s=10, retuning_factor=3), "additions", "change"),
        *list_family(Row("withdrawal", 600, 60, aim_metric="all_decided_s"), "withdrawal", "change"),
        *list_family(Row("chains", 60, 20, retuning_factor=1), "chain", "change"),
        *(Case(rings, f"rings/ring_{count}.jsonl", is_alone=True) for count in (3, 7)),
        *list_family(rings, "ring", spans=(7, 15), is_alone=True),
        *list_family(rings, "ring", "change", spans=(15,)),
        *list_family(Row("town-cpu", 150, 50, metric="cpu_s"), "town", is_alone=True),
        *(Case(overfull, f"overfull/{name}.jsonl", is_alone=True) for name in overfull_files),
        *list_family(overfull, "overfull", spans=(12, 30), is_alone=True),
        *list_family(Row("towns", 600, 60), "town"),
        *list_family(Row("current", 10, 5, retuning_factor=0), "town", "current"),
        *list_family(private, "private", spans=(12,)),
        *list_family(private, "private", "change", spans=(20,)),
        *list_family(Row("excess", 600, 60), "excess", "change"),
        *list_family(Row("excess", 600, 60), "excess"),
        Case(planted, "loose"),
        *(Case(planted, kind) for kind in CONTRADICTION_KINDS),
        *(Case(public, each.name, is_alone=True) for each in easy),
        *(Case(fcc, each.name, is_alone=True) for each in INSTANCES if each.format_name == "fcc"),
    ]


QUICK_PATTERNS = (
    "cold/tight",
    "cold/duplex",
    "onair/onair-disk",
    "chains/chain-halves.change",
    "rings/ring_7",
    "overfull/overfull-lists.30",
    "town-cpu/town-disk",
)
"""The subset of --quick: tuning kinds at full size."""
QUICK_TIMEOUT_S = 120.0
