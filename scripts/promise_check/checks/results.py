"""P1 and P11: one result fits its document and the neighbours' results."""

from scripts.promise_check.checks.observation import check_conflicts
from scripts.promise_check.model.answers import get_state, list_refuted_acceptances
from scripts.promise_check.model.consent import find_bound_terms, list_bound_terms
from scripts.promise_check.model.documents import get_peer, satisfies_relation, split_reference
from scripts.promise_check.model.observation import apply_observation, get_observed


def check_result(checker, operator, epoch):
    """Check the result against the own document, and its constraints against both ends' results."""
    row = checker.table[epoch]
    answer, document, (revision, values) = (
        row[operator],
        checker.get_document(operator, epoch),
        get_state(row[operator]),
    )
    context = f"{operator} epoch {epoch} {answer}"
    if not revision:
        return
    checker.counts["checked_results"] += 1
    if document is None or values.keys() != document["cells"].keys():
        return checker.report("P1 wrong cells", context)
    check_conflicts(checker, operator, epoch)
    enforced = apply_observation(document)
    for name, cell in enforced["cells"].items():
        if values[name] not in cell["channels"] or cell.get("locked", values[name]) != values[name]:
            checker.report("P1 domain violated", f"{name} of {context}")
    for name, rule in enforced["rules"].items():
        if not satisfies_relation(rule, map(values.get, rule["cells"])):
            checker.report("P1 rule violated", f"{name} of {context}")
    if (answer["status"] == "solved") == any(
        map(answer.get, ("unbound", "excluded", "unverified", "outside_band_plan", "held", "conflicts"))
    ) and "assignment" in answer:
        checker.report("A9 status contradicts lists", context)
    for name, entry in document["constraints"].items():
        peer = get_peer(entry)
        other = row.get(peer)
        is_unverified = peer in answer.get("unverified", ())
        if (is_unverified and (other or {}).get("status") != "solved") or (
            peer not in row and checker.writes.get(peer)
        ):
            continue
        if not get_state(other)[0] and (
            checker.may_follow_loss(epoch, [peer, None]) or (other is None and checker.is_in_gap(peer, epoch))
        ):
            continue
        terms, other_values = (
            find_bound_terms(document, name, checker.get_document(peer, epoch)),
            get_state(other)[1],
        )
        checker.counts["checked_constraints"] += 1
        checker.counts["checked_earlier_terms"] += terms not in (None, entry)
        is_unbound = name in answer.get("unbound", ())
        if operator in (other or {}).get("unverified", ()) and is_unbound:
            continue  # The neighbour has deferred the link.
        if not is_unverified and (terms is not entry) != is_unbound:
            checker.report("P11 unbound is wrong", f"{name} of {context}; {peer} has {other}")
        other_value = terms and other_values.get(split_reference(terms["cells"][1])[1])
        is_observed = terms and terms["cells"][0] in get_observed(document)
        if is_observed and split_reference(terms["cells"][1])[1] in get_observed(
            checker.get_document(peer, epoch)
        ):
            continue
        if other_value is not None and not satisfies_relation(
            terms, (values[terms["cells"][0]], other_value)
        ):
            kind = "P1 solved beside an unverified link" if is_unverified else "P1 constraint violated"
            checker.report(kind, f"{name} of {context}; {peer} has {other}")


def check_exclusions(checker, operator, epoch, refuted):
    row = checker.table[epoch]
    if "assignment" not in (answer := row[operator]) or not (
        document := checker.get_document(operator, epoch)
    ):
        return
    listed, expected, ignored = (
        set(answer.get("excluded", ())),
        set(),
        {*answer.get("unverified", ()), *(checker.revoked.keys() - row.keys())},
    )
    possible = list_refuted_acceptances(answer)
    for peer in checker.neighbours[operator].intersection(refuted):
        if f"{peer}/*" in listed or operator in row[peer].get("unverified", ()):
            ignored.add(peer)
        saved, in_force = checker.get_document(peer, epoch, True), checker.get_document(peer, epoch)
        for is_certain, names in ((True, expected), (False, possible)):
            for prefix, new, old in (
                ("", (document, saved), (document, in_force)),
                (f"{peer}/", (saved, document), (in_force, document)),
            ):
                bound = list_bound_terms(*old, not is_certain)
                names.update(
                    prefix + name
                    for name, terms in list_bound_terms(*new, is_certain).items()
                    if terms != bound.get(name)
                )
    for name in (expected - listed) | (listed - possible):
        peer = (
            get_peer(document["constraints"][name])
            if name in document["constraints"]
            else split_reference(name)[0]
        )
        is_known = (
            get_state(row.get(peer))[0]
            if checker.has_losses
            else row.get(peer) or not checker.is_in_gap(peer, epoch)
        )
        if peer not in ignored and is_known:
            kind = "P1 excluded is missing" if name in expected else "A9 excluded is spurious"
            checker.report(kind, f"{name} at epoch {epoch}: {answer}; {peer} has {row.get(peer)}")
