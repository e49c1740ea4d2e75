"""The loss mix, with clients that replace a lost disk from a file without `accepted` and `declined`."""

from math import inf

import pytest

from chanmesh.checkers.problem import build_problem, remove_history
from chanmesh.core.agent import Agent
from chanmesh.core.options import DEFAULT_AGENT_OPTIONS
from chanmesh.model.consent import keep_consent
from chanmesh.model.parsing import parse_document
from chanmesh.testing.simulator import seed_run
from chanmesh.testing.simulator.checkers import check_history
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.recorder import convert_document
from tests.core.test_lost_consent import NAMING_DOCUMENT, create_cooperative, replace_disk
from tests.support.cooperative import LEADER

NO_CONSENT = {"accepted": {}, "declined": {}}


class PartialFileClients(Clients):
    omits_consent = False
    """Whether the current request is a `PUT` without the consent sections."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.requests = []
        """The operator, the time and `omits_consent` of each request."""

    def _submit_document(self, document, replies, is_replacement):
        operator = document.operator
        driver = self._get_responsive_driver(operator)
        if driver and not replies and self._files[operator] is document:
            is_lost = operator in self._recorder.history.lost_disks.keys() - self._replaced
            self.omits_consent = is_replacement and is_lost
            self.requests.append((operator, self._cluster.scheduler.now, self.omits_consent))
        if self.omits_consent:
            document = parse_document(convert_document(document) | NO_CONSENT)
            document = self._files[operator] = keep_consent(document, driver.agent.document, set(NO_CONSENT))
            self._recorder.history.submitted[operator].append(convert_document(document))
        super()._submit_document(document, replies, is_replacement)
        self.omits_consent = False


def has_only_returned_consent(document, base, submitted):
    """V12: `document` may differ from `base` only by decisions that the operator once submitted."""
    return document | NO_CONSENT == base | NO_CONSENT and all(
        any(each.get(section, {}).get(key) == entry for each in submitted)
        for section in NO_CONSENT
        for key, entry in document.get(section, {}).items()
    )


def record_returned_consent(history):
    """Enter the agents' own revisions with returned consent as saves. Return their number."""
    count = 0
    for operator in history.lost_disks:
        submitted = history.submitted[operator]
        for _, revision in history.saves.get(operator, ()):
            document = remove_history(revision.document)
            if document not in submitted and any(
                has_only_returned_consent(document, each, submitted) for each in submitted
            ):
                submitted.append(document)
                count += 1
        for restart in history.restarts:
            if restart.operator == operator and any(
                each.number < restart.found.number
                and has_only_returned_consent(restart.found.document, each.document, submitted)
                for each in (restart.acknowledged, *restart.later)
            ):
                restart.later.append(restart.found)
    return count


def collect_bound_acceptances(history, operator, epoch):
    """Return the acceptances of `operator` that bind in `epoch`, with their intact declarers' constraints."""
    documents = {name: revision.document for name, revision in epoch.in_force.items()}
    bound = {(each.operator, each.entry) for each in build_problem(documents.values()).relations}
    results = [each for each in history.results.get((operator, epoch.number), ()) if each.channels]
    return {
        key: (entry, documents[peer]["constraints"][name])
        for key, entry in documents.get(operator, {}).get("accepted", {}).items()
        for peer, name in [key.split("/")]
        if (peer, f"constraints.{name}") in bound
        and peer not in history.lost_disks.keys() | history.revocations.keys()
        and any(peer not in each.unverified for each in results)
    }


def check_returned_acceptances(history, requests):
    """V12: an acceptance that bound at a disk loss outlasts it, until the client states its consent again."""
    for operator in history.lost_disks.keys() - history.revocations.keys():
        for lost_at in history.lost_disks[operator]:
            before = [each for each in history.epochs if each.time < lost_at and operator in each.in_force]
            expected = collect_bound_acceptances(history, operator, before[-1]) if before else {}
            times = [time for name, time, omits_consent in requests if name == operator and not omits_consent]
            until = min((time for time in times if time >= lost_at), default=inf)
            for epoch in (each for each in history.epochs if lost_at < each.time < until):
                if expected and not history.is_hidden_from(before[-1], epoch):
                    revisions = before[-1].in_force[operator], epoch.in_force.get(operator)
                    for key in find_pending_withdrawals(history, operator, *revisions, times, lost_at):
                        expected.pop(key, None)
                    yield from check_acceptances(history, operator, epoch, expected)


def find_pending_withdrawals(history, operator, old, new, request_times, lost_at):
    """Return the acceptances of `old` that `new` lacks, if a client stated `new` between `old` and `lost_at`.

    The replacing disk may hold such a revision, which was saved and not yet in force.
    """
    if new is None:
        return set()
    old_time, new_time = (history.get_save_time(operator, each) for each in (old, new))
    if not any(old_time < time <= new_time <= lost_at for time in request_times):
        return set()
    return old.document.get("accepted", {}).keys() - (new.whole or new).document.get("accepted", {}).keys()


def check_acceptances(history, operator, epoch, expected):
    """Remove from `expected` each acceptance whose constraint has changed, and require the others."""
    for key, (entry, constraint) in list(expected.items()):
        peer, name = key.split("/")
        if not {operator, peer} <= epoch.in_force.keys():
            continue
        if epoch.in_force[peer].document.get("constraints", {}).get(name) != constraint:
            del expected[key]
        elif key not in epoch.in_force[operator].document.get("accepted", {}) and any(
            entry["cells"][0] in (each.channels or ()) and peer not in each.unverified
            for each in history.results.get((operator, epoch.number), ())
        ):
            yield f"V12: {operator} has lost its acceptance of {key} in epoch {epoch.number}"


def check_withdrawn_acceptances(history, requests):
    """P11: an acceptance whose withdrawal is in force at a disk loss returns only by a client's request."""
    for operator in history.lost_disks.keys() - history.revocations.keys():
        for lost_at in history.lost_disks[operator]:
            before = [each for each in history.epochs if each.time < lost_at and operator in each.in_force]
            if not before:
                continue
            saves = history.saves[operator]
            saved_at = history.get_save_time(operator, before[-1].in_force[operator])
            held = [each.document.get("accepted", {}) for time, each in saves if saved_at <= time <= lost_at]
            times = [time for name, time, omits_consent in requests if name == operator and not omits_consent]
            until = min((time for time in times if time >= lost_at), default=inf)
            for epoch in (each for each in history.epochs if lost_at < each.time < until):
                for key, (entry, _) in collect_bound_acceptances(history, operator, epoch).items():
                    if all(each.get(key) != entry for each in held):
                        yield f"P11: {operator} has regained its withdrawn {key} in epoch {epoch.number}"


def run_partial_seed(seed):
    """Return the violations, and the number of revisions with returned consent."""

    save = Agent.save_document

    def save_document(agent, *arguments, **keywords):
        if run._clients.omits_consent:
            keywords |= {"keeps_consent": True, "keeps_refusals": True}
        return save(agent, *arguments, **keywords)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(seed_run, "Clients", PartialFileClients)
        patch.setattr(Agent, "save_document", save_document)
        run = seed_run.SeedRun(seed, True, DEFAULT_AGENT_OPTIONS, has_losses=True)
        run.run()
    returned_count = record_returned_consent(run.history)
    lost_acceptances = check_returned_acceptances(run.history, run._clients.requests)
    revived_acceptances = check_withdrawn_acceptances(run.history, run._clients.requests)
    return [*check_history(run.history), *lost_acceptances, *revived_acceptances], returned_count


def test_promises_hold_after_files_without_consent():
    """About one seed in 20 has a neighbour return consent. These did when they were chosen."""
    seeds = (35, 88, 94, 137, 158, 173, 181, 229, 239, 256, 274, 295, 325, 331, 415)
    outcomes = {seed: run_partial_seed(seed) for seed in seeds}
    assert {seed: violations for seed, (violations, _) in outcomes.items() if violations} == {}
    assert any(returned_count for _, returned_count in outcomes.values())


@pytest.mark.parametrize("seed", [375, 696])
def test_returned_acceptance_binds_or_the_acceptor_lists_its_declarer(seed):
    """P12, after a lost disk and registry. The acceptance's revision is undecided in 375, refuted in 696."""
    assert run_partial_seed(seed)[0] == []


def test_old_disk_returns_no_acceptance_that_was_withdrawn_on_a_deferred_link():
    assert run_partial_seed(12400006497)[0] == []


@pytest.mark.parametrize("is_requested", [False, True])
def test_checker_allows_only_a_requested_withdrawal_from_before_the_loss(is_requested):
    """journal/bugs/consent/seed-check-reports-a-pending-withdrawal.md"""
    cooperative = create_cooperative(NAMING_DOCUMENT)
    cooperative.read_statuses()
    hold = cooperative.hold_messages("a", LEADER)
    requests = [("a", cooperative.cluster.scheduler.now, False)] * is_requested
    cooperative.patch_document("a", {"accepted": None})
    cooperative.run_for(1)
    cooperative.stop_agent("a", dict(cooperative.agents["a"].store.rows))
    hold.discard()
    cooperative.start_agent("a")
    assert cooperative.wait_for_commit("a", 30)
    cooperative.check_promises()
    assert bool(list(check_returned_acceptances(cooperative.history, requests))) != is_requested


def test_checker_reports_an_acceptance_that_a_replacement_drops():
    cooperative = create_cooperative(NAMING_DOCUMENT)
    cooperative.read_statuses()
    requests = [("a", cooperative.cluster.scheduler.now, False)]
    cooperative.run_for(1)
    replace_disk(cooperative, NAMING_DOCUMENT, keeps_consent=False)
    cooperative.read_statuses()
    assert list(check_returned_acceptances(cooperative.history, requests))
