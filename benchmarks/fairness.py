"""The situations of `benchmarks.isolation` that time a change which the additions could starve."""

import asyncio
from random import Random

from benchmarks import disturbances
from benchmarks.session import Session
from chanmesh.errors import ChanmeshError
from chanmesh.testing.launcher.driver import ChangeOutcome
from chanmesh.testing.launcher.report import Report, summarize_distribution
from chanmesh.testing.workloads.files import Change

CHAIN_OPERATORS_PER_SECOND = 4
"""About how fast a change propagates along a long chain under the reference WAN."""
LONG_STREAM_FACTOR = 1.5
HUB_SAVE_RATE = 2
HUB_CHAIN_LENGTH = 8


async def _apply_beside(
    session: Session, triggers: list[Change], rate: float, duration_s: float
) -> tuple[list[ChangeOutcome], Report]:
    """Apply `triggers` during additions by other operators. Return their outcomes and a report."""
    additions = session.generate_additions({each.operator for each in triggers}, {}, rate, duration_s)
    outcomes, others = await asyncio.gather(session.apply_changes(triggers), session.apply_changes(additions))
    if wrong := [each.result for each in outcomes + others if each.result.status != "solved"]:
        raise ChanmeshError(f"{len(wrong)} answers are not solutions: {wrong[0]}")
    report = await session.verify_outcomes(outcomes + others)
    await session.verify_solution()
    latency_s = summarize_distribution(outcome.latency_s for outcome in others)
    return outcomes, {"change_count": len(others), "latency_s": latency_s, **report}


async def measure_long_change(session: Session, rate: float, duration_s: float) -> Report:
    """Time a change that retunes a chain of operators for about `duration_s`: alone, and beside additions.

    The chain includes the ten operators that make the most additions.
    """
    operators, random = [each.operator for each in session.workload.rank_operators()], Random(session.seed)
    count = min(round(CHAIN_OPERATORS_PER_SECOND * duration_s), len(operators) - 10)
    owner, *members = random.sample(operators[10:], count) + operators[:10]
    random.shuffle(members)
    chain = disturbances.build_chain([owner, *members], "long")
    await disturbances.prepare_disturbances(session, [chain])
    (alone,) = await session.apply_changes([chain.trigger])
    reversal = disturbances.retract_trigger(chain.trigger)
    stream_s = LONG_STREAM_FACTOR * alone.latency_s
    (beside,), report = await _apply_beside(session, [reversal], rate, stream_s)
    return report | {
        "chain_length": len(members) + 1,
        "alone_s": round(alone.latency_s, 1),
        "beside_s": round(beside.latency_s, 1),
        "stream_s": round(stream_s, 1),
    }


async def measure_busy_hub(session: Session, rate: float, duration_s: float) -> Report:
    """Time the largest hub's saves beside additions. Each retunes a chain, and so outlasts the next save."""
    hub, *others = (each.operator for each in session.workload.rank_operators())
    random = Random(session.seed)
    chains = [
        disturbances.build_chain([hub, *random.sample(others, HUB_CHAIN_LENGTH - 1)], f"busy{index}")
        for index in range(round(HUB_SAVE_RATE * duration_s))
    ]
    await disturbances.prepare_disturbances(session, chains)
    triggers = [Change(index / HUB_SAVE_RATE, hub, chain.trigger.patch) for index, chain in enumerate(chains)]
    outcomes, report = await _apply_beside(session, triggers, rate, duration_s)
    return report | {
        "hub_save_count": len(outcomes),
        "hub_epoch_count": len({outcome.result.revision for outcome in outcomes}),
        "hub_latency_s": summarize_distribution(outcome.latency_s for outcome in outcomes),
    }
