"""Runs one script, heals the cooperative, and requires that its recovery ends."""

from contextlib import suppress
from random import Random

from chanmesh.checkers.problem import JsonObject
from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.errors import UndecidedError
from chanmesh.testing.simulator.attempt_recorder import convert_document
from chanmesh.testing.simulator.checkers.completeness import check_snapshot
from chanmesh.testing.simulator.clients import Clients, remove_consent_sections
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.losses import Losses, RegistryBackup, StoreBackup
from chanmesh.testing.simulator.network import COORDINATOR, LossyNetwork
from chanmesh.testing.simulator.radios.fleet import Fleet
from chanmesh.testing.simulator.recorder import Recorder, Trace
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.testing.simulator.snapshots import SnapshotReader
from chanmesh.testing.simulator.sweep.documents import create_first_document, edit_link, edit_own_cells
from chanmesh.testing.simulator.sweep.scripts import (
    LINK_EDITS,
    MEMBERS,
    NEWCOMER,
    OWN_EDITS,
    RADIOS,
    REGISTRY,
    STORE_FAULTS,
    Script,
    Step,
)

SETTLE_S = 7.0
"""Exceeds the wait of a cold start for reports, and the repair that follows it."""
_MIN_STEP_S = 0.0015
"""The times of the history then give the order of backups and faults."""
_READ_TIMEOUT_S = 1.0
_MAX_DELAY_S = 0.015


class ScriptRun:
    """A step that does not apply, such as a save at a stopped agent, does nothing."""

    def __init__(self, script: Script, agent_options: AgentOptions, trace: Trace | None = None) -> None:
        self._script = script
        scheduler, random = Scheduler(), Random(0)
        self._network = LossyNetwork(scheduler, random, _MAX_DELAY_S, 0.0, 0.0, 0.0, 0.0)
        self.recorder = Recorder(scheduler, trace)
        self.history = self.recorder.history
        options = (Timing(), agent_options, LeaderOptions())
        self.cluster = Cluster(scheduler, random, self._network, *options, self.recorder)
        self._clients = Clients(self.cluster, self.recorder)
        self._losses = Losses(self.cluster, self.recorder)
        self._reader = SnapshotReader(self.cluster, self.recorder, self._clients)
        self._backups: dict[tuple[str, str], StoreBackup] = {}
        self._registry_backups: dict[str, RegistryBackup] = {}
        self._partitions: dict[str, set[tuple[str, str]]] = {}
        self._fleet: Fleet | None = None
        self._channels: dict[str, int] = {}
        """The last channel that each operator was told for its shared cell."""

    def run(self) -> None:
        for operator in MEMBERS:
            self._join(operator)
        self._settle()
        for step in self._script:
            self.recorder.log(f"STEP {step}")
            if step.actor == REGISTRY:
                self._apply_registry_step(step)
            elif step.actor == RADIOS:
                self._fleet = self._fleet or Fleet(self.cluster, self.history, Random(str(step.arguments)))
            elif step.action == "join":
                self._join(step.actor)
            elif step.actor in self.cluster.agents:
                self._apply_member_step(step)
            if step.delay_s is None:
                self._settle()
            else:
                self._reader.run_for(max(step.delay_s, _MIN_STEP_S))
        self._heal()

    def _settle(self) -> None:
        self._reader.run_for(SETTLE_S)
        for operator, result in self._reader.read_results(_READ_TIMEOUT_S).items():
            if result.channels:
                self._channels[operator] = result.channels["x"]

    def _heal(self) -> None:
        """Wait for the right verdicts, and then for solutions of documents that are certain to have one."""
        self.recorder.log("HEALED")
        if any(NEWCOMER in step.arguments for step in self._script):
            self._join(NEWCOMER)
        for operator in self.cluster.agents:
            self._start(operator)
        if self._wait_for_verdicts():
            for operator in self.cluster.agents:
                document = self._get_document(operator)
                if (free := edit_own_cells(document, "free", 0)) != document:
                    self._clients.confirm_document(free)
            self._wait_for_verdicts()
        if self._fleet is not None:
            self._fleet.settle_radios()
        for driver in self.cluster.agents.values():
            self.recorder.read_past_epochs(driver)

    def _wait_for_verdicts(self) -> bool:
        def supply_documents() -> None:
            for operator in self.cluster.agents:
                self._clients.supply_lost_document(operator)

        snapshot, is_settled = self._reader.wait_for_snapshot(check_snapshot, supply_documents)
        self.history.settled.append(snapshot)
        return is_settled

    # Members

    def _join(self, operator: str) -> None:
        if operator not in self.cluster.agents:
            self.cluster.add_agent(operator)
            self._clients.submit_document(create_first_document(operator))

    def _apply_member_step(self, step: Step) -> None:
        operator, driver = step.actor, self.cluster.agents[step.actor]
        if step.action in STORE_FAULTS:
            self._replace_store(step)
        elif step.action == "backup":
            self._backups[operator, step.arguments[0]] = self._losses.take_backup(operator)
        elif step.action == "start":
            self._start(operator)
        elif not driver.is_running:
            return
        elif step.action == "stop":
            driver.crash(self.cluster.random)
        elif step.action == "cut":
            self._cut_off(operator)
        elif step.action == "confirm":
            self._confirm_document(operator, step.arguments)
        else:
            self._save_edit(step)

    def _replace_store(self, step: Step) -> None:
        operator, driver = step.actor, self.cluster.agents[step.actor]
        backup = self._backups.get((operator, step.arguments[0])) if step.arguments else None
        if backup is None and step.action in ("restore", "rollback"):
            return
        if was_running := driver.is_running:
            driver.crash(self.cluster.random)
        if backup is None:
            self._losses.lose_disk(operator, has_key=step.action == "lose")
        elif step.action == "restore":
            self._losses.restore_backup(operator, backup)
        else:
            self._losses.roll_back_store(operator, backup)
        if was_running:
            driver.start()

    def _cut_off(self, operator: str) -> None:
        """The agent runs on and takes saves, but reaches nobody."""
        if operator not in self._partitions:
            others = [COORDINATOR, *MEMBERS, NEWCOMER]
            pairs = {(operator, name) for name in others} | {(name, operator) for name in others}
            self._network.partitions.append(self._partitions.setdefault(operator, pairs))
        self.cluster.agents[operator].break_session(delay_s=0.5)

    def _start(self, operator: str) -> None:
        driver = self.cluster.agents[operator]
        if operator in self._partitions:
            self._network.partitions.remove(self._partitions.pop(operator))
        if not driver.is_running:
            driver.start()

    def _get_document(self, operator: str) -> JsonObject:
        """An operator edits the saved document, or its own file if the agent asks for one."""
        agent = self.cluster.agents[operator].agent
        if agent.needs_replacement or not agent.saved_revision:
            return self._clients.files[operator][-1]
        return convert_document(agent.document)

    def _save_edit(self, step: Step) -> None:
        operator, agent = step.actor, self.cluster.agents[step.actor].agent
        document: JsonObject = {"accepted": {}} | self._get_document(operator)
        if (action := step.action.removeprefix("typo-")) != step.action:
            document = edit_own_cells(document, "typo", 0)
        if step.action in OWN_EDITS:
            channel = self._channels.get(operator, document["cells"]["x"]["current"])
            document = edit_own_cells(document, action, channel)
        else:
            assert step.action in LINK_EDITS
            (peer,) = step.arguments
            peer_document = self._clients.files.get(peer, [create_first_document(peer)])[-1]
            document = edit_link(document, action, peer_document, self._channels)
        with suppress(UndecidedError):
            is_patch = bool(agent.saved_revision) and not agent.needs_replacement
            self._clients.confirm_document(document, is_patch=is_patch)

    def _confirm_document(self, operator: str, options: tuple[str, ...]) -> None:
        """`first` and `previous` apply an old file, `bare` omits `accepted`, and `defer` does not wait."""
        files = self._clients.files[operator]
        file = files[0] if "first" in options else files[-2:][0] if "previous" in options else files[-1]
        file = remove_consent_sections(file) if "bare" in options else file
        self._clients.supply_lost_document(operator, file, defers_offline="defer" in options)

    # The registry

    def _apply_registry_step(self, step: Step) -> None:
        cluster, action = self.cluster, step.action
        if action == "backup":
            self._registry_backups[step.arguments[0]] = self._losses.take_registry_backup()
        elif action == "nightly":
            cluster.leader.request_solve(is_cold=False)
        elif action == "confirm":
            if cluster.leader.is_serving and not self.history.registry_faults:  # It would be false (E3).
                cluster.leader.confirm_registry()
        elif action not in ("restore", "rollback") or step.arguments[0] in self._registry_backups:
            cluster.leader.crash()
            self._replace_registry(step)
            cluster.elect_leader(has_continuity=action == "failover")

    def _replace_registry(self, step: Step) -> None:
        """With the argument `files`, the coordinator's files beside the registry survive."""
        keeps_files = "files" in step.arguments
        if step.action == "lose":
            self._losses.lose_registry(keeps_files)
        elif step.action == "restore":
            self._losses.restore_registry(self._registry_backups[step.arguments[0]], keeps_files)
        elif step.action == "rollback":
            self._losses.roll_back_registry(self._registry_backups[step.arguments[0]], keeps_files)
