"""A `watch --exec` whose command appends each event to events.jsonl in the working directory."""

from pathlib import Path

from tests.support import hook_radios

COMMAND = "cat >> events.jsonl"


def read_events():
    return hook_radios.read_json_lines(Path("events.jsonl"))


def wait_for_event(**fields):
    return hook_radios.wait_for_last_event(read_events, **fields)


def list_moves(cell="x"):
    return [event["changes"][cell] for event in read_events() if cell in event["changes"]]


def run_watch(operator, command=COMMAND, options="--confirm", **arguments):
    return hook_radios.run_watch(operator, command, options, **arguments)


def run_once(operator, is_failing=False, exit_code=0):
    """Run `watch` in this process until its first delivery has ended."""
    line = f"watch --state watch.json --exec '{COMMAND}; exit {int(is_failing)}' --confirm --count 1"
    operator.run_command(line, exit_code=int(is_failing) or exit_code)
