"""P2: reads of the latest epoch are linearizable, and an epoch's answers agree and never change."""

from collections.abc import Iterator
from itertools import pairwise

from chanmesh.checkers.held import are_acceptances, list_changed_entries
from chanmesh.checkers.problem import build_problem
from chanmesh.model.result import Result
from chanmesh.testing.simulator.checkers.refutation import has_contradiction_in_force
from chanmesh.testing.simulator.history import Epoch, History, SavedRevision


def check_linearizability(history: History) -> Iterator[str]:
    yield from _check_epoch_order(history)
    yield from _check_answers(history)
    yield from _check_reads(history)
    yield from _check_uncovered_reads(history)
    yield from _check_reported_revisions(history)
    for time, read in history.refusals:
        if not history.was_disk_lost(read.result.operator, read.ended_at, time):
            yield f"{read.result} was reported at {read.ended_at} s, and was unknown at {time} s"


def _check_reported_revisions(history: History) -> Iterator[str]:
    """Only an operator's disk and the registry hold its revision in force."""
    last: dict[str, tuple[float, int]] = {}
    epochs = {epoch.number: epoch for epoch in history.epochs}
    for read in history.reads:
        operator, result = read.result.operator, read.result
        if result.channels is None:
            continue
        number = result.in_force.revision if result.in_force else result.revision
        if (
            result.held and not result.in_force
        ):  # The revision may be in force only in an earlier one's entries.
            number = (epochs[result.epoch].in_force if result.epoch in epochs else {}).get(
                operator, (number,)
            )[0]
        time, earlier = last.get(operator, (0.0, 0))
        has_lost_both = history.was_disk_lost(operator, time, read.ended_at) and (
            _has_registry_forgotten(history, operator, earlier, time, read.ended_at)
            or history.was_revoked(operator, time, read.ended_at)
        )
        if number < earlier and not has_lost_both:
            yield f"a read returned {result} after revision {earlier} was in force"
        last[operator] = (read.ended_at, number)


def _has_registry_forgotten(history: History, operator: str, number: int, since: float, until: float) -> bool:
    """A loss before the read at `since` counts only if the registry has not had revision `number` again."""
    known_at = max(
        (
            each.time
            for each in history.epochs
            if each.time <= since and each.in_force.get(operator, (0,))[0] >= number
        ),
        default=0.0,
    )
    return history.was_registry_lost(known_at, until)


def _check_epoch_order(history: History) -> Iterator[str]:
    for earlier, later in pairwise(history.epochs):
        if later.number <= earlier.number:
            yield f"epoch {later.number} was decided after epoch {earlier.number}"
        if later.history_id != earlier.history_id:
            continue
        for operator, old in earlier.in_force.items():
            state = next(history.iterate_states(operator, earlier), None)
            if (
                state is not None and state.epoch.history_id == later.history_id
            ):  # Its record is not outdated.
                yield from _check_successor(history, operator, old, earlier, later)


def _check_successor(
    history: History, operator: str, old: SavedRevision, earlier: Epoch, later: Epoch
) -> Iterator[str]:
    new = later.in_force.get(operator, old)
    if _is_suspension(history, operator, earlier, later):
        return
    saves = history.saves[operator][old.save_index + 1 : new.save_index + 1]
    if not any(save.request and save.request.defers_offline for save in saves):
        for peer in sorted(earlier.in_force.keys() & later.in_force.keys() & set(new.deferred)):
            state = next(history.iterate_states(peer, earlier), None)
            relations = build_problem([old.document, state.revision.document]).relations if state else ()
            if any(relation.entry.startswith("constraints.") for relation in relations):
                yield f"epoch {later.number} defers the bound constraints between {operator} and {peer}"
    is_extended = set(new.deferred) <= set(old.deferred) or (old.variant and new.variant > old.variant)
    # Only a deferred link can come into force without an entry that the revision had.
    is_released = new.held.keys() <= old.held.keys() or old.deferred
    is_same = new.save_index == old.save_index and is_extended and is_released
    if new.number <= old.number and not is_same:
        yield f"epoch {later.number} replaces revision {old.number} of {operator} by {new.number}"


def _repeats_last_verdict(history: History, answer: Result) -> bool:
    numbers = [
        number for name, number in history.results if name == answer.operator and number < answer.epoch
    ]
    return any(
        (each.revision, each.assignment is None) == (answer.revision, answer.assignment is None)
        or (each.in_force and each.in_force.revision == answer.revision and answer.assignment is not None)
        for each in history.results.get((answer.operator, max(numbers, default=0)), ())
    )


def _is_suspension(history: History, operator: str, earlier: Epoch, later: Epoch) -> bool:
    """Return whether `later` only defers unverified links of a revision that contradicted those in force."""
    old, new = earlier.in_force[operator], later.in_force.get(operator)
    if new is None or new.save_index != old.save_index or not set(new.deferred) > set(old.deferred):
        return False
    epochs = [
        each
        for each in history.epochs
        if each.history_id == later.history_id and each.number < later.number and operator in each.in_force
    ]
    results = [result for each in epochs for result in history.results.get((operator, each.number), ())]
    # A lock holds from its save on, which needs no epoch.
    return any(set(new.deferred) <= set(result.unverified) for result in results[-1:]) and any(
        has_contradiction_in_force(history, each, operator)
        for each in reversed([*epochs, earlier._replace(time=later.time)])
        if (each.in_force[operator].save_index, each.in_force[operator].deferred)
        == (old.save_index, old.deferred)
    )


def _has_verdict_status(epoch: Epoch, answer: Result) -> bool:
    """The owner of a refuted revision reads `unsatisfiable`, or `incomplete` if it holds only acceptances."""
    if (refuted := epoch.refuted.get(answer.operator)) is None:
        return answer.status != "unsatisfiable"
    if answer.status != "incomplete" or answer.operator not in epoch.in_force:
        return answer.status == "unsatisfiable"
    in_force = epoch.in_force[answer.operator].document
    return are_acceptances(list_changed_entries(in_force, refuted.document), refuted.document)


def _check_answers(history: History) -> Iterator[str]:
    epochs = {epoch.number: epoch for epoch in history.epochs}
    for (operator, number), answers in history.results.items():
        epoch, answer = epochs.get(number), answers[0]
        if len(answers) > 1:
            yield f"epoch {number} changed from {answer} to {answers[1]}"
        elif epoch is None or operator not in (covered := epoch.in_force | epoch.refuted):
            yield f"no decided epoch covers {answer}"
        elif history.is_refutation_copied(epoch, operator) and _repeats_last_verdict(history, answer):
            continue  # No epoch has judged the member since, so it answers from its own store.
        elif answer.revision != covered[operator].number:
            yield f"{answer} is of an epoch that covers revision {covered[operator].number}"
        elif answer.refuted_count != len(epoch.refuted) or not _has_verdict_status(epoch, answer):
            yield f"{answer} contradicts the verdict of its epoch"
        elif answer.in_force and answer.in_force.revision != epoch.in_force.get(operator, (0,))[0]:
            yield f"{answer} names a revision that is not in force"


def _check_uncovered_reads(history: History) -> Iterator[str]:
    """Check the answers that `History.results` lacks: pending ones, and verdicts without a stored result."""
    epochs = {epoch.number: epoch for epoch in history.epochs}
    for result in (read.result for read in history.reads):
        operator, epoch = result.operator, epochs.get(result.epoch)
        refuted = epoch.refuted.get(operator) if epoch else None
        if result.status == "unsatisfiable" and (refuted is None or refuted.number != result.revision):
            yield f"{result} is of an epoch that does not refute its revision"
        if result.in_force is None or epoch is None or operator not in epoch.in_force:
            continue
        if result.in_force.revision != epoch.in_force[operator].number or any(
            answer.channels != result.channels for answer in history.results.get((operator, epoch.number), ())
        ):
            yield f"{result} does not give what is in force in its epoch"


def _check_reads(history: History) -> Iterator[str]:
    for read in history.reads:
        result = read.result
        earlier = [epoch.number for epoch in history.epochs if epoch.time < read.started_at]
        earlier += [other.result.epoch for other in history.reads if other.ended_at < read.started_at]
        if result.epoch < max(earlier, default=0):
            yield f"a read from {read.started_at} s returned {result} after epoch {max(earlier)}"
