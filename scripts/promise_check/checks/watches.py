"""The events that `watch --exec` gives its command."""

from collections import Counter

from scripts.promise_check.model.answers import get_state


def check_enforcement(checker, event, min_epoch):
    """Return the first epoch from `min_epoch` on that can have given `event` its `is_enforced`.

    The status can be later than the event's epoch, which is that of its channels.
    """
    first = max(min_epoch, event.get("status_epoch", event["epoch"]))
    operator, last = event["operator"], checker.get_max_epoch(event["told_s"])
    results = {epoch: checker.table[epoch].get(operator) for epoch in checker.list_epochs(first, last)}
    # A later loss takes the results of the epochs since the last scan.
    may_be_lost = bool(
        checker.loss_times[operator] or checker.loss_times[None] or operator in checker.revoked
    )
    solved = [
        epoch for epoch, each in results.items() if (each["status"] == "solved" if each else may_be_lost)
    ]
    is_unknown = may_be_lost and first <= last and not results
    if event["status"] != "solved" or event["unenforced"] or not (solved or is_unknown):
        checker.report("C6 is_enforced", f"{event}; the results are {list(results.values())[:3]}")
    return min(solved, default=min_epoch)


def check_events(checker, operator, events):
    last_epoch = status_epoch = 0
    run_counts = Counter(event.get("sequence") for event in events)
    told_epochs = Counter()
    """The latest epoch of an event for each cell, and under None of any event with all cells."""
    for event in events:
        checker.counts["watch_events"] += 1
        answer = checker.table[event["epoch"]].get(operator)
        targets = get_state(answer)[1].items()
        started = {cell: new for cell, (_, new) in event["changes"].items() if new is not None}
        # An event also repeats a channel that the operator has confirmed by hand.
        if answer and not started.items() - event["radios"].items() <= targets:
            checker.report("C5 watch gives wrong channels", f"{event}; expected {answer}")
        is_whole = "assignment" in event  # With --per-cell, concurrent commands start in any order.
        for cell, _ in started.items() - event["radios"].items():
            if event["epoch"] < (told_epoch := max(told_epochs[cell], told_epochs[None])):
                checker.report("C5 watch goes back", f"{event} starts {cell} after epoch {told_epoch}")
        told_epochs |= Counter(dict.fromkeys([None] if is_whole else event["changes"], event["epoch"]))
        if event["status"] in ("unconfirmed", "revoked"):
            if event["is_enforced"]:
                checker.report("C6 is_enforced", str(event))
            continue
        if is_whole and event["epoch"] < last_epoch:
            checker.report("C5 watch goes back", f"{event} follows epoch {last_epoch}")
        if is_whole and answer and not event["assignment"].items() <= targets:
            checker.report("P2 watch mixes epochs", f"{event}; expected {answer}")
        if event["is_enforced"]:
            status_epoch = check_enforcement(checker, event, status_epoch if is_whole else 0)
        # After a failure, an event without a start keeps the epoch of the last run that succeeded whole.
        if event.get("is_delivered") and ("sequence" not in event or run_counts[event["sequence"]] == 1):
            last_epoch = event["epoch"]


def check_watches(checker):
    """A command is told only targets, and its last event has the final enforcement."""
    for operator, events in checker.history["watches"].items():
        check_events(checker, operator, events)
        for checkpoint in (each for each in checker.history["checkpoints"] if "air" in each):
            earlier = [each for each in events if each["told_s"] < checkpoint["air"]["time_s"]]
            is_solved = (checkpoint["answers"].get(operator) or {}).get("status") == "solved"
            for event in earlier[-1:]:
                if event["status"] != "unconfirmed" and event["is_enforced"] != is_solved:
                    checker.report("C6 is_enforced", f"the last event is {event}; {is_solved=}")
