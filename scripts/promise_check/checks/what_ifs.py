"""The answers of what-ifs."""

import copy

from scripts.promise_check.model.answers import get_state
from scripts.promise_check.model.documents import fix_channels
from scripts.promise_check.model.observation import mark_observed


def check_what_ifs(checker):
    for what_if in checker.history["what_ifs"]:
        status, epochs = what_if["answer"]["status"], checker.list_epochs(*what_if["epochs"])
        checker.counts[f"what_if_{status}"] += 1
        if status in ("undecided", "fits_alone") or not epochs or not all(map(checker.is_complete, epochs)):
            continue
        if not any(is_what_if_correct(checker, what_if, epoch) for epoch in epochs):
            checker.report("A16 wrong what-if", str(what_if | {"document": None}))


def is_what_if_correct(checker, what_if, epoch):
    operator, answer, document = what_if["operator"], what_if["answer"], what_if["document"]
    if what_if.get("is_observed"):
        document = mark_observed(document, what_if.get("regained"))
    if held := answer.get("held"):  # The answer has these entries as they are in force.
        document, in_force = copy.deepcopy(document), checker.get_document(operator, epoch) or {}
        for section, name in (path.split(".", 1) for path in held):
            document[section].pop(name, None)
            if name in in_force.get(section, ()):
                document[section][name] = in_force[section][name]
    if answer["status"] == "unsatisfiable":
        return checker.solve_epoch(epoch, {operator: document})
    documents = {operator: fix_channels(document, answer["assignment"])}
    for peer, each in checker.table[epoch].items() if answer["status"] == "fits" else ():
        if get_state(each)[0] and peer != operator:
            documents[peer] = fix_channels(checker.get_document(peer, epoch), get_state(each)[1])
    # Before its first epoch, an agent knows no constraint of a neighbour.
    omitted = checker.list_unlinked(epoch) if checker.get_document(operator, epoch) else set(checker.writes)
    return not checker.solve_epoch(epoch, documents, is_restricted=False, omitted=omitted - {operator})
