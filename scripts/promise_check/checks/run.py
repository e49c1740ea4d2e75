"""Runs all checks on a history."""

import json

from scripts.promise_check.checks.air import check_air
from scripts.promise_check.checks.checker import HistoryChecker
from scripts.promise_check.checks.checkpoints import check_checkpoints, check_outages
from scripts.promise_check.checks.earlier_terms import derive_earlier_terms
from scripts.promise_check.checks.epochs import check_epochs
from scripts.promise_check.checks.guards import check_withdrawals
from scripts.promise_check.checks.observation import check_observation
from scripts.promise_check.checks.protections import check_protections
from scripts.promise_check.checks.reads import check_gaps, check_reads
from scripts.promise_check.checks.recovery import check_backups
from scripts.promise_check.checks.watches import check_watches
from scripts.promise_check.checks.what_ifs import check_what_ifs
from scripts.promise_check.checks.withdrawals import check_scheduled_plans
from scripts.promise_check.checks.writes import check_writes


def run_checks(checker):
    for kind, message in checker.history["errors"]:
        checker.report(kind, message)
    checker.counts.update(f"fault_{fault['kind']}" for fault in checker.history["faults"])
    checker.counts.update(f"epochs_{summary['kind']}" for summary in checker.history["epochs"].values())
    checker.build_table()
    checker.counts["terms"] = len(checker.term_starts)
    for operator in list(checker.writes):
        derive_earlier_terms(checker, operator)
    check_epochs(checker)
    check_backups(checker)
    check_watches(checker)
    check_gaps(checker)
    check_writes(checker)
    check_reads(checker)
    check_protections(checker)
    check_what_ifs(checker)
    check_checkpoints(checker)
    check_outages(checker)
    check_air(checker)
    check_withdrawals(checker)
    check_scheduled_plans(checker)
    check_observation(checker)
    return checker


def check_history(history, example_count=2, is_strict=False):
    """Print the counts and the violations. Return the exit status."""
    checker = run_checks(HistoryChecker(history))
    print(json.dumps(dict(sorted(checker.counts.items()))))
    for kind, messages in checker.known_violations.items():
        print(f"KNOWN {kind}: {len(messages)}", messages[0][:300], sep="\n    ")
    for kind, messages in checker.violations.items():
        print(
            f"VIOLATION {kind}: {len(messages)}",
            *(message[:900] for message in messages[:example_count]),
            sep="\n    ",
        )
    if "harness_error" in checker.violations:
        return 2
    return int(bool(checker.violations or (is_strict and checker.known_violations)))
