"""Compares the agents' states with the radios, and judges each start and each event."""

from scripts.radio_walk.network import is_violated


def check_starts(records, network, stray_delay_s):
    """A stray channel protects its cell only after `stray_delay_s`, in which the neighbours hear of it."""
    air, stray_times, started_at = {}, {}, records[0]["time"]
    removal_times, addition_times, locks, observed, stray_channels = {}, {}, {}, None, {}
    for record in records:
        if record["kind"] == "observed":
            observed, stray_channels = record["targets"], {}
        for cell, fields in record["patch"]["cells"].items() if record["kind"] == "patch" else ():
            name = (record["operator"], cell)
            if fields is None or "shared_with" in fields:
                (removal_times if fields is None else addition_times)[name] = record["time"]
            locks.setdefault(name, set()).add((fields or {}).get("locked"))
        if record["kind"] not in ("tune", "repeat", "stray"):
            continue
        name, channel = (record["operator"], record["cell"]), record["channel"]
        is_unchanged = record["kind"] == "repeat" and air.get(name) == channel
        air[name], start = channel, f"starts on {channel} at {record['time'] - started_at:.2f} s"
        if record["kind"] == "stray" and not record.get("is_initial"):
            stray_times[name] = record["time"]
            stray_channels.setdefault(name, set()).add(channel)
        if record["kind"] == "stray" or is_unchanged or channel is None:
            continue
        allowed = () if observed is None else (observed.get("/".join(name)), *stray_channels.get(name, ()))
        if allowed and channel not in allowed and not (name in stray_channels and channel in locks[name]):
            yield name, start, "in the observation mode"
        for a, b, terms in (each for each in network.relations if name in each[:2]):
            other = b if a == name else a
            is_new_stray = record["time"] - stray_times.get(other, 0) < stray_delay_s
            # No relation has bound a removed cell and one that was added after that removal.
            is_unrelated = (
                addition_times.get(other, 0) < removal_times.get(other, 0) < addition_times.get(name, 0)
            )
            is_on = air.get(other) is not None and not (is_new_stray or is_unrelated)
            if is_on and is_violated(terms, air[other], channel):
                yield name, start, other, air[other]


def check_events(records, read_channels):
    """`read_channels(operator, epoch)` returns the targets of that epoch, or None if the agent lacks it."""
    owners, air, settled = {}, {}, {}
    for record in records:
        kind, operator, pid = record["kind"], record.get("operator"), record.get("pid")
        if kind in ("tune", "repeat", "stray"):
            name, channel = (operator, record["cell"]), record["channel"]
            if pid is not None and owners.get(name) != pid:
                yield name, f"is tuned at {record['time']} by a hook that a later one overlaps"
            if kind == "repeat" and name in settled and channel != air[name]:
                yield name, f"is moved from {air[name]} to {channel} at {record['time']}, outside a run"
            air[name] = channel
            if kind == "tune" and pid is not None:
                settled.pop(name, None)  # Only the agent knows whether it has heard of this hook's success.
            elif kind != "repeat":
                settled[name] = None
        if kind not in ("event", "notice"):
            continue
        event = record["event"]
        if ("sequence" in event) != (kind == "event" and bool(event["changes"])):
            yield operator, "has changes without a run, or a notifier has a run", event
        if kind == "event":
            owners |= {(operator, cell): pid for cell in (*event["changes"], *event["transmit"])}
        channels = read_channels(operator, event["epoch"]) if event.get("assignment") else None
        if channels is not None and not event["assignment"].items() <= channels.items():
            yield operator, "mixes epochs", event, channels


def _has_cause(name, states, visited=frozenset()):
    if (state := states.get(name)) is None or name in visited:
        return False
    return (
        state["opens_at"] is not None
        or state["state"] == "needs_consent"
        or any(
            each["cause"] not in ("channel", "own_cell", "no_report")
            or _has_cause((each["operator"], each["cell"]), states, visited | {name})
            for each in state["waiting_for"]
        )
    )


def _is_unobserved(state, result):
    """Return whether a cell waits for the cut-over off its target, without a conflict or a held save."""
    causes = {each["cause"] for each in state["waiting_for"]}
    if state["on_air"] in (None, state["target"]) or "observation" not in causes:
        return False
    has_own_conflict = any(each.startswith("rules.") for each in result.get("conflicts", ()))
    return result["status"] in ("solved", "incomplete") and not has_own_conflict


def check_states(network, air, states, results, is_final):
    """Each state must equal its radio. Unless `is_final`, a cell may be off its target for a stated cause."""
    for name in network.names:
        state, channel = states.get(name), air.get(name)
        if state is None:
            if channel is not None or (is_final and name not in network.removed):
                yield name, "has no state, and is on", channel
            continue
        is_uncertain = state["state"] == "failed" or set(state["claims"]) - {state["on_air"]}
        if channel != state["on_air"] and not (is_uncertain and channel in (None, *state["claims"])):
            yield name, f"is really on {channel}", state
        elif state["must_stop"] and state["claims"]:
            yield name, "does not stop", state
        elif _is_unobserved(state, results[name[0]]):
            yield name, "is not observed on its channel", state
        elif state["state"] != "on_air" and (is_final or not _has_cause(name, states)):
            yield name, "is stuck", state


def check_listings(network, states, results, conflict_count):
    """Both ends of a constraint that two targets violate must say so, and the cooperative must count it."""
    for index, (a, b, terms) in enumerate(network.relations):
        targets = [states.get(each, {}).get("target") for each in (a, b)]
        if None not in targets and is_violated(terms, *targets):
            solved = (each for each in (a, b) if results[each[0]]["status"] == "solved")
            yield from ((each, f"is solved beside r{index}", targets) for each in solved)
    listed = (name for result in results.values() for name in result.get("conflicts", ()))
    names = [name for name in listed if not name.startswith(("rules.", "cells."))]
    if 2 * conflict_count != len(names):
        yield "coordinator", "counts other conflicts", conflict_count, names
