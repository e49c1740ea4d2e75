"""The work for one refutation does not grow with the refutations that stand beside it."""

from chanmesh.core.agent.attempt import search_pool
from chanmesh.core.agent.audit import auditor
from chanmesh.core.leader import proofs, verdicts
from chanmesh.core.options import AgentOptions
from chanmesh.testing.simulator.seeds import run_seeds
from tests.support.cooperative import Cooperative, create_document, wrap_method


def refute_leaves(leaf_count, interval_s, **options):
    """Each leaf claims the only channel of the hub."""
    leaves = [f"leaf{index}" for index in range(leaf_count)]
    documents = [create_document(name, [2], differs_from="h") for name in leaves]
    hub = create_document("h", [1], leaves)
    cooperative = Cooperative(hub, *documents, agent_options=AgentOptions(**options))
    for name in leaves:
        cooperative.set_channels(name, [1])
        cooperative.run_for(interval_s)
    assert cooperative.run_until(lambda: len(cooperative.history.epochs[-1].refuted) == leaf_count, 60)


def record_calls(monkeypatch, owner, name):
    calls = []
    wrap_method(owner, name, lambda original, *each: calls.append(each) or original(*each))(monkeypatch)
    return calls


def test_each_refutation_derives_few_notices_and_reports(monkeypatch):
    reports = []

    class RecordedReport(auditor.ProofReport):
        def __post_init__(self):
            reports.append(self)

    monkeypatch.setattr(auditor, "ProofReport", RecordedReport)
    monkeypatch.setattr(proofs, "PROOFS_PER_PUBLICATION", 2)
    notices = record_calls(monkeypatch, verdicts, "derive_notice")
    refute_leaves(60, 0.2)
    assert 60 <= len(notices) < 12 * 60 and 60 <= len(reports) < 12 * 60


def test_hub_reuses_its_engines_for_the_attempts_that_wait(monkeypatch):
    calls = record_calls(monkeypatch, search_pool, "SearchEngine")
    refute_leaves(60, 0, max_search_count=6)
    assert sum(operator == "h" for operator, *_ in calls) < 20


def test_partial_publication_equals_the_one_from_all_proofs(monkeypatch):
    monkeypatch.setattr(proofs, "PROOFS_PER_PUBLICATION", 1e-9)
    comparisons = []

    def compare_publication(publish_refuted, table):
        notified = publish_refuted(table)
        if len(table.proofs) > 1:
            comparisons.append(table.find_refuted(table.proofs) == table._registry.refuted)
        return notified

    wrap_method(proofs.ProofTable, "publish_refuted", compare_publication)(monkeypatch)
    assert run_seeds(range(1, 13), has_faults=True).failures == {}
    assert len(comparisons) > 10 and all(comparisons)
