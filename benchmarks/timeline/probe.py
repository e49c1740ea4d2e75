"""Runs `chanmesh agent` under measurement: `python -m benchmarks.timeline.probe PREFIX agent ...`.

Each line of PREFIX.samples has `time.monotonic()` and the seconds that the event loop has spent on each
activity. SIGUSR1 writes PREFIX.operators, with the times at which each agent ended each phase.
"""

import json
import os
import resource
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from types import FrameType

from chanmesh.agent.host import Host
from chanmesh.agent.runner import AgentRunner
from chanmesh.cli.main import main
from chanmesh.core.io import AgentOutput
from chanmesh.wire.control import Vote

SAMPLE_INTERVAL_S = 0.1
PROFILE_INTERVAL_S = 0.01
ACTIVITIES_BY_PATH = {
    "/spaces/": "spaces",
    "/local_search/": "lanes",
    "/regions/": "regions",
    "/chanmesh/search/": "backtracking",
    "/chanmesh/agent/store": "store",
    "/chanmesh/core/": "protocol",
    "/chanmesh/clearance/": "protocol",
    "/chanmesh/net/": "network",
    "/chanmesh/control_": "network",
    "/chanmesh/testing/": "injection",
    "/chanmesh/agent/api/": "http",
    "/aiohttp/": "http",
    "/chanmesh/agent/": "runner",
    "/benchmarks/": "probe",
}
"""The innermost stack frame that matches a path names the activity."""


class Profiler:
    """Attributes the event loop's CPU time to activities by sampling its stack."""

    def __init__(self) -> None:
        self.seconds: Counter[str] = Counter()
        self._usage = resource.getrusage(resource.RUSAGE_THREAD)

    def record_stack(self, _: int, frame: FrameType | None) -> None:
        usage = resource.getrusage(resource.RUSAGE_THREAD)
        self.seconds[find_activity(frame)] += usage.ru_utime - self._usage.ru_utime
        self.seconds["kernel"] += usage.ru_stime - self._usage.ru_stime
        self._usage = usage


def find_activity(frame: FrameType | None) -> str:
    while frame is not None and frame.f_code.co_name != "<module>":
        for path, activity in ACTIVITIES_BY_PATH.items():
            if path in frame.f_code.co_filename:
                return activity
        frame = frame.f_back
    return "runner"


class PhaseLog:
    """Records when each agent saves, votes and applies its first epoch, and what it waits for."""

    def __init__(self) -> None:
        self.phases: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self._searching: set[str] = set()
        self._voted: set[str] = set()

    def record_output(self, runner: AgentRunner, output: AgentOutput, now: float) -> None:
        core, operator = runner.core, runner.operator
        phases = self.phases[operator]
        if core is None or not core.saved_revision:
            return
        phases.setdefault("saved", now)
        if output.peer_messages:
            phases.setdefault("started", now)
            self._searching.add(operator)
        messages = (*output.control_messages, *output.synced_control_messages)
        if any(isinstance(message, Vote) for message in messages):
            phases["voted"] = now
            self._searching.discard(operator)
            self._voted.add(operator)
        if core.in_force is not None and core.state_epoch != phases.get("state_epoch"):
            phases.update(state_epoch=core.state_epoch, applied=now)
            self._searching.discard(operator)
            self._voted.discard(operator)

    def find_wait(self, host: Host) -> str:
        """Return what an idle event loop waits for. The first cause that holds for any agent counts."""
        if any(runner._is_committing for runner in list(host.runners.values())):
            return "wait_disk"
        if self._searching:
            return "wait_neighbours"
        return "wait_decision" if self._voted else "wait_no_work"


def write_samples(host: Host, profiler: Profiler, log: PhaseLog, path: Path) -> None:
    schedule_path = Path(f"/proc/self/task/{os.getpid()}/schedstat")
    waits_s: Counter[str] = Counter()
    last_idle_s = None
    with path.open("a", buffering=1) as file:
        while True:
            now = time.monotonic()
            loop_s, runnable_s = (int(field) / 1e9 for field in schedule_path.read_text().split()[:2])
            idle_s = now - loop_s - runnable_s
            waits_s[log.find_wait(host)] += idle_s - (last_idle_s or idle_s)
            last_idle_s = idle_s
            sample = {"time": now, "loop": loop_s, "wait_core": runnable_s, **waits_s, **profiler.seconds}
            sample["threads"] = time.process_time() - loop_s - time.thread_time()
            file.write(json.dumps(sample) + "\n")
            time.sleep(SAMPLE_INTERVAL_S)


def install_probe(prefix: str) -> None:
    profiler, log = Profiler(), PhaseLog()
    start_host, apply_output = Host.__aenter__, AgentRunner._apply_output

    def write_operators(*_: object) -> None:
        Path(f"{prefix}.partial").write_text(json.dumps(log.phases))
        Path(f"{prefix}.partial").rename(f"{prefix}.operators")

    async def start_sampled_host(host: Host) -> Host:
        await start_host(host)
        signal.signal(signal.SIGUSR1, write_operators)
        signal.signal(signal.SIGPROF, profiler.record_stack)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, PROFILE_INTERVAL_S, PROFILE_INTERVAL_S)
        arguments = (host, profiler, log, Path(f"{prefix}.samples"))
        threading.Thread(target=write_samples, args=arguments, daemon=True).start()
        return host

    def apply_logged_output(runner: AgentRunner, output: AgentOutput, now: float) -> None:
        log.record_output(runner, output, now)
        apply_output(runner, output, now)

    Host.__aenter__ = start_sampled_host
    AgentRunner._apply_output = apply_logged_output


if __name__ == "__main__":
    install_probe(sys.argv.pop(1))
    main(prog_name="chanmesh")
