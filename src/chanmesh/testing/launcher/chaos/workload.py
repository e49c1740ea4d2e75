"""The change stream of a fault test: ordinary changes, contradictions, retractions and changes of consent."""

import math
from collections.abc import Iterator
from itertools import count
from random import Random

from chanmesh.checkers.problem import JsonObject
from chanmesh.testing.workloads.changes import generate_changes
from chanmesh.testing.workloads.contradictions import (
    CONTRADICTION_KINDS,
    MIN_SPAN,
    generate_contradiction_changes,
)
from chanmesh.testing.workloads.files import Change
from chanmesh.testing.workloads.network import Workload

MIN_OPERATOR_COUNT = MIN_SPAN
MAX_CONTRADICTION_SPAN = 7
WHAT_IF_RATE = 2.0
STANDING_INTERVAL_S = 10.0
LOCK_INTERVAL_S = 15.0


def generate_chaos_changes(workload: Workload, seed: int, duration_s: float, rate: float) -> list[Change]:
    """Return the stream, with `rate` ordinary changes a second. That may be 0."""
    random = Random(f"chaos/{seed}")
    changes = [
        *(generate_changes(workload, "mixed", seed, math.ceil(duration_s * rate), rate) if rate else ()),
        *_generate_contradictions(workload, random, duration_s),
        *_generate_consents(workload, random, duration_s),
        *_generate_acceptances(workload, random, duration_s),
        *_generate_standing_contradictions(workload, random, duration_s),
        *_generate_locks(workload, random, duration_s),
    ]
    return sorted((change for change in changes if change.at_s <= duration_s), key=lambda change: change.at_s)


def generate_what_ifs(workload: Workload, seed: int, duration_s: float) -> list[tuple[Change, bool]]:
    """Return changes that force a neighbour's cell to one channel, each with whether it is satisfiable.

    The channel is the planted one, which no change withdraws, or one that no cell has.
    """
    random = Random(f"what-if/{seed}")
    operators = {document.operator for document in workload.documents}
    shares = [
        (document.operator, name, neighbour)
        for document in workload.documents
        for name, cell in document.cells.items()
        for neighbour in cell.shared_with
        if neighbour in operators
    ]
    unused_channel, what_ifs = workload.list_channels()[-1] + 1, []
    for index in range(int(duration_s * WHAT_IF_RATE) if shares else 0):
        (owner, name, operator), is_satisfiable = random.choice(shares), random.random() < 0.7
        channel = workload.solution[owner][name] if is_satisfiable else unused_channel
        constraint = {"type": "offset", "cells": ["trial", f"{owner}/{name}"], "distance": 0}
        patch = {"cells": {"trial": {"channels": [channel]}}, "constraints": {"trial": constraint}}
        what_ifs.append((Change(index / WHAT_IF_RATE, operator, patch), is_satisfiable))
    return what_ifs


def _generate_contradictions(workload: Workload, random: Random, duration_s: float) -> Iterator[Change]:
    """Add and retract the last constraint of one contradiction repeatedly. Some streams end with it added."""
    span = random.randint(MIN_SPAN, min(MAX_CONTRADICTION_SPAN, len(workload.documents)))
    kind = random.choice(list(CONTRADICTION_KINDS))
    *preparation, trigger, retraction = generate_contradiction_changes(
        workload, kind, random.getrandbits(32), span
    )
    for change in preparation:
        # The ordinary changes may remove an existing cell, so no rule here may name one.
        patch = dict(change.patch)
        rules = patch.pop("rules", {}).items()
        patch["rules"] = {name: rule for name, rule in rules if set(rule["cells"]) <= set(patch["cells"])}
        yield Change(change.at_s / 6, change.operator, patch)
    at_s = random.uniform(1, 3)
    while at_s < duration_s:
        yield Change(at_s, trigger.operator, trigger.patch)
        at_s += random.choice((0.05, 2, 4, 8)) * random.uniform(1, 1.5)
        yield Change(at_s, retraction.operator, retraction.patch)
        at_s += random.uniform(3, 12)


def _generate_consents(workload: Workload, random: Random, duration_s: float) -> Iterator[Change]:
    """Declare a constraint on a cell that does not exist, then add, share and withdraw that cell."""
    operators = [document.operator for document in workload.documents]
    for index in count():
        started_at, name = 2.0 * index, f"consent{index}"
        if started_at > duration_s:
            return
        declarer, owner = random.sample(operators, 2)
        constraint = {"type": "separation", "cells": [name, f"{owner}/{name}"], "distance": 1}
        at_s = started_at + random.uniform(0, 2)
        yield Change(
            at_s, declarer, {"cells": {name: {"channels": [1, 2]}}, "constraints": {name: constraint}}
        )
        withdrawal: JsonObject | None = random.choice(({"shared_with": []}, None))
        for cell in ({"channels": [1]}, {"shared_with": [declarer]}, withdrawal):
            started_at += random.uniform(0.1, 3)
            yield Change(started_at, owner, {"cells": {name: cell}})


def _generate_acceptances(workload: Workload, random: Random, duration_s: float) -> Iterator[Change]:
    """Declare a constraint, then accept, mirror, decline, edit and withdraw it in a random order."""
    operators = [document.operator for document in workload.documents]
    for index in range(math.ceil(duration_s / 3)):
        at_s, name = 3.0 * index + random.random(), f"accept{index}"
        declarer, owner = random.sample(operators, 2)
        key, terms = f"{declarer}/{name}", {"type": "separation", "distance": 1}
        declaration = {name: terms | {"cells": [name, f"{owner}/{name}"]}}
        yield Change(at_s, owner, {"cells": {name: {"channels": [1, 2, 3, 4]}}})
        yield Change(at_s, declarer, {"cells": {name: {"channels": [1]}}, "constraints": declaration})
        for _ in range(5):
            at_s += random.uniform(0.05, 3)
            patch: JsonObject = {
                "accepted": {key: None},
                "declined": {key: None},
                "constraints": {name: None},
            }
            action = random.choice(
                ("accepted", "accepted", "declined", "constraints", "edit", "edit", "withdraw")
            )
            if action == "edit":
                terms = terms | {"distance": random.randint(1, 3)}
                yield Change(at_s, declarer, {"constraints": {name: terms}})
                continue
            if action in patch:
                patch[action] = dict.fromkeys(patch[action], terms | {"cells": [name, key]})
            yield Change(at_s, owner, patch)


def _generate_standing_contradictions(
    workload: Workload, random: Random, duration_s: float
) -> Iterator[Change]:
    """Put two separated cells on one channel: within one operator, or in two at the same time.

    Half are never retracted. Their owners keep making other changes.
    """
    operators = [document.operator for document in workload.documents]
    for index in range(int(duration_s / STANDING_INTERVAL_S + 0.5)):
        at_s = STANDING_INTERVAL_S * index + random.uniform(0, 2)
        name, other_name = f"standing{index}", f"standing{index}b"
        first, second = random.sample(operators, 2)
        cell, separation = {"channels": [1]}, {"type": "separation", "distance": 1}
        if random.random() < 0.3:
            rule = separation | {"cells": [name, other_name]}
            yield Change(at_s, first, {"cells": {name: cell, other_name: cell}, "rules": {name: rule}})
        else:
            constraints = {name: separation | {"cells": [name, f"{second}/{name}"]}}
            yield Change(at_s, second, {"cells": {name: {"channels": [1, 2], "shared_with": [first]}}})
            yield Change(at_s, first, {"cells": {name: {"channels": [1, 2]}}, "constraints": constraints})
            for operator in (first, second):
                yield Change(at_s + random.choice((2, 2, 3)), operator, {"cells": {name: cell}})
        if random.random() < 0.5:
            yield Change(at_s + random.uniform(4, 20), first, {"cells": {name: {"channels": [1, 2]}}})


def create_claim(at_s: float, holder: str, claimant: str, name: str) -> list[Change]:
    """Return changes that put the cell `name` of `holder` on channel 1, and that of `claimant` beside it."""
    constraint = {"type": "separation", "cells": [name, f"{holder}/{name}"], "distance": 1}
    return [
        Change(at_s, holder, {"cells": {name: {"channels": [1], "current": 1, "shared_with": [claimant]}}}),
        Change(at_s, claimant, {"cells": {name: {"channels": [2]}}, "constraints": {name: constraint}}),
    ]


def _generate_locks(workload: Workload, random: Random, duration_s: float) -> Iterator[Change]:
    """Lock a cell, mostly behind a refuted revision, and have a neighbour claim its channel."""
    operators = [document.operator for document in workload.documents]
    for index in range(int(duration_s / LOCK_INTERVAL_S)):
        at_s, name = LOCK_INTERVAL_S * index + random.uniform(0, 3), f"lock{index}"
        holder, claimant = random.sample(operators, 2)
        yield from create_claim(at_s, holder, claimant, name)
        yield Change(at_s + 1, holder, {"cells": {name: {"channels": [1, 3]}}})
        typo = {"type": "forbidden", "cells": [name], "tuples": [[1], [3]]} if random.random() < 0.7 else None
        yield Change(at_s + 3, holder, {"cells": {name: {"locked": 1}}, "rules": {name: typo}})
        yield Change(at_s + 3 + random.choice((0, 0.5, 2)), claimant, {"cells": {name: {"channels": [1]}}})
        yield Change(at_s + random.uniform(7, 11), holder, {"rules": {name: None}})
        if random.random() < 0.8:
            yield Change(at_s + random.uniform(7, 11), holder, {"cells": {name: {"locked": None}}})
