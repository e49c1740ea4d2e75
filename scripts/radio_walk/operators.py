"""One operator of a walk: its `watch` processes, and the person who retunes or states its radios."""

import random
import signal
import threading
import time
from pathlib import Path

from scripts.radio_walk.cluster import require, wait_until

HOOK_KINDS = ("hook", "per_cell")
KINDS = (*HOOK_KINDS, "manual", "instructions")


class Operator:
    def __init__(self, name, kind, cooperative, log):
        self.name, self.kind, self.watch = name, kind, None
        self.person_kind = None if kind in HOOK_KINDS else kind
        """How a person retunes the radios, or None while the hook does."""
        self.person_lock = threading.Lock()
        self.is_running = True
        self._cooperative, self._log = cooperative, log

    def start_clients(self, generator):
        cooperative, name = self._cooperative, self.name
        if self.kind in HOOK_KINDS:
            options = ["--confirm", *["--per-cell"] * (self.kind == "per_cell")]
            options += [f"--state={cooperative.directory / name}.state"] * (generator.random() < 0.7)
            hook_mode = generator.choice(("changes", "transmit"))
            self.watch = cooperative.start_watch(f"{name}-watch", name, hook_mode, options)
        if generator.random() < 0.4:
            cooperative.start_watch(f"{name}-notifier", name, "notify", ["--no-confirm"])
        threading.Thread(target=self._follow_agent, daemon=True).start()

    def set_failing(self, is_failing):
        path = self._cooperative.directory / f"{self.name}.fail"
        path.touch() if is_failing else path.unlink(missing_ok=True)

    def _follow_agent(self):
        generator = random.Random(self.name)
        while self.is_running:
            time.sleep(generator.uniform(0.1, 1.2))
            with self.person_lock:
                if self.person_kind is not None:
                    self._retune_radios(generator)

    def _retune_radios(self, generator):
        """Follow the states or the instructions, and switch the changing cells off first."""
        if self.person_kind == "manual":
            status, reply = self._cooperative.send_request(self.name, "GET", "/cells")
        else:
            status, reply = self._cooperative.send_request(self.name, "POST", "/instructions?timeout=0.5", {})
            reply = status == 200 and reply["status"]
        changes = {
            name: None if cell["must_stop"] else cell["target"]
            for name, cell in (reply["cells"] if status == 200 else {}).items()
            if cell["must_stop"] or (cell["may_transmit"] and cell["state"] != "on_air")
        }
        if changes:
            self._log.append_record(kind="read", operator=self.name, changes=changes, status=reply)
            time.sleep(generator.choice((0, 0.3)))
            for name, channel in [*dict.fromkeys(changes).items(), *changes.items()]:
                self._log.append_record(kind="tune", operator=self.name, cell=name, channel=channel)
            self.confirm_channels(changes)

    def confirm_channels(self, channels):
        for name, channel in channels.items():
            request = (self.name, "POST", "/confirm", {"channels": {name: channel}})
            while self.is_running and self._cooperative.send_request(*request)[0] not in (200, 400):
                time.sleep(0.2)

    def _stop_watch(self):
        """Also wait for the hooks of an earlier `watch` that was killed."""
        self.watch.kill(signal.SIGTERM)
        records = (each for each in self._log.read_records() if each.get("operator") == self.name)
        paths = [Path(f"/proc/{each['pid']}/cmdline") for each in records if each["kind"] == "event"]
        require(wait_until(lambda: not any(map(_is_hook, paths)), 90), "the hooks have ended")

    def start_retuning_by_hand(self):
        self._stop_watch()
        request = (self.name, "PUT", "/mode", {"mode": "manual"})
        require(
            wait_until(lambda: self._cooperative.send_request(*request)[0] == 200, 60), "the mode is manual"
        )
        self.person_kind = "manual"

    def end_retuning_by_hand(self):
        with self.person_lock:
            self.person_kind = None
            self.watch.start()

    def _read_document(self):
        status, document = self._cooperative.send_request(self.name, "GET", "/document")
        return status == 200 and document

    def _resume_store(self, document):
        """Return whether the agent takes confirmations. After a cold start, it needs `document` again."""
        send_request = self._cooperative.send_request
        if (send_request(self.name, "GET", "/status")[1] or {}).get("needs_replacement"):
            self._log.append_record(kind="replacement", operator=self.name)
            send_request(self.name, "PUT", "/document?force=true", document)
        return send_request(self.name, "POST", "/confirm", {"channels": {}})[0] == 200

    def restore_store(self):
        """Restore the latest backup, and state each radio, as the state `unknown` asks."""
        cooperative, name = self._cooperative, self.name
        with self.person_lock:
            if is_watched := self.person_kind is None:
                self._stop_watch()
            document = wait_until(self._read_document, 60)
            cooperative.processes[name].kill(signal.SIGTERM)
            cooperative.require_command(
                name, "backup", path := cooperative.directory / f"{time.time()}.backup"
            )
            cooperative.require_command(name, "restore", path, "--force")
            cooperative.start_processes(name)
            if is_watched:
                self.watch.start()
            require(wait_until(lambda: self._resume_store(document), 90), "the store is in force")
            air, cells = self._log.read_air(), cooperative.read_cells(name)
            unknown = {
                cell: air.get((name, cell)) for cell, each in cells.items() if each["state"] == "unknown"
            }
            self.confirm_channels(unknown)


def _is_hook(path):
    try:
        return b"hook.py" in path.read_bytes()
    except OSError:
        return False
