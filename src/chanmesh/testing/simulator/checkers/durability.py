"""P4: an acknowledged change survives crashes, lost unsynced writes and failed writes."""

from collections.abc import Iterator

from chanmesh.checkers.problem import remove_history
from chanmesh.testing.simulator.history import History


def check_durability(history: History) -> Iterator[str]:
    if history.unexplained_recovery_count:
        # Recovery restores a valid solution, so it would hide a vote that was sent before it was durable.
        yield f"{history.unexplained_recovery_count} stores were found to be behind without a lost disk"
    for operator in history.loss_reporters:
        if operator not in history.lost_disks:
            yield f"{operator} reported a lost revision, although its disk was never replaced"
    for operator, written in history.saves.items():
        for _, revision in written:
            if remove_history(revision.document) not in history.submitted[operator]:
                yield f"{operator} never submitted the document of its revision {revision.number}"
    for restart in history.restarts:
        saves = [restart.acknowledged, *restart.later]
        # An agent saves a replacement again, under a higher number, if its lost disk had used that number.
        # It also saves its document again to leave a withdrawn channel.
        is_renumbered = (restart.operator in history.lost_disks or len(history.band_plans) > 1) and any(
            save.document == restart.found.document and save.number < restart.found.number for save in saves
        )
        if restart.found not in saves and not is_renumbered:
            yield (
                f"{restart.operator} restarted at {restart.time} s with revision {restart.found.number}, "
                f"which is neither the acknowledged revision {restart.acknowledged.number} nor a later save"
            )
