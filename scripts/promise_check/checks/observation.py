"""The observation mode: the listed conflicts, the cooperative's count, and that no radio is started."""

from math import inf

from scripts.promise_check.checks.air import iterate_bound_pairs
from scripts.promise_check.model.documents import satisfies_relation
from scripts.promise_check.model.observation import get_observed, list_own_conflicts


def list_link_conflicts(checker, operator, peer, epoch):
    """Return the names of the violated constraints between observed cells, as `operator` lists them."""
    document, other = checker.get_document(operator, epoch), checker.get_document(peer, epoch)
    channels, other_channels = get_observed(document), get_observed(other)
    return {
        name if is_own else f"{peer}/{name}"
        for cell, channel in channels.items()
        for name, terms, other_cell, is_own in iterate_bound_pairs(document, other, cell)
        if other_cell in other_channels
        and not satisfies_relation(terms, (channel, other_channels[other_cell])[:: 1 if is_own else -1])
    }


def check_conflicts(checker, operator, epoch):
    """A conflict on an unverified link may be listed or not."""
    answer = checker.table[epoch][operator]
    if not (document := checker.get_document(operator, epoch)):
        return
    expected, optional = list_own_conflicts(document), set()
    for peer in checker.neighbours[operator] if get_observed(document) else ():
        if not checker.table[epoch].get(peer) and checker.is_in_gap(peer, epoch):
            return
        is_unverified = checker.is_listed(operator, peer, epoch) or checker.is_listed(peer, operator, epoch)
        (optional if is_unverified else expected).update(list_link_conflicts(checker, operator, peer, epoch))
    checker.counts["checked_conflicts"] += len(expected)
    if not expected <= set(answer.get("conflicts", ())) <= expected | optional:
        checker.report("P1 conflicts are wrong", f"epoch {epoch}: {answer}; expected {sorted(expected)}")


def check_observation(checker):
    cut_over_s = (
        checker.history.get("cut_over_s", inf) if checker.history["arguments"]["observation"] else -inf
    )
    for use in checker.history["uses"]:
        document = checker.get_document(use["operator"], use["epoch"])
        is_restart = get_observed(document).get(use["cell"]) == use["channel"]
        if use["source"] != "current" and use["told_s"] < cut_over_s and not is_restart:
            checker.report("M1 start in the observation mode", str(use))
    for checkpoint in (each for each in checker.history["checkpoints"] if each["is_converged"]):
        listed = (name for answer in checkpoint["answers"].values() for name in answer.get("conflicts", ()))
        count, expected = checkpoint["status"].get("conflict_count", 0), sum("/" in name for name in listed)
        if count != expected:
            checker.report(
                "M2 conflict_count", f"at {checkpoint['time_s']:.0f} s: {count}; expected {expected}"
            )
