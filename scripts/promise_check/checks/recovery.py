"""P4 and P12: backups, and the state after a lost store."""

import itertools
from math import inf

from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.consent import list_bound_terms
from scripts.promise_check.model.documents import list_peers, mirror_constraint, normalize_document


def check_recovery(checker, loss):
    """Compare the first state after `loss` with every revision that may have been in force before it."""
    operator, writes = loss["operator"], checker.writes[loss["operator"]]
    backup = loss.get("backup")
    if backup and not backup["is_recovering"] and loss.get("restored_revision", inf) < backup["min_revision"]:
        checker.report("O3 backup lacks a revision", str(loss))
    if {"mirrored_document", "stored_document"} <= loss.keys():
        checker.counts["mirror_recoveries"] += 1
        if normalize_document(loss["stored_document"]) != normalize_document(loss["mirrored_document"]):
            checker.report("P4 mirror lacks an acknowledged save", str(loss))
    generation = checker.get_generation(operator, loss["time_s"]) + 1
    later = [each for each in writes if checker.get_generation(operator, each["invoked_s"]) == generation]
    if not later or not (told_epoch := checker.find_last_state(operator, loss["time_s"])):
        return
    checker.counts["recoveries"] += 1
    told_revision = get_state(checker.table[told_epoch][operator])[0]
    if later[0]["revision"] + (later[0]["method"] == "RESTORE") <= told_revision:
        is_registry_lost = any(
            told_epoch <= checker.get_max_epoch(time_s) and time_s < later[0]["completed_s"]
            for time_s in checker.loss_times[None]
        )
        violations = checker.known_violations if is_registry_lost else checker.violations
        violations["O4 lost revision is unnoticed"].append(f"{loss}: revision {told_revision} was in force")
    epochs = checker.list_epochs(told_epoch, inf)
    epoch = next(
        (
            each
            for each in epochs
            if (checker.get_write(operator, each) or {}).get("index", -1) >= later[0]["index"]
        ),
        None,
    )
    if not epoch or later[0]["method"] == "RESTORE":
        return
    steps = writes[later[0]["index"] : checker.get_write(operator, epoch)["index"] + 1]
    lost = [
        each["document"]
        for each in writes[checker.get_write(operator, told_epoch)["index"] : later[0]["index"]]
    ]
    replacements, regained = [each for each in steps if each.get("is_recovery")], steps[-1]["document"]
    if (
        not lost
        or len(steps) > len(later)
        or any(each["method"] != "AGENT" and not each.get("is_recovery") for each in steps)
    ):
        return  # The operator has changed its document meanwhile, which `check_guards` covers.
    checker.counts["compared_recoveries"] += 1
    is_forced = any(each["is_forced"] for each in replacements)
    keeps_consent = all("accepted" not in each["body"] for each in replacements)
    for peer in list_peers(lost[0]) - set(checker.table[told_epoch][operator].get("unverified", ())):
        others = list(
            {
                id(document): document
                for each in checker.list_epochs(told_epoch, epoch)
                for document in [checker.get_document(peer, each)]
            }.values()
        )
        if None in others or operator in checker.table[told_epoch][peer].get("unverified", ()):
            continue
        context = f"{peer}, after {loss}, in epoch {epoch} with revision {steps[-1]['revision']}"
        pairs = list(itertools.product(lost, others))
        for name, terms in list_bound_terms(others[-1], lost[0]).items():
            entry, key = mirror_constraint(terms, peer), f"{peer}/{name}"
            if entry["cells"][0] not in regained["cells"] or any(
                list_bound_terms(other, own).get(name) != terms for own, other in pairs
            ):
                continue
            checker.counts["recovered_constraints"] += 1
            is_accepted = all(own["accepted"].get(key) == entry for own in lost)
            if (
                keeps_consent
                and is_accepted
                and entry not in (regained["accepted"].get(key), regained["declined"].get(key))
            ):
                checker.report("V12 acceptance is not returned", f"{name} of {context}")
            elif not is_forced and name not in list_bound_terms(others[-1], regained, False):
                checker.report("V11 unconfirmed recovery unbinds", f"{name} of {context}")
        for name in (
            set.intersection(*(set(list_bound_terms(*pair)) for pair in pairs)) if not is_forced else ()
        ):
            if name not in regained["constraints"] and all(
                own["constraints"][name]["cells"][0] in regained["cells"] for own in lost
            ):
                checker.report("V11 unconfirmed recovery unbinds", f"{name} on {context}")


def check_backups(checker):
    for backup in checker.history["backups"]:
        checker.counts["backups"] += 1
        if backup["exit_code"] and not backup["is_recovering"]:
            checker.report("O3 backup failed", str(backup))
    for loss in checker.history["losses"]:
        checker.counts[f"loss_{loss['kind']}"] += 1
        if loss["kind"].endswith("disk"):
            check_recovery(checker, loss)
