"""P6, P8, P10 and P11: the state after the faults have ended."""

from scripts.promise_check.model.answers import get_state, is_refuted
from scripts.promise_check.model.consent import find_bound_terms, list_grants
from scripts.promise_check.model.documents import get_peer, list_peers, list_shared_cells, normalize_entry
from scripts.promise_check.model.oracle import has_solution_in_plan

COVERAGE_COUNTERS = {
    "datagrams": "datagram_count",
    "completions": "completion_count",
    "early_moves": "early_move_count",
}
"""They show that long and shared searches took part. An agent counts since its last start."""


def list_entries(document, peer):
    entries = (*document["constraints"].items(), *document["accepted"].items())
    grants = [grant for grant in list_grants(document) if grant[0] == peer]
    return [*grants, *(each for each in entries if get_peer(each[1]) == peer)]


def changes_pinned_link(checker, saved, epoch, offline):
    """Return whether `saved` moves a cell of a pinned link, or does more to that link than remove entries."""
    operator = saved["operator"]
    in_force, values = checker.get_document(operator, epoch), get_state(checker.table[epoch][operator])[1]
    return any(
        any(each not in list_entries(in_force, peer) for each in list_entries(saved, peer))
        or any(
            values.get(name) not in saved["cells"][name]["channels"]
            for name in list_shared_cells(saved, peer)
        )
        for peer in checker.list_pinning_peers(operator, epoch, offline)
    )


def check_outages(checker):
    """A change is undecided only if it needs an offline member or a pinned cell to move."""
    for outage in checker.history.get("outages", ()):
        epoch, offline = outage["epoch"], outage["offline"]
        if not checker.is_complete(epoch):
            continue
        checker.counts["outages"] += 1
        for operator, status in outage["statuses"].items():
            replacements = {
                operator: checker.find_document(operator, status["saved_revision"], outage["time_s"])
            }
            context = f"epoch {epoch}, offline {offline}: {operator} revision {status['saved_revision']}"
            context += f" is {status['state']} by {status['waiting_for']}"
            checker.counts["blocked_changes"] += 1
            if changes_pinned_link(checker, replacements[operator], epoch, offline):
                continue
            if not checker.solve_epoch(epoch, replacements, fixed=offline, has_pins=True):
                checker.report("P8 change that fits is blocked", context)
            elif set(status["waiting_for"]) <= set(offline) and checker.solve_epoch(
                epoch, replacements, is_restricted=False, omitted=offline
            ):
                checker.report("O18 contradictory change is not refuted", context)


def check_checkpoints(checker):
    for checkpoint in checker.history["checkpoints"]:
        answers, status, context = (
            checkpoint["answers"],
            checkpoint["status"],
            f"at {checkpoint['time_s']:.0f} s",
        )
        checker.counts["max_recovery_s"] = max(
            checker.counts["max_recovery_s"], round(checkpoint["recovery_s"])
        )
        for name, counter in COVERAGE_COUNTERS.items():
            count = sum(each["counters"].get(counter, 0) for each in checkpoint["/status"].values())
            checker.counts[name] = max(checker.counts[name], count)
        if not checkpoint["is_converged"]:
            keys = ("state", "saved_revision", "waiting_for", "unverified")
            open_states = {
                operator: [checkpoint["/status"].get(operator, {}).get(key) for key in keys]
                for operator, answer in answers.items()
                if not answer or answer.get("saved_revision") or answer.get("unverified")
            }
            checker.report("P6 no verdict", f"{context}: {open_states}, attempts {status.get('attempts')}")
            continue
        checker.counts["checkpoints"] += 1
        epoch, refuted = (
            status["epoch"],
            {operator for operator, answer in answers.items() if is_refuted(answer)},
        )
        changes = {
            change["operator"]
            for change in status["changes"]
            if not (checker.has_losses and change["state"] == "blocked")
        }
        if refuted != changes or bool(refuted or status.get("conflict_count")) != (
            status["verdict"] == "partial"
        ):
            checker.report(
                "O20 status",
                f"{context}: {status['verdict']}, {status['changes']}; unsatisfiable at {refuted}",
            )
        if refuted and checkpoint["audit"][0]:
            checker.report("P10 audit failed", f"{context}: {checkpoint['audit']}")
        if (
            refuted
            and checker.is_complete(epoch)
            and not checker.solve_epoch(
                epoch, {each: checker.get_document(each, epoch, True) for each in refuted}
            )
        ):
            checker.report("P6 solvable instance stays refuted", f"{context}, epoch {epoch}: {refuted}")
        for operator, answer in answers.items():
            if checkpoint["/band-plan"].get(operator) != status.get("band_plan"):
                checker.report(
                    "O16 outdated band plan",
                    f"{context}: {operator} has {checkpoint['/band-plan'].get(operator)}; "
                    f"expected {status.get('band_plan')}",
                )
            plans = [plan for plan in checker.history["plans"] if plan["completed_s"] < checkpoint["time_s"]]
            document, values = checker.get_document(operator, epoch), get_state(answer)[1]
            outside = {name for name in values if plans and values[name] in plans[-1]["withdrawn"]}
            if document and (member := checkpoint.get("members", {}).get(operator)):
                shared = set().union(*(list_shared_cells(document, each) for each in list_peers(document)))
                is_outside = not outside.isdisjoint(shared)
                if (
                    is_outside != (member["condition"] == "outside_band_plan")
                    or (is_outside and operator not in refuted)
                    or (outside != set(answer.get("outside_band_plan", ())) and operator not in refuted)
                ):
                    checker.report("O16 outside_band_plan", f"{context}: {answer}, {member}, {plans[-1:]}")
                for name in outside if operator not in refuted else ():
                    kept = {each: values[each] for each in outside - {name}}
                    if has_solution_in_plan(document, plans[-1]["withdrawn"], kept):
                        checker.report(
                            "O16 cell can leave a withdrawn channel", f"{name} {context}: {answer}"
                        )
                if "assignment" in answer and member["unbound_count"] != len(answer.get("unbound", ())):
                    checker.report("O20 unbound_count", f"{context}: {answer}, {member}")
            if answer.get("held") and operator not in refuted:
                checker.report("P6 held without a refutation", f"{context}: {answer}")
            explanation = checkpoint["/explanation"].get(operator, {})
            if operator in refuted and not any(
                map(explanation.get, ("cells", "rules", "constraints", "neighbour_constraints"))
            ):
                checker.report("P10 empty explanation", f"{context}: {operator} has {explanation}")
            for peer in answer.get("unverified", ()):
                if (
                    get_state(answer)[0]
                    and get_state(answers.get(peer))[0]
                    and not refuted & {operator, peer}
                ):
                    checker.report("P6 link stays unverified", f"{context}: {answer}")
            if not get_state(answer)[0] or not checker.is_complete(epoch):
                continue
            ignored = {
                *answer.get("unverified", ()),
                *(peer for peer, each in answers.items() if operator in each.get("unverified", ())),
            }
            listed = {
                (item["operator"], item["name"]): normalize_entry(item["constraint"])
                for item in checkpoint["/neighbour-constraints"][operator]
                if item["operator"] not in ignored
            }
            expected = {
                (peer, name): entry
                for peer in answers.keys() - ignored
                if (document := checker.get_document(peer, epoch))
                for name, entry in document["constraints"].items()
                if get_peer(entry) == operator
            }
            if listed != expected:
                checker.report(
                    "P11 listing", f"{context}: {operator} differs in {listed.keys() ^ expected.keys()}"
                )
            for item in checkpoint["/neighbour-constraints"][operator]:
                if (item["operator"], item["name"]) in expected:
                    arguments = (
                        checker.get_document(item["operator"], epoch),
                        item["name"],
                        checker.get_document(operator, epoch),
                    )
                    if (item["bound"] and normalize_entry(item["bound"])) not in (
                        find_bound_terms(*arguments),
                        find_bound_terms(*arguments, False),
                    ):
                        checker.report(
                            "V9 wrong terms bind",
                            f"{context}: {operator} lists {item}; expected {find_bound_terms(*arguments)}",
                        )
            retunings = {
                (each["epoch"], each["cell"], each["previous_channel"], each["channel"])
                for each in checkpoint["/retunings"][operator]
            }
            if not checker.has_losses and (
                missing := {move for move in checker.moves[operator] if move[0] <= epoch} - retunings
            ):
                checker.report("C9 retuning not listed", f"{context}: {operator} {missing}")
