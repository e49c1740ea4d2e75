"""A mix of held and later saves breaks no own rule with channels that every saved revision forbids."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import combinations, product

from chanmesh.checkers.problem import JsonObject, get_domain, is_satisfied
from chanmesh.testing.simulator.history import Epoch, History

Channels = Mapping[str, int]
_PAIRWISE_TYPES = ("separation", "max_separation")


def _list_parts(document: JsonObject) -> list[JsonObject]:
    """Return the rules, with each rule about all pairs of its cells as one rule for each pair."""
    return [
        rule | {"cells": list(cells)}
        for rule in document.get("rules", {}).values()
        for cells in (
            combinations(sorted(rule["cells"]), 2) if rule["type"] in _PAIRWISE_TYPES else [rule["cells"]]
        )
    ]


def _project(document: JsonObject, cells: Iterable[str]) -> dict[str, object]:
    """Return the channels of each of `cells`, and under the key "" the rules among them."""
    entries = {cell: document["cells"].get(cell) for cell in cells}
    rules = sorted(repr(each) for each in _list_parts(document) if entries.keys() >= set(each["cells"]))
    return {cell: each and get_domain(each | {"observed": None}) for cell, each in entries.items()} | {
        "": rules
    }


def _holds(rule: JsonObject, channels: Channels) -> bool:
    return is_satisfied(rule, [channels[cell] for cell in rule["cells"]])


def _allows(document: JsonObject, channels: Channels) -> bool:
    cells = document["cells"]
    return all(
        cell in cells
        and channel in (cells[cell].get("observed"), *get_domain(cells[cell] | {"observed": None}))
        for cell, channel in channels.items()
    ) and all(
        _holds(each, channels) for each in _list_parts(document) if channels.keys() >= set(each["cells"])
    )


def _leaves_no_channel(document: JsonObject, channels: Channels) -> bool:
    """Return whether the rules of `document` allow a further cell no channel beside `channels`."""
    return any(
        not any(_allows(document, {**channels, name: each}) for each in get_domain(cell))
        for name, cell in document["cells"].items()
        if name not in channels
    )


def _is_worse(rule: JsonObject, channels: Channels, earlier: Channels) -> bool:
    """Return whether `channels` break `rule` and `earlier` do not, or break a separation by more."""
    if _holds(rule, channels):
        return False
    if not earlier.keys() >= channels.keys() or _holds(rule, earlier):
        return True
    return rule["type"] == "separation" and bool(
        abs(channels[rule["cells"][0]] - channels[rule["cells"][1]])
        < abs(earlier[rule["cells"][0]] - earlier[rule["cells"][1]])
    )


def _list_overtaken(
    document: JsonObject, revisions: Sequence[JsonObject], cells: list[str]
) -> list[JsonObject]:
    """Return the `revisions`, newest first, back to the source of the held entries on `cells`."""
    own, projections = _project(document, cells), [_project(each, cells) for each in revisions]
    held = [key for key in own if own[key] != projections[0][key]]
    matches = (index for index, each in enumerate(projections) if all(each[key] == own[key] for key in held))
    return list(revisions[: next(matches, 0) + 1])


def check_overtaken_rules(history: History, epoch: Epoch, operator: str) -> Iterator[str]:
    """Check the channels that `epoch` commits for `operator` under a variant."""
    in_force, committed = epoch.in_force[operator], epoch.committed.get(operator)
    if committed is None or not in_force.held or -1 in in_force.held.values():
        return
    first_index = min(in_force.held.values())
    ancestors = history.iterate_ancestors(operator, in_force.save_index)
    revisions = [each.revision.document for each in ancestors if each.revision.save_index >= first_index]
    states = [
        each.channels
        for each in history.iterate_states(operator, epoch)
        if each.epoch is not epoch and each.revision.save_index >= first_index
    ]
    for rule in {repr(part): part for each in revisions for part in _list_parts(each)}.values():
        if not committed.keys() >= set(rule["cells"]):
            continue
        if all(in_force.document["cells"][cell].get("observed") is not None for cell in rule["cells"]):
            continue  # The operator has given these channels, and `observation` checks their conflict.
        channels = {cell: committed[cell] for cell in rule["cells"]}
        if (
            all(_is_worse(rule, channels, each) for each in states or [{}])
            and not any(_allows(each, channels) for each in revisions)
            and any(
                rule in _list_parts(each)
                for each in _list_overtaken(in_force.document, revisions, rule["cells"])
            )
        ):
            yield f"{operator} has {channels} against the rule {rule}, and no saved revision allows that"


def may_break_rule(
    document: JsonObject, in_force: JsonObject, revisions: Sequence[JsonObject], values: Channels
) -> bool:
    """Return whether `document` allows channels for which `check_overtaken_rules` could report it.

    `revisions` are the pending ones, newest first. `in_force` has the channels `values`.
    A held new cell is on its `current`.
    """
    stated = {
        name: {"channels": [cell["current"]]}
        for each in revisions[:1]
        for name, cell in each["cells"].items()
        if name not in in_force["cells"] and cell.get("current") is not None
    }
    document, in_force = (each | {"cells": stated | each["cells"]} for each in (document, in_force))
    values = {**{name: cell["channels"][0] for name, cell in stated.items()}, **values}
    for rule in {repr(part): part for each in (in_force, *revisions) for part in _list_parts(each)}.values():
        if not document["cells"].keys() >= set(cells := rule["cells"]):
            continue
        allowing = [in_force, *_list_overtaken(document, revisions, cells)]
        for row in product(*(get_domain(document["cells"][cell] | {"observed": None}) for cell in cells)):
            channels = dict(zip(cells, row, strict=True))
            is_new = _is_worse(rule, channels, values) and _allows(document, channels)
            if is_new and not any(
                _allows(each, channels) and (each is in_force or not _leaves_no_channel(each, channels))
                for each in allowing
            ):
                return True
    return False
