"""P13: what the radios were told, against the constraints that bound in the instruction's epoch."""

from collections import defaultdict
from math import inf

from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.consent import find_bound_terms, list_bound_terms
from scripts.promise_check.model.documents import (
    get_peer,
    list_peers,
    list_shared_cells,
    satisfies_relation,
    split_reference,
)
from scripts.promise_check.model.waits import list_stuck_cells


def iterate_bound_pairs(document, other, cell):
    """Yield (name, terms, the other's cell, whether `cell` is first) for the terms that bind on `cell`."""
    for is_own, pair in ((True, (document, other)), (False, (other, document))):
        for name, terms in list_bound_terms(*pair).items():
            cells = (terms["cells"][0], split_reference(terms["cells"][1])[1])[:: 1 if is_own else -1]
            if cells[0] == cell:
                yield name, terms, cells[1], is_own


def find_known_epoch(checker, operator, epoch):
    """Return the last epoch up to `epoch` with a state of `operator`. A frozen member keeps that state."""
    if checker.get_document(operator, epoch):
        return epoch
    if not checker.loss_times[operator] or checker.may_be_removed(operator, epoch):
        return None
    known = next(
        (each for each in checker.list_epochs(0, epoch)[::-1] if checker.get_write(operator, each)), 0
    )
    losses = [each for each in checker.loss_times[operator] if checker.get_max_epoch(each) >= known]
    if not known or not losses:
        return None
    # A later save may have come into force in an epoch that only the lost store had.
    index = checker.get_write(operator, known)["index"]
    has_later_save = any(each["invoked_s"] < losses[0] for each in checker.writes[operator][index + 1 :])
    return None if has_later_save or checker.table[known][operator].get("held") else known


def has_loss(checker, operators, first_s, last_s):
    return any(first_s <= time_s <= last_s for each in operators for time_s in checker.loss_times[each])


def is_use_stated(checker, use):
    """A radio that was on from the start is known only by the `current` of the first revision in force."""
    if use["source"] != "current":
        return True
    document = checker.get_document(use["operator"], checker.first_epochs.get(use["operator"], 0)) or {}
    return document.get("cells", {}).get(use["cell"], {}).get("current") == use["channel"]


def find_removal(checker, use, epoch):
    """Return the last epoch before the cell of `use` was first removed during `use`, up to `epoch`."""
    operator, last = use["operator"], None
    for each in checker.list_epochs(use["epoch"], epoch):
        revision, values = get_state(checker.table[each].get(operator))
        if use["cell"] in values:
            last = each
        elif revision and last:
            return last
    return None


def has_bound(checker, start, peer, pair):
    """Return whether `pair` has been in force since an epoch in which neither end listed the other."""
    operator = start["operator"]
    for epoch in reversed(checker.list_epochs(0, start["epoch"])):
        if not all(documents := [checker.get_document(each, epoch) for each in (operator, peer)]):
            continue
        if pair not in iterate_bound_pairs(*documents, start["cell"]):
            return False
        if not checker.is_listed(operator, peer, epoch) and not checker.is_listed(peer, operator, epoch):
            return True
    return False


def is_dropped(checker, start, other, pair):
    """Return whether `pair` may be deferred, and a save has dropped it, so that it never binds."""
    is_listed = checker.is_listed(start["operator"], other["operator"], start["epoch"])
    saved = list_possible_documents(checker, start) if is_listed else ()
    is_absent = any(pair not in iterate_bound_pairs(each, other, start["cell"]) for each in saved)
    return is_absent and not has_bound(checker, start, other["operator"], pair)


def iterate_protections(checker, start, other):
    """Yield (name, terms, whether `start` is their first cell) for what protects `other`, deferred or not."""
    operator, peer, epoch = start["operator"], other["operator"], start["epoch"]
    if not (peer_epoch := find_known_epoch(checker, peer, epoch)):
        return
    removal_epoch, epochs = find_removal(checker, other, epoch), (epoch, peer_epoch)
    if removal_epoch:
        if has_loss(checker, (operator, peer, None), other["told_s"], start["told_s"]):
            return  # A lost store forgets the removed cells.
        if other["cell"] not in checker.get_document(peer, peer_epoch)["cells"]:
            epochs = (removal_epoch, removal_epoch)
            later = (
                checker.get_document(operator, each) for each in checker.list_epochs(removal_epoch, epoch)
            )
            if not all(each and start["cell"] in list_shared_cells(each, peer) for each in later):
                return
    documents = (checker.get_document(operator, epochs[0]), checker.get_document(peer, epochs[1]))
    for name, terms, cell, is_own in iterate_bound_pairs(*documents, start["cell"]):
        if cell == other["cell"] and not is_dropped(
            checker, start, documents[1], (name, terms, cell, is_own)
        ):
            yield name, terms, is_own


def check_conflicts(checker, start, uses_by_operator):
    """Of two uses that overlap in time, that of the later epoch must have been cleared against the other."""
    document = checker.get_document(start["operator"], start["epoch"])
    for peer in list_peers(document) | checker.neighbours[start["operator"]]:
        for other in uses_by_operator[peer]:
            overlaps = other["told_s"] < start.get("end_s", inf) and start["told_s"] < other.get("end_s", inf)
            if not overlaps or other["epoch"] > start["epoch"] or not is_use_stated(checker, other):
                continue
            for name, terms, is_own in iterate_protections(checker, start, other):
                checker.counts["checked_channel_pairs"] += 1
                if not satisfies_relation(
                    terms, (start["channel"], other["channel"])[:: 1 if is_own else -1]
                ):
                    checker.report("P13 start into a conflict", f"{name} {terms}: {start} beside {other}")


def check_own_rules(checker, start, own_uses):
    """A start keeps each `separation` rule in force with the radios that its run leaves on the air."""
    for name, rule in checker.get_document(start["operator"], start["epoch"])["rules"].items():
        if rule["type"] != "separation" or start["cell"] not in rule["cells"]:
            continue
        cells = set(rule["cells"]).difference(start.get("run_cells", rule["cells"]))
        for other in (each for each in own_uses if each["cell"] in cells):
            is_on_air = other["told_s"] < start["told_s"] < other.get("end_s", inf)
            if is_on_air and other["epoch"] <= start["epoch"] and is_use_stated(checker, other):
                checker.counts["checked_own_pairs"] += 1
                if not satisfies_relation(rule, (start["channel"], other["channel"])):
                    checker.report("P13 start against an own rule", f"{name} {rule}: {start} beside {other}")


def list_possible_documents(checker, start):
    """Return each document that may have been the saved one when `start` was cleared."""
    operator = start["operator"]
    writes = checker.writes[operator][checker.get_write(operator, start["epoch"], is_saved=True)["index"] :]
    writes = [each for each in writes if each["invoked_s"] <= start["told_s"]] or writes[:1]
    saved_count = sum(each["completed_s"] < start.get("requested_s", 0) for each in writes)
    return [each["document"] for each in writes[max(saved_count - 1, 0) :]]


def check_first_start(checker, start):
    operator, epoch = start["operator"], start["epoch"]
    in_force, saved = checker.get_document(operator, epoch), list_possible_documents(checker, start)
    checker.counts["first_starts"] += 1
    declared = [
        *in_force["constraints"].items(),
        *(
            (name, entry)
            for name, entry in saved[0]["constraints"].items()
            if all(each["constraints"].get(name) == entry for each in saved)
        ),
    ]
    for name, entry in declared:
        if entry["cells"][0] != start["cell"]:
            continue
        peer = get_peer(entry)
        other = checker.get_document(peer, epoch)
        is_bound = name in in_force["constraints"] and (
            find_bound_terms(in_force, name, other, False) == entry
            if other
            else name not in checker.table[epoch][operator].get("unbound", ())
        )
        if not is_bound and not has_loss(checker, (operator,), 0, start["told_s"]):
            checker.report("P13 first start without consent", f"{name} {entry}: {start}")


def check_window(checker, start):
    """Every window of the workload is closed during the run."""
    cells = [each["cells"].get(start["cell"], {}) for each in list_possible_documents(checker, start)]
    checker.counts["retunings_on_air"] += 1
    if all("window" in cell for cell in cells):
        checker.report("P13 retuning outside the window", str(start))


def check_starts(checker):
    uses_by_operator = defaultdict(list)
    for use in checker.history["uses"]:
        uses_by_operator[use["operator"]].append(use)
    for start in (use for use in checker.history["uses"] if use["source"] != "current"):
        checker.counts[f"starts_{start['source']}"] += 1
        answer = checker.table[start["epoch"]].get(start["operator"])
        if not checker.get_document(start["operator"], start["epoch"]):
            checker.counts["unchecked_starts"] += 1
            continue
        if get_state(answer)[1].get(start["cell"]) != start["channel"]:
            checker.report("P13 start on another channel than the target", f"{start}; expected {answer}")
        check_conflicts(checker, start, uses_by_operator)
        check_own_rules(checker, start, uses_by_operator[start["operator"]])
        if start["is_first"]:
            check_first_start(checker, start)
        elif start["previous_channel"] is not None:
            check_window(checker, start)


def check_progress(checker, checkpoint):
    """With working radios, each cell reaches its target unless a documented cause keeps it waiting."""
    epoch, answers, cells = checkpoint["status"]["epoch"], checkpoint["answers"], checkpoint["air"]["cells"]
    plans = [plan for plan in checker.history["plans"] if plan["completed_s"] < checkpoint["time_s"]]
    has_radios = not checker.history["arguments"]["no_radios"]

    def is_cause_valid(operator, name, blocker):
        answer, documents = (
            answers[operator],
            [checker.get_document(operator, epoch, each) for each in (0, 1)],
        )
        if None in documents:
            return checker.has_losses
        if blocker is None:
            return any("window" in cell for each in documents for cell in each["cells"].values())
        if blocker["cause"] == "observation":
            return (
                checker.get_write(operator, epoch, True).get("is_observed")
                or "observed" in documents[0]["cells"][name]
            )
        if blocker["cause"] == "band_plan":
            return bool(plans) and cells[operator][name]["target"] in plans[-1]["withdrawn"]
        if blocker["operator"] in answer.get("unverified", ()):
            return True
        if blocker["cause"] == "removal":
            return name not in documents[1]["cells"]
        if blocker["cause"] in ("consent", "no_room", "saved_entry"):
            sections = (
                ("constraints", "rules", "accepted")
                if blocker["cause"] == "saved_entry"
                else ("constraints",)
            )
            return blocker["constraint"] in answer.get("unbound", ()) or any(
                documents[0][each].get(blocker["constraint"]) != documents[1][each].get(blocker["constraint"])
                for each in sections
            )
        return not has_radios or not get_state(answers.get(blocker["operator"]))[0]

    for operator, name in list_stuck_cells(cells, is_cause_valid):
        checker.report("P13 no progress", f"epoch {epoch}: {operator}/{name} is {cells[operator][name]}")
    unstated = {
        (use["operator"], use["cell"])
        for use in checker.history["uses"]
        if use.get("end_s", inf) > checkpoint["time_s"] and not is_use_stated(checker, use)
    }
    for operator, radios in checkpoint["air"]["radios"].items():
        for name, cell in cells.get(operator, {}).items():
            checker.counts[f"final_cells_{cell['state']}"] += 1
            if cell["state"] != "unknown" and cell["target"] != get_state(answers[operator])[1].get(name):
                checker.report("P13 outdated target", f"epoch {epoch}: {operator}/{name} is {cell}")
            # In the mode `manual`, the target is reserved without being listed.
            target = cell["target"] if operator in checkpoint["air"].get("manual", ()) else None
            is_claimed = radios.get(name) in (None, target, *cell["claims"])
            if cell["state"] == "on_air" and radios.get(name) != cell["target"]:
                is_claimed = False
            if (
                has_radios
                and not is_claimed
                and cell["state"] != "unknown"
                and (operator, name) not in unstated
            ):
                message = f"epoch {epoch}: {operator}/{name} is {cell}; the radio is on {radios.get(name)}"
                checker.report("P13 radio differs from its claims", message)
    checker.counts["max_retuning_s"] = max(
        checker.counts["max_retuning_s"], round(checkpoint["air"]["retuning_s"])
    )


def check_air(checker):
    checker.counts.update(f"runs_{outcome}" for outcome in checker.history["run_outcomes"])
    if not checker.history["arguments"]["no_radios"]:
        check_starts(checker)
    for checkpoint in checker.history["checkpoints"]:
        if "air" in checkpoint:
            check_progress(checker, checkpoint)
