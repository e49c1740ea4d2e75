"""P2: reads are ordered, and the result of an epoch never changes."""

import bisect
import itertools
from math import inf

from scripts.promise_check.model.answers import get_state

MAX_WRITE_RETRY_S = 7
"""An agent whose disk has room again writes to it within this time."""


def report_missing_epoch(checker, read):
    """It is a known issue if the disk was full from `read` until a registry loss and a restart."""
    stop_times = [
        fault["start_s"]
        for fault in checker.history["faults"]
        if fault["kind"] not in ("pause", "partition", "delay", "full-disk")
        and read["operator"] in fault["operators"]
    ]
    is_known = any(
        fault["kind"] == "full-disk"
        and read["operator"] in fault["operators"]
        and fault["start_s"] <= read["completed_s"]
        and read["invoked_s"] <= lost_s <= fault.get("end_s", inf) + MAX_WRITE_RETRY_S
        and any(
            read["invoked_s"] <= stop_s <= fault.get("end_s", inf) + MAX_WRITE_RETRY_S
            for stop_s in stop_times
        )
        for fault in checker.history["faults"]
        for lost_s in checker.loss_times[None]
    )
    if is_known:
        checker.known_violations["P2 epoch that a full disk reported is 404"].append(str(read))
    else:
        checker.report("P2 reported epoch is 404", str(read))


def has_same_state(pending, result):
    """A result that holds only acceptances has the number of the saved revision, not of the one in force."""
    holds_acceptances = "assignment" in result and result.get("held")
    if holds_acceptances and (pending["revision"], pending.get("held")) == (
        result["revision"],
        result["held"],
    ):
        return get_state(pending)[1] == result["assignment"]
    return get_state(pending) == get_state(result)


def check_reads(checker):
    for read in checker.history["reads"]:
        has_old_token = read["status"] == 401 and checker.get_generation(
            read["operator"], read["completed_s"]
        )
        if (
            read["status"] not in (0, 200, 503)
            and not has_old_token
            and not (read["status"] == 404 and "epoch" in read["query"])
        ):
            checker.report("A5 unexpected status", str(read))
    for read in checker.reads:
        operator, answer, query = read["operator"], read["answer"], read["query"]
        checker.counts["reads"] += 1
        generation = checker.get_generation(operator, read["completed_s"])
        if "epoch" not in query:
            if read["latest"] < (minimum := checker.get_min_epoch(read["invoked_s"])):
                checker.report("A6 stale read", f"{read}; epoch {minimum} was reported before")
            saved = [
                each["revision"]
                for each in checker.writes[operator]
                if each["completed_s"] < read["invoked_s"]
                and (not generation or checker.get_generation(operator, each["invoked_s"]) == generation)
            ]
            if "latest_epoch" not in answer and answer.get("saved_revision", answer["revision"]) < max(
                saved, default=0
            ):
                checker.report("A6 read misses a write", f"{read}; revision {max(saved)} was saved before")
            if (
                operator in checker.revoked
                and read["invoked_s"] > checker.revoked[operator]["completed_s"]
                and get_state(answer)[0]
            ):
                checker.report("O12 revoked member has channels", str(read))
        if operator not in (row := checker.table[answer["epoch"]]):
            continue
        fields = {key: value for key, value in answer.items() if key not in ("epoch", "latest_epoch")}
        if row[operator] is None:
            if (answer["status"] != "pending" or "in_force" in answer) and read["invoked_s"] > max(
                checker.loss_times[operator], default=0
            ):
                report_missing_epoch(checker, read)
        elif (
            not has_same_state(answer, row[operator])
            if answer["status"] == "pending"
            else not checker.is_same_answer(fields, row[operator])
        ):
            checker.report("P2 epoch changed", f"{read}; the later scan returned {row[operator]}")
        if query.get("after") and query["after"] > max(
            map(checker.get_max_epoch, checker.loss_times[operator][:generation]), default=0
        ):
            between = checker.epochs[
                bisect.bisect_left(checker.epochs, query["after"]) : bisect.bisect_left(
                    checker.epochs, answer["epoch"]
                )
            ]
            results = [each for epoch in between if (each := checker.table[epoch].get(operator))]
            checker.counts["feed_reads"] += 1
            if len(list(itertools.groupby(get_state(each)[1] for each in (*results, answer)))) > 2:
                checker.report("A8 feed skips channels", str(read))
            elif (
                row[operator]
                and len(
                    list(itertools.groupby(each | {"refuted_count": 0} for each in (*results, row[operator])))
                )
                > 2
            ):
                checker.report("A8 feed skips a result", str(read))


def is_missed_in_upgrade(checker, operator, epochs):
    """Return whether `epochs` follow the coordinators' upgrade, and precede the agent's next result."""
    if not (times := checker.history.get("upgrade", {}).get("processes")):
        return False
    upgraded_s = min(times.values())
    reads = (each for each in checker.latest_reads if each["operator"] == operator)
    next_epoch = min((each["latest"] for each in reads if each["invoked_s"] > upgraded_s), default=0)
    return checker.get_min_epoch(upgraded_s) < epochs[0] and epochs[-1] < next_epoch


def precedes_answer(checker, operator, gap):
    """Return whether no read got a result in `gap`. An agent gives one once its report is answered."""
    reads = (each for each in checker.latest_reads if each["operator"] == operator)
    return not any(gap[0] <= each["latest"] <= gap[-1] for each in reads)


def include_released_epochs(checker, operator, gap):
    """Extend `gap` to its term's start, if it begins at a revocation that preceded the report's answer.

    The agent then gives results for the epochs before that revocation.
    """
    extended = checker.list_epochs(checker.term_starts[checker.get_term(gap[0]) - 1], gap[-1])
    is_revocation = any(
        checker.get_min_epoch(each["invoked_s"]) < gap[0] <= checker.get_max_epoch(each["completed_s"])
        for each in checker.revoked.values()
    )
    return extended if is_revocation and precedes_answer(checker, operator, extended) else gap


def check_gaps(checker):
    """Without a loss, only the epochs between two cold starts may be 404."""
    for operator, first in checker.first_epochs.items() if not checker.has_losses else ():
        epochs = [epoch for epoch in checker.epochs if epoch >= first and operator in checker.table[epoch]]
        is_missing = {epoch: checker.table[epoch][operator] is None for epoch in epochs}
        runs = [list(group) for _, group in itertools.groupby(epochs, is_missing.get)]
        for gap, following in itertools.zip_longest(runs[1::2], runs[2::2]):
            checker.counts["gaps"] += 1
            answer = checker.table[following[0]][operator] if following else {}
            gap = include_released_epochs(checker, operator, gap)
            starts = [each for each in checker.term_starts if gap[0] <= each <= (following or gap)[0]]
            is_cold = [checker.is_cold_start(each) for each in starts]
            is_whole_term = following and {gap[0], following[0]} <= set(starts)
            may_be_cold = is_cold[:1] == [True] and any(is_cold[1:])
            if operator in checker.revoked or (is_whole_term and may_be_cold):
                continue
            message = f"{operator} epochs {gap[0]} to {gap[-1]}, then {answer}; terms: {checker.term_starts}"
            if is_missed_in_upgrade(checker, operator, gap):
                checker.known_violations["P2 epoch that an outdated agent missed is 404"].append(message)
            elif (
                following
                and is_cold == [True]
                and starts == gap[:1]
                and precedes_answer(checker, operator, gap)
            ):
                checker.known_violations["P2 epochs after a cold start are 404"].append(message)
            else:
                checker.report("A7 epoch is 404", message)
