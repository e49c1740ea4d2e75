"""P1, P3 and P9: walks the epochs in order, and checks what each has changed."""

from collections import defaultdict
from math import inf

from scripts.promise_check.checks.results import check_exclusions, check_result
from scripts.promise_check.model.answers import get_state, is_refuted
from scripts.promise_check.model.documents import fix_channels

REPORT_TIMEOUT_S = 5.0
"""The time without a fault after which each participant of a proof has reported on a new band plan."""


def list_moves(epoch, previous, answer):
    """Return (epoch, cell, old channel, new channel) for each retuned or added cell."""
    old, new = get_state(previous)[1], get_state(answer)[1]
    return [
        (epoch, cell, old.get(cell), channel) for cell, channel in new.items() if old.get(cell) != channel
    ]


def check_transition(checker, operator, epoch, previous):
    """Record the moves of `operator` from the answer `previous`. Return whether a cell was retuned."""
    answer, summary = checker.table[epoch][operator], checker.history["epochs"].get(str(epoch), {})
    old_revision, revision = get_state(previous)[0], get_state(answer)[0]
    min_revision = min([old_revision, *previous.get("held", {}).values()])
    if revision < min_revision and not checker.may_follow_loss(epoch, [operator]):
        checker.report(
            "P4 revision in force decreased", f"{operator} epoch {epoch}: {old_revision} to {revision}"
        )
    moves = list_moves(epoch, previous, answer)
    checker.additions[operator] += [move for move in moves if move[2] is None]
    checker.moves[operator] += (moves := [move for move in moves if move[2] is not None])
    if summary.get("kind") != "cold":
        checker.counts["own_retunings" if revision != old_revision else "neighbour_retunings"] += len(moves)
    is_nightly = epoch > (checker.history.get("nightly_after") or inf)
    if moves and is_nightly and checker.history["checkpoints"][-1]["is_converged"]:
        checker.report("P9 nightly run retunes", f"{operator}: {moves}")
    return bool(moves)


def check_refuted_count(checker, epoch, answers, refuted, previous):
    """A member whose first revision is refuted has no result from a cold start until its report."""
    counts = {answer.get("refuted_count", 0) for answer in answers}
    unanswered = (each for operator, each in previous.items() if not checker.table[epoch].get(operator))
    is_exact = checker.is_complete(epoch) and not any(map(is_refuted, unanswered))
    # A held acceptance is not `excluded` once its declarer has edited the constraint, but stays refuted.
    holder_count = sum(is_refuted(each) or "held" in each for each in checker.table[epoch].values() if each)
    if counts and (
        len(counts) > 1 or len(refuted) > max(counts) or (is_exact and max(counts) > holder_count)
    ):
        checker.report("A9 refuted_count", f"epoch {epoch}: counts {counts}, unsatisfiable at {refuted}")


def may_await_reports(checker, epoch):
    """Return whether `epoch` may precede the participants' reports on the last plan or announcement."""
    events = [*checker.history["plans"], *checker.history["announcements"]]
    times = [each["completed_s"] for each in events if checker.get_min_epoch(each["invoked_s"]) <= epoch]
    deadline_s = max(times, default=-inf) + REPORT_TIMEOUT_S
    for fault in sorted(checker.history["faults"], key=lambda each: each["start_s"]):
        if fault["start_s"] <= deadline_s:
            deadline_s = max(deadline_s, fault.get("end_s", inf) + REPORT_TIMEOUT_S)
    is_settled = any(each["status"].get("epoch") == epoch for each in checker.history["checkpoints"])
    return not is_settled and epoch <= checker.get_max_epoch(deadline_s)


def find_refutation_core(checker, operator, epoch, previous):
    """Return the operators of a contradiction with the saved revision of `operator`, or report none."""
    answer = checker.table[epoch][operator]
    checker.counts["refutation_checks"] += 1
    write = checker.get_write(operator, epoch, True)  # A replacement can reuse the number of a lost revision.
    key = (operator, write and write["index"], answer["revision"])
    if core := checker.solve_epoch(epoch, saved := {operator: checker.get_document(operator, epoch, True)}):
        checker.confirmed_refutations[key] = epoch
        return core | {operator}
    is_new = (previous.get("status"), previous.get("revision")) != ("unsatisfiable", answer["revision"])
    # The leader ends a refutation under a replaced band plan once its participants have reported again.
    plan_epoch = None if is_new else checker.confirmed_refutations.get(key)
    if (
        plan_epoch
        and may_await_reports(checker, epoch)
        and checker.solve_epoch(epoch, saved, plan_epoch=plan_epoch)
    ):
        checker.counts["refutations_under_a_replaced_plan"] += 1
        return None
    kind = "P3 false refutation" if is_new else "P3 refutation outlives its proof"
    return checker.report(kind, f"epoch {epoch}: {answer}")


def check_epochs(checker):
    checker.moves, checker.additions = defaultdict(list), defaultdict(list)
    checker.confirmed_refutations = {}
    """For each operator, write and revision, the last epoch in which the oracle confirmed its refutation."""
    previous, last_row, cores, was_complete, read_answers = {}, {}, {}, False, defaultdict(list)
    is_sparse = checker.history["has_sparse_scans"]
    for read in checker.reads if is_sparse else ():
        read_answers[read["answer"]["epoch"]] += [read["answer"]] * (read["answer"]["status"] != "pending")
    for epoch in checker.epochs:
        row, summary = checker.table[epoch], checker.history["epochs"].get(str(epoch), {})
        current = {operator: answer for operator, answer in row.items() if answer}
        touched = {
            operator
            for operator, answer in current.items()
            if answer is not last_row.get(operator)
            and answer | {"refuted_count": 0} != (last_row.get(operator) or {}) | {"refuted_count": 0}
        }
        refuted = [operator for operator, answer in current.items() if is_refuted(answer)]
        is_complete = checker.is_complete(epoch)
        checker.counts["epochs"] += 1
        checker.counts["complete_epochs"] += is_complete
        answers = read_answers[epoch] if is_sparse else current.values()
        check_refuted_count(checker, epoch, [*answers, *filter(None, [summary])], refuted, previous)
        for operator in touched.union(*(checker.neighbours[each] for each in touched)) & current.keys():
            check_result(checker, operator, epoch)
            check_exclusions(checker, operator, epoch, refuted)
        has_moves = [check_transition(checker, each, epoch, previous.get(each, {})) for each in touched]
        cores = {name: core for name, core in cores.items() if name in refuted and core.isdisjoint(touched)}
        for operator in (each for each in refuted if each not in cores and checker.is_complete(epoch, each)):
            if core := find_refutation_core(checker, operator, epoch, previous.get(operator, {})):
                cores[operator] = core
        if (
            any(has_moves)
            and is_complete
            and was_complete
            and summary.get("kind") == "change"
            and not is_sparse
        ):
            check_retuning(checker, epoch, previous)
        previous |= current
        last_row, was_complete = row, is_complete


def check_retuning(checker, epoch, previous):
    """Count the epochs that needed no retuning. Concurrent changes can cause them."""
    documents = {}
    for operator, answer in checker.table[epoch].items():
        if document := checker.get_document(operator, epoch):
            values = get_state(answer)[1] | get_state(previous.get(operator))[1]
            documents[operator] = fix_channels(document, values)
    if not checker.solve_epoch(epoch, documents):
        checker.counts["avoidable_retuning_epochs"] += 1
