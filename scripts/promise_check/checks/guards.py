"""P11: no unconfirmed write changes consent."""

import itertools

from scripts.promise_check.model.consent import list_bound_terms, list_grants
from scripts.promise_check.model.documents import list_peers


def list_unbound_names(checker, old, new, peer, epoch):
    """Return the constraints of `peer` that bind in `epoch` and with `old`, but not with `new`."""
    operator, declarer = old["operator"], checker.get_document(peer, epoch)
    names = (
        list_bound_terms(declarer, old).keys()
        & list_bound_terms(declarer, checker.get_document(operator, epoch)).keys()
    )
    if {operator, peer} <= checker.list_unlinked(epoch):  # The link may be deferred.
        names -= set(checker.table[epoch][peer].get("unbound", ()))
    return names - list_bound_terms(declarer, new, False).keys()


def check_guards(checker, operator):
    """Check that no unconfirmed write has an effect that docs/guide.md guards."""
    withdrawn = set()
    for previous, write in itertools.pairwise(checker.writes[operator]):
        old, new = previous["document"], write["document"]
        if (
            write.get("is_recovery")
            and not write["is_forced"]
            and (epoch := checker.find_last_state(operator, write["invoked_s"]))
        ):
            lost = checker.writes[operator][checker.get_write(operator, epoch)["index"] : write["index"]]
            if repeated := (withdrawn & list_grants(new)).difference(
                *(list_grants(each["document"]) for each in lost)
            ):
                message = f"{repeated} by {operator} revision {write['revision']}: {write['reply']}"
                checker.report("V11 unconfirmed resharing after a loss", message)
        if write.get("is_recovery") or "target" not in write:
            withdrawn = set()
            continue
        dropped = {
            grant
            for grant in list_grants(old) - list_grants(new)
            if grant[1] in new["cells"] and grant[2] not in new["accepted"]
        }
        added = {grant for grant in list_grants(new) - list_grants(old) if grant[2] not in old["accepted"]}
        context = f"{operator} revision {write['revision']} at {write['invoked_s']}: {write['reply']}"
        for name, cell in old["cells"].items():
            is_dropped = "locked" in cell and new["cells"].get(name, cell).get("locked") != cell["locked"]
            if is_dropped and not any(
                f"lock of {name!r}" in each["message"] for each in write["reply"].get("changes", ())
            ):
                checker.report("V11 dropped lock is not named", f"{name} of {context}")
        if not write["is_forced"] and write["path"] == "/document":
            checker.counts["unforced_writes"] += 1
            if repeated := withdrawn & added:
                checker.report("V11 unconfirmed resharing", f"{repeated} by {context}")
            if dropped and write["method"] == "PUT":
                checker.report("V11 unconfirmed replacement drops consent", f"{dropped} by {context}")
            epochs = checker.list_epochs(
                checker.get_min_epoch(write["invoked_s"]), checker.get_max_epoch(write["completed_s"])
            )
            for peer in list_peers(old) if epochs else ():
                unbound = [list_unbound_names(checker, old, new, peer, epoch) for epoch in epochs]
                if names := set.intersection(*unbound):
                    checker.report("V11 unconfirmed write unbinds", f"{names} of {peer} by {context}")
        withdrawn = (withdrawn - list_grants(new)) | dropped


def is_withdrawn(checker, operator, retuning, cause):
    """Return whether `cause` binds in the epoch of `retuning`, and under no document that was saved then."""
    epoch, (peer, name) = retuning["epoch"], cause.partition("/")[::2]
    declarer = checker.get_document(peer, epoch)
    if name not in list_bound_terms(declarer, checker.get_document(operator, epoch)):
        return False
    checker.counts["retunings_by_consent"] += 1
    saved = [each["document"] for each in checker.list_possible(checker.writes[operator], epoch)]
    return bool(saved) and all(
        retuning["cell"] in each["cells"] and name not in list_bound_terms(declarer, each, False)
        for each in saved
    )


def check_withdrawals(checker):
    """From the reply to a withdrawal on, that consent moves no cell."""
    checkpoints = checker.history["checkpoints"]
    for operator, retunings in checkpoints[-1]["/retunings"].items() if checkpoints else ():
        for retuning in retunings:
            causes = retuning["causes"] if retuning["cause"] == "constraint" else ()
            if causes and all(is_withdrawn(checker, operator, retuning, each) for each in causes):
                checker.report("P11 withdrawn consent moves a cell", f"{operator}: {retuning}")
