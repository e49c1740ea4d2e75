"""P4: the replies to writes, and the documents that are read back."""

import itertools
from math import inf

from scripts.promise_check.checks.guards import check_guards
from scripts.promise_check.checks.withdrawals import is_refused_by_announcement
from scripts.promise_check.model.documents import (
    SECTIONS,
    apply_merge_patch,
    apply_write,
    is_valid_document,
    list_peers,
    normalize_document,
    remove_peers,
)


def matches_in_force(checker, document, expected):
    """Return whether `document` is `expected`, or a variant of it that was in force."""
    if expected is None:
        return False
    operator = expected["operator"]
    variants = {
        id(variant := checker.get_document(operator, epoch)): variant
        for epoch in checker.epochs
        if (write := checker.get_write(operator, epoch))
        and (expected is write["document"] or expected is checker.get_marked_document(write))
    }
    return any(matches_variant(checker, document, each) for each in variants.values() or [expected])


def matches_variant(checker, document, expected):
    """The document in force lacks the entries for deferred neighbours if those are refuted."""
    operator, peers = expected["operator"], list_peers(expected) - list_peers(document)
    return normalize_document(document) == remove_peers(expected, peers) and (
        not peers
        or any(
            peers <= set(checker.table[epoch][operator].get("unverified", ()))
            for epoch in checker.epochs
            if checker.get_document(operator, epoch) is expected
        )
    )


def is_refusal_justified(checker, write, has_own_revisions):
    operator, status, error = write["operator"], write["status"], write["reply"].get("error", "")
    writes, is_lost = checker.writes[operator], checker.get_generation(operator, write["completed_s"]) > 0
    bases = [
        each
        for each, successor in itertools.pairwise([*writes, {"completed_s": inf}])
        if each["invoked_s"] <= write["completed_s"] and successor["completed_s"] >= write["invoked_s"]
    ]
    if status == 412:
        if write["path"] == "/revert" and write.get("is_concurrent"):
            return True
        return write["if_match"] is not None and (
            has_own_revisions or any(each["revision"] != write["if_match"] for each in bases)
        )
    if write["reply"].get("code") == "consent_change":
        patch = write["body"] if write["method"] == "PATCH" else None
        is_private = (
            patch
            and patch.keys() <= {"cells", "rules"}
            and all(cell and "shared_with" not in cell for cell in patch.get("cells", {}).values())
        )
        return not (write["is_forced"] or is_private or write["path"] == "/consent")
    if status == 409 and "announced band plan" in error:
        saved = [each["document"] for each in bases] or [normalize_document({"operator": operator})]
        documents = (
            [each["document"] for each in writes]
            if write["path"] == "/revert"
            else [apply_write(each, write["method"], write["path"], write["body"]) for each in saved]
        )
        return is_refused_by_announcement(checker, write, documents)
    if status == 409:
        return "no revision is in force" in error or (
            checker.may_be_frozen(operator, write["invoked_s"], write["completed_s"])
            and (
                "is frozen" in error
                or ("acceptances are not known" in error and "accepted" not in write["body"])
                or (write["path"] == "/revert" and "in force is lost" in error)
            )
        )
    if status != 400 or write["path"] == "/revert":
        return False
    if "band plan" in error:
        return any(
            plan["withdrawn"] and plan["invoked_s"] < write["completed_s"]
            for plan in checker.history["plans"]
        )
    if write["method"] == "PATCH":
        return is_lost or not all(
            is_valid_document(apply_merge_patch(each["document"], write["body"])) for each in bases
        )
    return write["path"] == "/consent" and ("binds because" in error or "unknown cell" in error)


def list_writes_in_force(checker, write):
    """Return the write in force in each epoch that may have been the latest during `write`."""
    first, last = checker.get_min_epoch(write["invoked_s"]), checker.get_max_epoch(write["completed_s"])
    return [checker.get_write(write["operator"], epoch) for epoch in checker.list_epochs(first, last)]


def is_revert_outdated(checker, previous, write):
    """Return whether `write` undoes `previous`, which a read had shown as saved and in force."""
    return not matches_in_force(checker, write["document"], previous["document"]) and any(
        read["operator"] == write["operator"]
        and read["query"].keys() <= {"timeout"}
        and "assignment" in read["answer"]
        and read["answer"]["revision"] == previous["revision"]
        and previous["invoked_s"] < read["completed_s"] < write["completed_s"]
        for read in checker.latest_reads
    )


def may_have_own_revisions(checker, write):
    """Return whether a withdrawal, a mode, or a loss of its store or the registry preceded the reply."""
    time_s = write["completed_s"]
    if checker.history["arguments"]["observation"]:
        return True
    return any(plan["withdrawn"] and plan["invoked_s"] < time_s for plan in checker.history["plans"]) or any(
        checker.get_generation(owner, time_s) for owner in (write["operator"], None)
    )


def check_replacement(checker, write, earlier_writes, context):
    """The saved document is the file. Without `accepted`, it may take earlier acceptances."""
    saved, stated = normalize_document(write["document"]), normalize_document(write["body"])
    sections = ("cells", *SECTIONS) if "accepted" in write["body"] else ("cells", "rules", "constraints")
    has_new_consent = any(
        all(each["document"]["accepted"].get(key) != entry for each in earlier_writes)
        for key, entry in saved["accepted"].items()
        if key not in stated["accepted"]
    )
    if has_new_consent or any(saved[section] != stated[section] for section in sections):
        checker.report("V12 replacement differs from its file", context)


def check_writes(checker):
    for write in checker.history["writes"]:
        has_own_revisions = may_have_own_revisions(checker, write)
        checker.counts[f"writes_{write['status']}"] += 1
        checker.counts["concurrent_writes"] += write.get("is_concurrent", False)
        message = f"{write['operator']} {write['method']} {write['path']} at {write['invoked_s']}: "
        message += f"{write['statuses'][-3:]} {write['reply']}"
        if write["status"] != write.get("expected_status", 200) and not is_refusal_justified(
            checker, write, has_own_revisions
        ):
            checker.report("A5 unexpected status", message)
        if write["status"] == 200 and write["if_match"] not in (None, write["revision"] - 1):
            checker.report("A3 If-Match ignored", message)
    for operator, writes in list(checker.writes.items()):
        check_guards(checker, operator)
        last_invoked_s = 0
        for previous, write in itertools.pairwise([{"revision": 0}, *writes]):
            step, context = (
                write["revision"] - previous["revision"],
                f"{operator} revision {write['revision']}",
            )
            is_first = write.get("is_recovery") or write["method"] == "RESTORE"
            if not is_first and (step < 1 or (step > 1 and not may_have_own_revisions(checker, write))):
                checker.report("A1 revision number", f"{context} follows {previous['revision']}")
            if write["completed_s"] < (last_invoked_s := max(last_invoked_s, write["invoked_s"])):
                checker.report(
                    "A1 writes are reordered",
                    f"{context} was acknowledged before an earlier revision was sent",
                )
            if write["method"] == "AGENT" and (
                normalize_document(write["document"]) != normalize_document(previous["document"])
            ):
                checker.report("V12 agent changes the document", context)
            if write.get("is_recovery"):
                check_replacement(checker, write, writes[: write["index"]], context)
            if write["path"] == "/revert":
                in_force = list_writes_in_force(checker, write)
                documents = [
                    each and each["document"]
                    for each in in_force
                    if not each or each["index"] < write["index"]
                ]
                is_unknown = None in documents and (checker.has_losses or operator in checker.revoked)
                if not is_unknown and not any(
                    matches_in_force(checker, write["document"], each) for each in documents
                ):
                    checker.report(
                        "A4 revert",
                        f"{context} was not in force at {write['invoked_s']}",
                    )
                elif is_revert_outdated(checker, previous, write):
                    checker.report("A4 revert races with a commit", context)
    for read in checker.history["document_reads"]:
        operator, revision = read["operator"], read["revision"]
        generation = checker.get_generation(operator, read["completed_s"])
        earlier = [
            each["revision"]
            for each in checker.writes[operator]
            if each["completed_s"] < read["invoked_s"]
            and checker.get_generation(operator, each["invoked_s"]) == generation
        ]
        checker.counts["document_reads"] += 1
        if generation and not earlier:
            continue
        expected = checker.find_document(operator, revision, read["completed_s"]) or {"operator": operator}
        if read["document"] != normalize_document(expected) and not (
            revision and read["is_in_force"] and matches_in_force(checker, read["document"], expected)
        ):
            checker.report(
                "A3 wrong document",
                f"{operator} revision {revision} at {read['invoked_s']}, is_in_force={read['is_in_force']}",
            )
        if not read["is_in_force"] and revision < max(earlier, default=0):
            checker.report(
                "P4 lost write",
                f"{operator} has revision {revision} at {read['invoked_s']}; expected {max(earlier)}",
            )
