"""Three members save random patches of every section, between crashes and losses, and have radios.

The simulator's seeds draw edits that have a purpose. These have none, so most documents are soon refuted,
and several saves of one member are pending at once.
"""

import os
from contextlib import suppress
from random import Random

import pytest

from chanmesh.checkers.problem import merge_patch
from chanmesh.errors import ChanmeshError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator.attempt_recorder import convert_document
from chanmesh.testing.simulator.checkers.completeness import check_snapshot
from chanmesh.testing.simulator.radios.fleet import Fleet
from chanmesh.testing.simulator.snapshots import SnapshotReader
from tests.support.cooperative import Cooperative, create_document, create_separation

SEED_COUNT = int(os.environ.get("CHANMESH_RANDOM_EDIT_SEEDS", "40"))
OPERATORS, CHANNELS = "abc", range(1, 7)
NO_DECISIONS = {"accepted": {}, "declined": {}}


def draw_terms(random, cell, reference):
    """The terms are symmetric, so the other party only swaps their cells."""
    cells, kind = [cell, reference], random.randrange(5)
    if kind == 0:
        return {"type": "offset", "cells": cells, "distance": random.choice([1, 2])}
    if kind == 1:
        pairs = {tuple(random.choices(CHANNELS, k=2)) for _ in range(random.choice([1, 3, 6]))}
        rows = sorted(pairs | {pair[::-1] for pair in pairs})
        return {"type": "allowed", "cells": cells, "tuples": [list(row) for row in rows]}
    return create_separation(cell, reference, random.choice([1, 1, 2, 3, 9]))


def draw_decision(random, operator, neighbour):
    """Return a patch that accepts, declines or mirrors a constraint of the document `neighbour`."""
    peer, constraints = neighbour["operator"], neighbour.get("constraints", {})
    if not (names := [name for name, each in constraints.items() if each["cells"][1][0] == operator]):
        return {}
    terms = constraints[name := random.choice(names)]
    terms = terms | {"cells": [terms["cells"][1].partition("/")[2], f"{peer}/{terms['cells'][0]}"]}
    if (section := random.choice(["accepted", "accepted", "declined", "constraints"])) == "constraints":
        return {section: {random.choice("klm"): terms}}
    return {each: {f"{peer}/{name}": terms if each == section else None} for each in NO_DECISIONS}


def build_removal(document, cell):
    sections = {
        section: {name: None for name, each in document.get(section, {}).items() if cell in each["cells"]}
        for section in ("rules", "constraints", "accepted")
    }
    return sections | {"cells": {cell: None}}


class RandomEditRun:
    def __init__(self, seed, has_band_plans):
        self.has_band_plans = has_band_plans
        self.random = random = Random(seed)
        documents = [
            create_document(name, [first, first + 1, first + 2], self.draw_peers(name)) | NO_DECISIONS
            for first, name in enumerate(OPERATORS, 1)
        ]
        self.cooperative = cooperative = Cooperative(*documents)
        self.fleet = Fleet(cooperative.cluster, cooperative.history, random)
        self.backups = {}

    def draw_peers(self, operator):
        return [name for name in OPERATORS if name != operator and self.random.random() < 0.6]

    def draw_patch(self, operator, document):
        random, cells = self.random, list(document["cells"])
        cell, peer = random.choice(cells), random.choice(OPERATORS.replace(operator, ""))
        channels = sorted(random.sample(CHANNELS, random.choice([1, 1, 2, 3])))
        section = random.choice(["rules", "constraints", "accepted"])
        in_force = self.cooperative.agents[operator].agent.in_force
        patches = [
            *[{"cells": {random.choice("xyz"): {"channels": channels, "locked": None}}}] * 2,
            *[{"constraints": {random.choice("klm"): draw_terms(random, cell, f"{peer}/x")}}] * 2,
            *[draw_decision(random, operator, self.cooperative.documents[peer])] * 3,
            {"cells": {cell: {"shared_with": self.draw_peers(operator)}}},
            {"cells": {cell: {"locked": in_force.assignment.get(cell) if in_force else None}}},
            {section: {random.choice(list(document.get(section) or "k")): None}},
        ]
        if len(cells) > 1:
            rule = draw_terms(random, *random.sample(cells, 2))
            patches += [build_removal(document, cell), {"rules": {random.choice("rs"): rule}}]
        return random.choice(patches)

    def save_edit(self, operator):
        cooperative, agent = self.cooperative, self.cooperative.agents[operator].agent
        is_replacement = agent.needs_replacement
        document = (
            cooperative.clients.files[operator][-1] if is_replacement else convert_document(agent.document)
        )
        for _ in range(self.random.choice([1, 1, 2, 3])):
            document = merge_patch(document, self.draw_patch(operator, document))
        with suppress(ChanmeshError):  # The patch is invalid, or the store awaits the leader.
            cooperative.clients.submit_document(NO_DECISIONS | document, True, False, not is_replacement)
            cooperative.documents[operator] = document
        cooperative.run_for(self.random.choice([0.001, 0.02, 0.3, 3, 3]))
        if self.random.random() < 0.5:
            self.backups[operator] = cooperative.take_backup(operator)

    def withdraw_channels(self, first, count):
        cluster, channels = self.cooperative.cluster, frozenset(range(first, first + count))
        self.cooperative.history.band_plans.append((cluster.scheduler.now, channels))
        cluster.publish_band_plan(BandPlan(1, (Band(0, first - 1), Band(first + count, 9))))

    def run_step(self):
        cooperative, operator = self.cooperative, self.random.choice("aaaabbc")
        faults = ["stop"] * 3 + ["lose", "lose", "restore", "cold start"]
        action = self.random.choice(["save"] * 14 + faults + ["band plan"] * self.has_band_plans)
        if not cooperative.agents[operator].is_running:
            cooperative.start_agent(operator)
        elif action == "stop":
            cooperative.stop_agent(operator)
        elif action == "lose":
            cooperative.lose_disk(operator, has_key=self.random.random() < 0.85)
            cooperative.start_agent(operator)
        elif action == "restore" and operator in self.backups:
            cooperative.restore_backup(operator, self.backups[operator])
            cooperative.start_agent(operator)
        elif action == "cold start":
            cooperative.replace_leader(has_continuity=False)
        elif action == "band plan":
            self.withdraw_channels(self.random.choice(CHANNELS), self.random.choice([1, 1, 2]))
        else:
            self.save_edit(operator)

    def heal_cooperative(self):
        cooperative = self.cooperative
        for operator, driver in cooperative.agents.items():
            if not driver.is_running:
                cooperative.start_agent(operator)
        cooperative.run_for(60)
        for operator, driver in cooperative.agents.items():
            if driver.agent.needs_replacement:
                cooperative.confirm_document(operator, NO_DECISIONS | cooperative.clients.files[operator][-1])
        cooperative.run_for(300)
        self.fleet.settle_radios()


@pytest.mark.parametrize("has_band_plans", [False, True])
@pytest.mark.parametrize("seed", sorted({*range(SEED_COUNT), 464}))  # 464 adds a removed cell again.
def test_random_edits_keep_the_promises(seed, has_band_plans):
    run = RandomEditRun(seed, has_band_plans)
    cooperative = run.cooperative
    for _ in range(30):
        run.run_step()
        for driver in (each for each in cooperative.agents.values() if each.is_running):
            parse_document(convert_document(driver.agent.document_in_force))  # A variant is a valid document.
    run.heal_cooperative()
    assert cooperative.list_violations() == []
    reader = SnapshotReader(cooperative.cluster, cooperative.recorder, cooperative.clients)
    assert not list(check_snapshot(reader.take_snapshot()))
