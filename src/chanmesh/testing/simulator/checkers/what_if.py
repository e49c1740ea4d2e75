"""A what-if changes nothing, and agrees with a central solver and with the save that follows it."""

import re
from collections.abc import Iterator, Mapping
from math import ceil

from chanmesh.checkers.problem import JsonObject, build_problem, is_satisfied, is_shared
from chanmesh.checkers.verify import check_relations
from chanmesh.model.what_if import WhatIfBudget
from chanmesh.testing.simulator.history import History, Snapshot, WhatIf


def check_what_ifs(history: History) -> Iterator[str]:
    for what_if in history.what_ifs:
        for violation in _check_what_if(what_if):
            yield f"{what_if.document['operator']} got {what_if.result}: {violation}"


def _check_what_if(what_if: WhatIf) -> Iterator[str]:
    document, result, before, after, after_save, may_time_out, budgets = what_if
    operator = document["operator"]
    if (before.saved, before.results) != (after.saved, after.results):
        yield "a revision, the epoch or a channel has changed"
    if result is None or result.status == "undecided":
        words = set(re.findall(r"\w+", result.reason)) if result else set()
        named = words & budgets.keys()
        is_refused = any(
            _is_over_budget(budgets[name], before.saved[name].document, operator) for name in named
        )
        if result is None or not (may_time_out or is_refused):
            yield "every agent was online, and within its budget"
        return
    if (result.status == "unsatisfiable") != (after_save.statuses[operator].state == "refuted"):
        yield f"the save is {after_save.results[operator].status}"
    channels = {name: each.channels or {} for name, each in before.results.items() if name != operator}
    documents = [before.saved[name].document for name in channels if result.status == "fits"]
    if result.assignment and not _is_solution(
        [*documents, document], channels | {operator: result.assignment}
    ):
        yield "its assignment is invalid"
    outside = {cell for cell, channel in (result.assignment or {}).items() if channel in before.withdrawn}
    if outside != set(after_save.results[operator].outside_band_plan if result.assignment else ()):
        yield "its assignment has a withdrawn channel"
    retuned = [name for name in channels if after_save.results[name].channels != channels[name]]
    # Each new acceptance is a unit of its own, which comes into force beside the refuted rest of its save.
    earlier, held = before.saved[operator].document.get("accepted", {}), after_save.results[operator].held
    has_bound_acceptance = result.status == "unsatisfiable" and any(
        earlier.get(name) != entry and f"accepted.{name}" not in held and _needs_move(entry, operator, before)
        for name, entry in document.get("accepted", {}).items()
    )
    if bool(retuned) != (result.status == "retunes_neighbours") and not has_bound_acceptance:
        yield f"the save retuned {retuned}"


def _needs_move(acceptance: JsonObject, operator: str, before: Snapshot) -> bool:
    """Return whether the channels of `before` violate `acceptance`, or lack one of its cells."""
    channels = {
        cell if name == operator else f"{name}/{cell}": channel
        for name, result in before.results.items()
        for cell, channel in (result.channels or {}).items()
    }
    values = [channels[cell] for cell in acceptance["cells"] if cell in channels]
    return len(values) < len(acceptance["cells"]) or not is_satisfied(acceptance, values)


def _is_over_budget(budget: WhatIfBudget, document: JsonObject, asker: str) -> bool:
    """What-ifs may learn a quarter of each list, with as many answers as the shared lists give, or 8."""
    limits = {name: ceil(len(cell["channels"]) / 4) for name, cell in document["cells"].items()}
    answer_limit = sum(limit for name, limit in limits.items() if is_shared(document, name, asker))
    return budget.answer_count > max(8, answer_limit) or any(
        len(channels) > limits.get(name, 0) for name, channels in budget.channels.items()
    )


def _is_solution(documents: list[JsonObject], assignments: Mapping[str, Mapping[str, int]]) -> bool:
    problem = build_problem(documents)
    channels = [assignments[operator].get(cell) for operator, cell in problem.cells]
    is_in_domains = all(channel in domain for channel, domain in zip(channels, problem.domains, strict=True))
    return is_in_domains and not any(check_relations(problem, channels))
