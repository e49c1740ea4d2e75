"""`watch` with a state file of 0.5.0, which records neither frequencies nor a band plan."""

import json
from pathlib import Path

from tests.product.test_watch import (
    publish_plan,
    read_events,
    run_once,
    run_watch,
    set_channel,
    wait_for_event,
)
from tests.support.live import poll_until


def test_replay_never_gets_the_frequencies_of_a_later_plan(live):
    def set_origin(origin_hz):
        plan = publish_plan(live, origin_hz, is_forced=True)
        poll_until(lambda: alder.host.runners["alder"].band_plan.plan == plan)

    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    set_origin(1000)
    run_once(alder)
    state = json.loads(Path("watch.json").read_text())
    state = {key: state[key] for key in ("operator", "epoch", "assignment")}
    Path("watch.json").write_text(json.dumps(state))
    set_channel(alder, "x", 4)
    set_origin(2000)
    set_channel(alder, "x", 5)
    with run_watch(alder):
        wait_for_event(assignment={"x": 5}, is_latest=True)
    assert [event["frequencies_hz"]["x"] for event in read_events()] == [1100, 2500]
