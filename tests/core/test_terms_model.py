"""Random operations on one constraint, compared with a model of which terms bind."""

from random import Random

import pytest

from tests.support.cooperative import CONTRADICTION, create_separation
from tests.support.terms import CORRECTION, create_accepted_constraint, join_refuted_save

DISTANCES = (1, 2, 3, 4)
"""The channels of `create_accepted_constraint` satisfy each."""


class Model:
    """A constraint is the set of the distances that it has had."""

    def __init__(self):
        self.declared = self.accepted = 3
        self.saved, self.in_force, self.removed = {3}, {3}, []
        self.is_refuted = False

    def declare_distance(self, distance):
        if distance is None:
            self.removed.append(self.saved)
            self.saved = set()
        elif distance != self.declared:
            undone = {distance}
            for each in (*reversed(self.removed), self.in_force):
                undone |= each if each & undone else set()
            self.saved = self.saved | undone | (self.in_force if self.is_refuted else set())
        self.declared = distance

    def commit_revision(self):
        self.in_force, self.removed, self.is_refuted = self.saved, [], False


class Run:
    def __init__(self, seed, has_double_losses):
        self.random, self.model, self.cooperative = Random(seed), Model(), create_accepted_constraint()
        self.disk_losses = ("a", "b", "ab", "ba") if has_double_losses else ("a", "b")

    def edit_constraint(self):
        distance = self.random.choice((None, None, None, *DISTANCES))
        self.model.declare_distance(distance)
        terms = distance and create_separation("x", "b/x", distance)
        patch = {"constraints": {"k": terms}}
        if self.model.is_refuted:
            patch = join_refuted_save(self.cooperative, "a", patch)
        self.cooperative.patch_document("a", patch)
        self.cooperative.run_for(1)

    def edit_acceptance(self):
        distance = self.model.accepted = self.random.choice((None, self.model.declared, *DISTANCES))
        terms = distance and create_separation("x", "a/x", distance)
        self.cooperative.patch_document("b", {"accepted": {"a/k": terms}})

    def restart_agent(self):
        self.cooperative.stop_agent(operator := self.random.choice("ab"))
        self.cooperative.start_agent(operator)

    def edit_repeatedly(self):
        for _ in range(self.random.randint(2, 7)):
            self.random.choices((self.edit_constraint, self.restart_agent), (6, 1))[0]()

    def edit_in_partition(self):
        messages = self.cooperative.hold_messages("a")
        self.edit_repeatedly()
        messages.discard()

    def edit_while_refuted(self):
        self.cooperative.patch_document("a", CONTRADICTION)
        assert self.cooperative.read_latest("a") and self.cooperative.list_refuted() == "a"
        self.model.is_refuted = True
        self.edit_repeatedly()
        self.cooperative.patch_document("a", CORRECTION)

    def edit_beside_a_held_save(self):
        self.cooperative.patch_document("a", CONTRADICTION)
        for _ in range(self.random.randint(2, 4)):
            self.edit_constraint()
            self.cooperative.run_for(5)
            self.model.commit_revision()
        self.cooperative.patch_document("a", CORRECTION)

    def replace_disks(self):
        operators = self.random.choice(self.disk_losses)
        # With both copies of the link gone, only the record of a has the earlier terms.
        keyless = self.random.choice(("", "b") if len(operators) == 2 else ("", operators))
        for operator in operators:
            self.cooperative.lose_disk(operator, has_key=operator != keyless)
        for operator in operators:
            self.cooperative.start_agent(operator)
            self.cooperative.clients.supply_lost_document(operator)

    def check_binding(self):
        cooperative, model = self.cooperative, self.model
        assert all(cooperative.wait_for_commit(operator, 120) for operator in "ab")
        cooperative.read_statuses()
        model.commit_revision()
        terms = cooperative.agents["a"].agent.get_status().earlier_terms.get("k")
        is_earlier = model.accepted in model.in_force - {model.declared}
        assert (terms and terms.distance) == (model.accepted if is_earlier else None)


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("has_double_losses", [False, True])
@pytest.mark.slow
def test_bound_terms_match_the_model(seed, has_double_losses):
    run = Run(seed, has_double_losses)
    edits = (run.edit_constraint, run.edit_acceptance, run.edit_in_partition)
    for operation in run.random.choices(
        (
            *edits,
            *edits,
            run.edit_while_refuted,
            run.edit_beside_a_held_save,
            run.restart_agent,
            run.replace_disks,
        ),
        k=16,
    ):
        operation()
        run.check_binding()
    run.cooperative.set_channels("a", [5])
    assert run.cooperative.wait_for_commit("a", 20) == (run.model.accepted not in run.model.in_force)
    assert run.cooperative.list_violations() == []
