"""Starts the clients' writes and reads at random times."""

import asyncio

from scripts.promise_check.recording.actions import MIXES, revert_document, run_action


async def generate_writes(recorder):
    order, mix = (
        recorder.rng.sample(recorder.operators, len(recorder.operators)),
        MIXES[recorder.arguments.mix],
    )
    weights = [
        1 / (rank + 2) ** 0.8 + (0.15 if operator in recorder.operators[:2] else 0)
        for rank, operator in enumerate(order)
    ]
    while True:
        await asyncio.sleep(recorder.rng.expovariate(recorder.arguments.rate))
        operator = recorder.rng.choices(order, weights)[0]
        action = recorder.rng.choices(list(mix), list(mix.values()))[0]
        if recorder.rng.random() < min(0.5, len(recorder.refuted) / len(order)):
            operator, action = recorder.rng.choice(sorted(recorder.refuted)), revert_document
        if not recorder.write_locks[operator].locked() and operator not in recorder.joiners:
            recorder.start_task(run_action(recorder, operator, action))


async def generate_reads(recorder):
    while True:
        await asyncio.sleep(recorder.rng.expovariate(recorder.arguments.read_rate))
        operator, choice = recorder.rng.choice(recorder.operators), recorder.rng.random()
        if choice < 0.2:
            recorder.start_task(recorder.read_document(operator, choice < 0.07))
        elif choice < 0.35 and recorder.history["epochs"]:
            recorder.start_task(
                recorder.read_assignment(
                    operator,
                    epoch=int(recorder.rng.choice(list(recorder.history["epochs"])[-60:])),
                    timeout=3,
                )
            )
        else:
            recorder.start_task(recorder.read_assignment(operator, timeout=5))


async def follow_feed(recorder, operator):
    epoch = 0
    while True:
        if answer := await recorder.read_assignment(operator, after=epoch, timeout=3):
            epoch = answer["epoch"]
        if not answer or "latest_epoch" not in answer:
            await asyncio.sleep(recorder.rng.choice((0.1, 0.5, 2, 5)))


async def save_first_document(recorder, operator):
    await asyncio.sleep(recorder.rng.uniform(0, recorder.arguments.first_save_s))
    await run_action(recorder, operator, None)
    recorder.joiners.discard(operator)
