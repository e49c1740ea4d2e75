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


def generate_chaos_changes(workload: Workload, seed: int, duration_s: float, rate: float) -> list[Change]:
    random = Random(f"chaos/{seed}")
    changes = [
        *generate_changes(workload, "mixed", seed, math.ceil(duration_s * rate), rate),
        *_generate_contradictions(workload, random, duration_s),
        *_generate_consents(workload, random, duration_s),
    ]
    return sorted((change for change in changes if change.at_s <= duration_s), key=lambda change: change.at_s)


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
