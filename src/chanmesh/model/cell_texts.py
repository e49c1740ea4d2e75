"""The text about the cells' states that the commands and the export share."""

from collections.abc import Iterable
from datetime import datetime, timedelta, timezone

from chanmesh.model.clearance import Blocker, CellStatus
from chanmesh.model.instructions import RadioStatus
from chanmesh.model.result import Result

MAX_LISTED_BLOCKER_COUNT = 3
_BLOCKER_FORMATS = {
    "channel": "{0.operator}/{0.cell}",
    "no_report": "a report from {0.operator}",
    "no_link": "the link with {0.operator} to come into force",
    "no_coordinator": "an answer of a coordinator or of {0.operator}",
    "held_removal": "the removal of {0.cell} to come into force",
    "consent": "consent of {0.operator} to {0.constraint}",
    "no_room": "room for {0.constraint}, to which {0.operator} has consented",
    "removal": "its removal to come into force",
    "saved_entry": "{0.constraint} to come into force",
    "saved_cell": "the verdict on its saved channels",
    "own_cell": "your cell {0.cell}",
    "band_plan": "a target inside the band plan",
    "observation": "the cooperative's cut-over or a corrected `current`",
}


def has_same_targets(radios: RadioStatus, result: Result) -> bool:
    targets = {name: cell.target for name, cell in radios.cells.items() if cell.target is not None}
    return targets == (result.channels or {})


def format_local_time(timestamp: float | None) -> str | None:
    if timestamp is None:
        return None
    moment = datetime.fromtimestamp(timestamp).astimezone()
    return f"{moment:%Y-%m-%d %H:%M} {timezone(moment.utcoffset() or timedelta())}"


def _describe_blockers(blockers: Iterable[Blocker]) -> list[str]:
    texts = list(dict.fromkeys(_BLOCKER_FORMATS[each.cause].format(each) for each in blockers))
    if (hidden_count := len(texts) - MAX_LISTED_BLOCKER_COUNT) > 0:
        texts[MAX_LISTED_BLOCKER_COUNT:] = [f"{hidden_count} more"]
    return texts


def describe_wait(cell: CellStatus) -> str:
    window = [f"its window at {format_local_time(cell.opens_at)}"] if cell.state == "scheduled" else []
    return ", ".join([*window, *_describe_blockers(cell.waiting_for)])
