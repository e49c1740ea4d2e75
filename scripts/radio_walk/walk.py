"""The steps of a walk. After each round the faults end, and the agents' states must equal the radios."""

import random
import signal
import time

from scripts.radio_walk import checks
from scripts.radio_walk.cluster import wait_until
from scripts.radio_walk.network import CHANNELS, PRIVATE_CURRENT, AirLog, Network
from scripts.radio_walk.operators import KINDS, Operator

CONVERGENCE_TIMEOUT_S = 90
"""Above the longest delay before the retry of a failed run."""


def format_closed_window():
    start, end = (time.strftime("%H:%M", time.gmtime(time.time() + hours * 3600)) for hours in (2, 4))
    return f"{start}-{end} UTC"


class Walk:
    def __init__(self, cooperative, options):
        self.cooperative, self.options, self.random = cooperative, options, random.Random(options.seed)
        self.log = AirLog(cooperative.directory / "air.log")
        kinds = {f"op{index}": self.random.choice(KINDS) if index else "hook" for index in range(4)}
        self.operators = {name: Operator(name, kind, cooperative, self.log) for name, kind in kinds.items()}
        self.network = Network(self.random, kinds, options.types, options.acceptances)
        self.violations = []
        self._proxies = {}
        self._faults = {}
        """Process to (fault, monotonic time of its end)."""
        self._is_observing = False
        self.log.append_record(kind="setup", kinds=kinds, relations=self.network.relations)

    def _save_patch(self, operator, patch):
        status, reply = self.cooperative.send_request(operator, "PATCH", "/document?force=true", patch, 8)
        self.log.append_record(kind="patch", operator=operator, patch=patch, status=status, reply=reply)
        return status == 200

    def _run_cooperative_command(self, *arguments):
        if "enforce" in arguments:
            self.log.append_record(kind="observed", targets=None)
        exit_code = self.cooperative.run_command("coordinator", "cooperative", *arguments).returncode
        self.log.append_record(kind="command", arguments=list(map(str, arguments)), exit_code=exit_code)
        return exit_code == 0

    def _list_cells(self, operator):
        return [
            name for name in self.network.names if name[0] == operator and name not in self.network.removed
        ]

    def _start_operators(self):
        self._proxies = {name: self.cooperative.add_proxied_operator(name) for name in self.operators}
        self._run_cooperative_command("band-plan", self.cooperative.write_band_plan(CHANNELS), "--yes")
        for name in self.operators:
            self.log.append_record(
                kind="stray", operator=name, cell="p0", channel=PRIVATE_CURRENT, is_initial=True
            )
            self._save_patch(name, self.network.build_patch(self._list_cells(name)))
            self.cooperative.require_status(name, "solved", "incomplete", "unsatisfiable")
        for operator in self.operators.values():
            operator.start_clients(self.random)

    # Faults

    def _inject_fault(self):
        name = self.random.choice(list(self.cooperative.processes))
        process, fault = self.cooperative.processes[name], self.random.choice(("kill", "pause", "stop"))
        fault = "partition" if self.random.random() < 0.5 and name in self._proxies else fault
        duration_s = self.random.uniform(0.5, 20 if fault == "partition" else 5)
        if process.child is None or name in self._faults:
            return
        self.log.append_record(kind="fault", name=name, fault=fault)
        if fault == "partition":
            self._proxies[name].is_open.clear()
        else:
            process.send_signal(
                {"pause": signal.SIGSTOP, "kill": signal.SIGKILL, "stop": signal.SIGTERM}[fault]
            )
        self._faults[name] = (fault, time.monotonic() + duration_s)

    def _end_faults(self, now):
        for name in sorted(name for name, (_, end_at) in self._faults.items() if end_at <= now):
            process, (fault, _) = self.cooperative.processes[name], self._faults.pop(name)
            self.log.append_record(kind="recovery", name=name)
            if fault == "partition":
                self._proxies[name].is_open.set()
            elif fault == "pause":
                process.send_signal(signal.SIGCONT)
            else:
                process.child.wait()
                process.start()

    def _restore_store(self, operator):
        """A restored store keeps no constraint of a removed cell, as docs/protocol.md says."""
        self._end_faults(float("inf"))
        air = self.log.read_air()
        if all(air.get(name) is None for name in self.network.removed):
            self.log.append_record(kind="loss", operator=operator.name)
            operator.restore_store()

    def _toggle_retuning_by_hand(self, operator):
        if operator.watch is None or not self._faults.keys().isdisjoint(
            (operator.name, f"{operator.name}-watch")
        ):
            return
        self.log.append_record(
            kind="handover", operator=operator.name, to_hook=operator.person_kind is not None
        )
        operator.end_retuning_by_hand() if operator.person_kind else operator.start_retuning_by_hand()

    # The cooperative

    def _toggle_mode(self):
        mode = "enforce" if self._is_observing else "observe"
        self._is_observing ^= self._run_cooperative_command("mode", mode, "--yes")
        if self._is_observing and not self.options.faults:
            time.sleep(1.5)
            targets = {"/".join(name): state["target"] for name, state in self._read_states().items()}
            self.log.append_record(kind="observed", targets=targets)

    def _publish_plan(self):
        channels = sorted(self.random.sample(CHANNELS, self.random.choice((6, 7))))
        times = self.random.choice(([], ["--deadline", "+2s"], ["--start", "+2s", "--deadline", "+4s"]))
        arguments = (
            ["--cancel"]
            if self.random.random() < 0.15
            else [self.cooperative.write_band_plan(channels), "--yes", *times]
        )
        self._run_cooperative_command("band-plan", *arguments)

    # The operators

    def _toggle_removal(self, name):
        is_removal = name not in self.network.removed
        if self._save_patch(name[0], self.network.build_patch([name], is_removal)):
            self.network.removed ^= {name}

    def _rename_private_cell(self, operator):
        names = [name for name in self.network.private if name[0] == operator]
        old, new = sorted(names, key=self.network.removed.__contains__)
        removal, addition = self.network.build_patch([old], is_removal=True), self.network.build_patch([new])
        if self._save_patch(operator, {key: removal[key] | addition[key] for key in removal}):
            self.network.removed ^= {old, new}

    def _correct_current(self, operator, cell):
        """A table corrects the channel of a radio that has always been there."""
        state = self.cooperative.read_cells(operator.name).get(cell, {})
        document = self.cooperative.send_request(operator.name, "GET", "/document")[1] or {}
        fields = document.get("cells", {}).get(cell, {})
        channel = self.random.choice([each for each in CHANNELS if each != fields.get("current")])
        if (
            self._is_observing
            and not self.options.faults
            and state.get("state") == "on_air"
            and fields.get("observed")
        ):
            with operator.person_lock:
                if self._save_patch(operator.name, {"cells": {cell: {"current": channel}}}):
                    self.log.append_record(kind="stray", operator=operator.name, cell=cell, channel=channel)

    def _state_stray_channel(self, operator, cell):
        """A person finds a radio on another channel, and says so."""
        channel = self.random.choice(CHANNELS)
        if operator.person_kind is not None and operator.person_lock.acquire(timeout=1):
            if self.log.read_air().get((operator.name, cell)) is not None:
                self.log.append_record(kind="stray", operator=operator.name, cell=cell, channel=channel)
                operator.confirm_channels({cell: channel})
            operator.person_lock.release()

    def _edit_cell(self, action, operator, cell):
        fields = {
            "lock": {"locked": self.random.choice(CHANNELS), "channels": CHANNELS},
            "unlock": {"locked": None, "window": None, "channels": CHANNELS},
            "list": {"locked": None, "channels": sorted(self.random.sample(CHANNELS, 3))},
            "window": {"window": format_closed_window()},
        }
        self._save_patch(operator, {"cells": {cell: fields[action]}})

    def _take_step(self):
        options = self.options
        actions = (
            ["lock"] * 6
            + ["unlock"] * 4
            + ["list"] * 3
            + ["window", "remove", "remove", "fail", "rename", "hand"]
        )
        actions += ["fault", "fault", "fault", "loss"] * options.faults + ["plan"] * options.plans
        actions += ["mode", "stray", "stray", "correction", "correction"] * options.observation
        action, name = self.random.choice(actions), self.random.choice(self.network.shared)
        operator, cell = self.operators[name[0]], name[1]
        if action == "fault":
            self._inject_fault()
        elif action == "loss":
            self._restore_store(operator)
        elif action == "hand":
            self._toggle_retuning_by_hand(operator)
        elif action == "fail":
            operator.set_failing(self.random.random() < 0.5)
        elif action in ("mode", "plan"):
            if "coordinator" not in self._faults:
                self._toggle_mode() if action == "mode" else self._publish_plan()
        elif self._faults.get(operator.name, ("partition",))[0] != "partition":
            return
        elif action == "rename":
            self._rename_private_cell(operator.name)
        elif name in self.network.removed or action == "remove":
            self._toggle_removal(name)
        elif action == "correction":
            self._correct_current(operator, cell)
        elif action == "stray":
            self._state_stray_channel(operator, cell)
        else:
            self._edit_cell(action, *name)

    # Checks

    def _read_states(self):
        read_cells = self.cooperative.read_cells
        return {(name, cell): state for name in self.operators for cell, state in read_cells(name).items()}

    def _list_disagreements(self, is_final):
        air, states = self.log.read_air(), self._read_states()
        results = {name: self.cooperative.read_result(name) for name in self.operators}
        status = self.cooperative.send_request("coordinator", "GET", "/status")[1] or {}
        return [
            *checks.check_states(self.network, air, states, results, is_final),
            *checks.check_listings(self.network, states, results, status.get("conflict_count", 0)),
        ]

    def _check_convergence(self, is_final):
        self._end_faults(float("inf"))
        for operator in self.operators.values():
            operator.set_failing(False)

        def has_converged():
            for process in self.cooperative.processes.values():
                # `watch` exits if its agent is down when it starts.
                if process.command[1] == "watch" and process.child and process.child.poll() is not None:
                    self.log.append_record(kind="exit", lines=process.lines[-2:])
                    process.start()
            return not self._list_disagreements(is_final)

        time.sleep(1)
        if not wait_until(has_converged, CONVERGENCE_TIMEOUT_S, 0.5):
            self.violations += self._list_disagreements(is_final)
            results = {name: self.cooperative.read_result(name) for name in self.operators}
            self.log.append_record(kind="states", states=list(self._read_states().items()), results=results)

    def _free_cells(self):
        self._run_cooperative_command("mode", "enforce", "--yes")
        self._run_cooperative_command("band-plan", self.cooperative.write_band_plan(CHANNELS), "--yes")
        for name in self.operators:
            wait_until(lambda name=name: self._has_whole_plan(name))
        for name in self.network.shared:
            self.network.removed.discard(name)
            patch = self.network.build_patch([name])
            patch["cells"][name[1]] |= {"locked": None, "window": None}
            self._save_patch(name[0], patch)

    def _has_whole_plan(self, operator):
        status = self.cooperative.send_request(operator, "GET", "/status")[1] or {}
        bands = (status.get("band_plan") or {}).get("bands", ())
        return sum(band["last"] - band["first"] + 1 for band in bands) == len(CHANNELS)

    def _read_channels(self, operator, epoch):
        result = self.cooperative.send_request(operator, "GET", f"/assignment?epoch={epoch}")[1] or {}
        return result.get("assignment") or result.get("in_force", {}).get("assignment")

    def run_rounds(self):
        self._start_operators()
        for _ in range(self.options.round_count):
            for _ in range(self.options.step_count):
                self._take_step()
                time.sleep(self.random.choice((0, 0.05, 0.3, 0.8)))
                self._end_faults(time.monotonic())
            self._check_convergence(is_final=False)
            if self.violations:
                break
        else:
            self._free_cells()
            self._check_convergence(is_final=True)
        for operator in self.operators.values():
            operator.is_running = False
        records = self.log.read_records()
        self.violations += checks.check_starts(records, self.network, 8 if self.options.faults else 2)
        self.violations += checks.check_events(records, self._read_channels)
        for name, process in self.cooperative.processes.items():
            errors = [
                line
                for line in process.lines
                if "Traceback" in line or '"level":"error"' in line.replace(" ", "")
            ]
            self.violations += [(name, "logs", line[:600]) for line in errors[:2]]
