"""Derives the earlier terms of constraints, which no document has."""

from math import inf

from scripts.promise_check.model.consent import list_bound_terms
from scripts.promise_check.model.documents import get_peer


def derive_earlier_terms(checker, operator):
    """Add to each document the earlier terms of its constraints that must bind, and those that may."""
    writes, commit_epochs, declared, removal_epochs = checker.writes[operator], {}, {}, {}
    for index, write in enumerate(writes):
        write["index"] = index
    for epoch in checker.epochs:
        if write := checker.get_write(operator, epoch):
            commit_epochs.setdefault(write["index"], epoch)

    def list_certain(document, name, peer):
        entry = document["constraints"].get(name)
        return [*document["certain_terms"][name], entry] if entry and get_peer(entry) == peer else []

    committed = None
    for index, write in enumerate(writes):
        document, min_epoch = write["document"], checker.get_min_epoch(write["invoked_s"])
        document["certain_terms"], document["possible_terms"] = {}, {}
        for name, entry in document["constraints"].items():
            peer = get_peer(entry)
            certain = list_certain(writes[index - 1]["document"], name, peer) if index else []
            if write.get("is_recovery") or write["method"] == "RESTORE":
                certain = []
                if epoch := checker.find_last_state(operator, write["invoked_s"]):
                    told = checker.get_write(operator, epoch)
                    terms = list_bound_terms(told["document"], checker.get_document(peer, epoch), False).get(
                        name
                    )
                    if terms and all(
                        terms in list_certain(each["document"], name, peer)
                        for each in writes[told["index"] : index]
                    ):
                        certain = [terms]
            elif (
                committed
                and commit_epochs[committed["index"]] <= min_epoch
                and committed["document"]["constraints"].get(name) == entry
                and checker.get_generation(operator, committed["invoked_s"])
                == checker.get_generation(operator, write["invoked_s"])
            ):
                certain += committed["document"]["certain_terms"][name]  # It may undo a removal.
            if removal_epochs.pop(name, inf) <= min_epoch:
                del declared[name]
            if entry not in (possible := declared.setdefault(name, [])):
                declared[name] = [*possible, entry]
            document["certain_terms"][name] = [
                each for position, each in enumerate(certain) if each not in certain[:position]
            ]
            document["possible_terms"][name] = declared[name]
        if index in commit_epochs:
            committed = write
            for name in declared.keys() - document["constraints"].keys():
                removal_epochs.setdefault(name, commit_epochs[index])
