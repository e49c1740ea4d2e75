"""P12: locks, band plans and the channels of lost members."""

import itertools
from math import inf

from scripts.promise_check.checks.air import iterate_bound_pairs
from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.documents import satisfies_relation


def check_protections(checker):
    for operator, writes in checker.writes.items():
        for index, write in enumerate(writes):
            old_cells = writes[index - 1]["document"]["cells"] if index else {}
            for name, cell in write["document"]["cells"].items():
                if (channel := cell.get("locked")) in (None, old_cells.get(name, {}).get("locked")):
                    continue
                unlocks = (
                    each["invoked_s"]
                    for each in writes[index:]
                    if each["document"]["cells"].get(name, {}).get("locked") != channel
                )
                end_s = min(
                    next(unlocks, inf),
                    *(each for each in [*checker.loss_times[operator], inf] if each > write["invoked_s"]),
                )
                first, last = checker.get_max_epoch(write["completed_s"]), checker.get_min_epoch(end_s)
                checker.counts["locks"] += 1
                for move in checker.moves[operator]:
                    if (
                        first < move[0] <= last
                        and move[1:3] == (name, channel)
                        and checker.get_write(operator, checker.list_epochs(0, move[0])[-2])
                    ):
                        checker.report(
                            "A10 locked cell moved", f"{operator} revision {write['revision']}: {move}"
                        )
    for plan, successor in itertools.pairwise([*checker.history["plans"], {"invoked_s": inf}]):
        first, last = (
            checker.get_max_epoch(plan["completed_s"]),
            checker.get_min_epoch(successor["invoked_s"]),
        )
        checker.counts["band_plans"] += 1
        for operator, moves in checker.moves.items():
            for move in (
                move
                for move in moves + checker.additions[operator]
                if first < move[0] <= last and move[3] in plan["withdrawn"]
            ):
                checker.report("P12 move onto a withdrawn channel", f"{operator}: {move} after {plan}")
    last_told, readmitted = (
        {},
        {loss["operator"] for loss in checker.history["losses"] if loss["kind"] == "readmit"},
    )
    for epoch in checker.epochs if checker.has_losses else ():
        row = checker.table[epoch]
        last_told |= {operator: epoch for operator, answer in row.items() if get_state(answer)[0]}
        for operator, told_epoch in last_told.items():
            is_lost = any(
                checker.get_max_epoch(each) < epoch
                and checker.get_min_epoch(each) <= told_epoch <= checker.get_max_epoch(each)
                for each in checker.loss_times[operator]
            )
            if told_epoch < epoch and is_lost and operator not in readmitted.union(checker.revoked):
                check_lost_member(checker, operator, told_epoch, epoch)


def may_have_voted(checker, operator, told_epoch, epoch, loss_s):
    """Return whether the joint `epoch` may have retuned `operator`.

    The epoch of a change does so only for its own pending save, a band plan, or a neighbour that changes.
    """
    summary = checker.history["epochs"].get(str(epoch), {})
    if summary.get("voter_count", 2) < 2:
        return False
    answer, previous = checker.table[told_epoch][operator], checker.list_epochs(0, epoch)[-2]
    has_pending_save = answer.get("held") or any(
        each["invoked_s"] < loss_s
        for each in checker.writes[operator][checker.get_write(operator, told_epoch)["index"] + 1 :]
    )
    has_plan = any(each["withdrawn"] and each["invoked_s"] < loss_s for each in checker.history["plans"])
    if summary.get("kind") != "change" or has_pending_save or has_plan:
        return True
    answers = (
        [checker.table[each].get(peer) for each in (previous, epoch)]
        for peer in checker.neighbours[operator] & checker.writes.keys()
    )
    return any(not old or not new or get_state(old) != get_state(new) for old, new in answers)


def find_voted_channels(checker, operator, told_epoch):
    """Return the channels that a vote which the lost store never heard of may have committed, or none.

    That needs a joint epoch before the loss. The record then gives the member's shared cells those channels.
    """
    loss_s = min(each for each in checker.loss_times[operator] if checker.get_max_epoch(each) >= told_epoch)
    epochs = checker.list_epochs(told_epoch + 1, checker.get_max_epoch(loss_s))
    if not any(may_have_voted(checker, operator, told_epoch, each, loss_s) for each in epochs):
        return {}
    states = (
        get_state(checker.table[each].get(operator)) for each in checker.list_epochs(told_epoch + 1, inf)
    )
    return next((values for revision, values in states if revision), {})


def check_lost_member(checker, operator, told_epoch, epoch):
    """A neighbour that is `solved` in `epoch` must fit the channels that `operator` lost, or voted for."""
    document, values = (
        checker.get_document(operator, told_epoch),
        get_state(checker.table[told_epoch][operator])[1],
    )
    voted = values | find_voted_channels(checker, operator, told_epoch)
    for peer, answer in checker.table[epoch].items():
        if answer and answer["status"] == "solved" and (other := checker.get_document(peer, epoch)):
            for cell in values:
                for name, terms, other_cell, is_own in iterate_bound_pairs(document, other, cell):
                    checker.counts["lost_member_constraints"] += 1
                    pairs = ((each, answer["assignment"][other_cell]) for each in (values[cell], voted[cell]))
                    if not any(satisfies_relation(terms, pair[:: 1 if is_own else -1]) for pair in pairs):
                        checker.report(
                            "P12 lost member unprotected",
                            f"{name}: {operator} had {values} in epoch {told_epoch}; epoch {epoch}: {answer}",
                        )
