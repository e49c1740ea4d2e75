"""Write the compatibility fixtures with a released version. Never replace the fixtures of an earlier one.

    git worktree add ../released COMMIT
    PYTHONPATH=../released/src python -m tests.compatibility.create_fixtures DIRECTORY [NAME ...]

DIRECTORY is `tests/compatibility/fixtures/COMMIT`.
Each archive holds the data directories of a cooperative, without credentials, and `expected.json`, which
records what that version answered. Each version ran it with its own module paths and
its own `Host` interface, so the next one may need changes.
"""

import asyncio
import contextlib
import json
import shutil
import sqlite3
import sys
import tarfile
import tempfile
import time
from itertools import product
from pathlib import Path

import msgspec
import uvloop

from chanmesh.agent.backup import create_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.checkers.problem import merge_patch
from chanmesh.coordinator.api.client import CooperativeClient
from chanmesh.coordinator.backup import read_backup, restore_backup
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.coordinator.replica.server import ReplicaOptions
from chanmesh.coordinator.service import serve_coordinator
from chanmesh.errors import EpochUnavailableError
from chanmesh.model.band_plan import Band, BandPlan
from chanmesh.model.instructions import Confirmation
from chanmesh.model.parsing import parse_document
from chanmesh.wire.control import Vote
from tests.support.fixture_identities import UNCONNECTABLE_ADDRESS, issue_identity

OPERATORS = "abcde"
DATA_FILE_PATTERNS = (
    *("*.sqlite", "*.sqlite-wal", "last-epoch", "revocations.json"),
    *("revisions.json", "*band-plan.json", "highest-level"),
)
RULES = {
    "r1": {"type": "separation", "cells": ["p", "q", "r"], "distance": 1},
    "r2": {"type": "offset", "cells": ["p", "q"], "distance": 2},
    "r3": {"type": "forbidden", "cells": ["x", "p"], "tuples": [[1, 10], [2, 11]]},
    "r4": {"type": "allowed", "cells": ["q", "r"], "tuples": [[12, 17], [13, 17], [14, 19]]},
    "r5": {"type": "max_distinct", "cells": ["p", "q", "r"], "count": 3},
    "r6": {"type": "intermodulation", "cells": ["p", "q", "r"]},
}


def create_document(index):
    """The cells `x` form a cycle of five in which neighbours differ, so they need three channels."""
    operator, previous, following = (OPERATORS[(index + offset) % 5] for offset in (0, -1, 1))
    cells = {name: {"channels": list(range(10, 20))} for name in "pqr"}
    cells["x"] = {"channels": [3] if operator == "a" else [1, 2], "shared_with": [previous]}
    constraint = {"type": "separation", "cells": ["x", f"{following}/x"], "distance": 1}
    return {"operator": operator, "cells": cells, "rules": RULES, "constraints": {"k": constraint}}


async def wait_until(read_condition):
    async with asyncio.timeout(30):
        while not await read_condition():
            await asyncio.sleep(0.01)


class FilteredHost(Host):
    """Drops messages, so that an attempt stays open or its epoch is not applied."""

    drops_votes = False
    max_nogood_count = None
    max_epoch = None

    def send_peer(self, sender, receiver, payload):
        nogood_count = self.get_metrics().get("nogood_count", 0)
        if self.max_nogood_count is None or nogood_count <= self.max_nogood_count:
            super().send_peer(sender, receiver, payload)

    def send_control(self, operator, message):
        if not (self.drops_votes and isinstance(message, Vote)):
            super().send_control(operator, message)

    def on_leader_message(self, operator, message):
        if self.max_epoch is None or message.epoch <= self.max_epoch:
            super().on_leader_message(operator, message)


class Recording(contextlib.AsyncExitStack):
    """A running cooperative whose first epochs are solved, and a record of its answers."""

    def __init__(self, path):
        super().__init__()
        self.path = path / "running"
        self.output_directory = path / "output"
        self.documents = {operator: create_document(index) for index, operator in enumerate(OPERATORS)}
        self.expected = {"documents": self.documents, "revisions": {}, "results": {}}
        self.host_stack = contextlib.AsyncExitStack()
        self.coordinator_stack = contextlib.AsyncExitStack()

    async def __aenter__(self):
        self.directory = CooperativeDirectory(self.path / "replica0")
        authority = self.directory.create([UNCONNECTABLE_ADDRESS])
        self.push_async_callback(self.coordinator_stack.aclose)
        self.push_async_callback(self.host_stack.aclose)
        await self.start_coordinator("127.0.0.1:0")
        for operator in OPERATORS:
            issue_identity(authority, operator, self.path / "agents" / operator, [self.address])
        client = self.client
        await self.start_host()
        await client.change_settings({"nightly_time": None, "timezone": "Europe/Oslo"})
        await client.revoke_member("former", is_forced=True)
        for operator, service in self.host.services.items():
            revision = await service.replace_document(parse_document(self.documents[operator]))
            self.expected["revisions"][operator] = revision
        for service in self.host.services.values():
            await service.read_assignment(revision=1)
        await self.wait_for_status(lambda status: not status.changes)
        await self.solve_patch("b", {"cells": {"south": {"channels": [5, 6]}}})
        await self.solve_patch("a", {"cells": {"x": {"channels": [4]}}})
        return self

    async def start_coordinator(self, address):
        directory, stack = self.directory, self.coordinator_stack
        options = ReplicaOptions(address, is_nightly_enabled=False)
        service = serve_coordinator(
            directory, SqliteRegistry(directory.registry_path), options, "127.0.0.1:0"
        )
        self.address = (await stack.enter_async_context(service)).address
        client = CooperativeClient(f"http://{directory.read_api_address()}", directory.read_token())
        self.client = await stack.enter_async_context(client)

    async def delete_store(self, operator):
        await self.host_stack.aclose()
        for path in (self.path / "agents" / operator).glob("*.sqlite*"):
            path.unlink()
        await self.start_host()

        async def is_frozen():
            return self.host.services[operator].get_status().state == "frozen"

        await wait_until(is_frozen)

    async def replace_document(self, operator):
        document = parse_document(self.documents[operator])
        self.expected["revisions"][operator] = await self.host.services[operator].replace_document(document)

    async def restore_registry(self):
        backup_path = self.path / "restored.backup"
        backup_path.write_bytes(await self.client.download_backup())
        await self.host_stack.aclose()
        await self.coordinator_stack.aclose()
        registry = SqliteRegistry(self.directory.registry_path)
        await restore_backup(read_backup(backup_path, self.directory.load_authority()), registry)
        await registry.close()
        await self.start_coordinator(self.address)
        await self.start_host()

    async def start_host(self, **settings):
        await self.host_stack.aclose()
        settings = HostSettings(self.path / "agents", advertise=UNCONNECTABLE_ADDRESS, **settings)
        self.host = await self.host_stack.enter_async_context(FilteredHost(settings))

    async def wait_for_status(self, is_expected):
        async def read_condition():
            return is_expected(await self.client.get_status())

        await wait_until(read_condition)

    async def save_patch(self, operator, patch):
        """The idempotency key of revision N is "key-N"."""
        revision = self.expected["revisions"][operator] = self.expected["revisions"][operator] + 1
        self.documents[operator] = merge_patch(self.documents[operator], patch)
        service = self.host.services[operator]
        assert await service.patch_document(patch, None, (f"key-{revision}", b"request")) == revision
        return revision

    async def solve_patch(self, operator, patch, expected_status="solved"):
        revision = await self.save_patch(operator, patch)
        result = await self.host.services[operator].read_assignment(revision=revision)
        assert result.status == expected_status, result
        await self.record_results()

    async def record_results(self):
        status = await self.client.get_status()
        self.expected["history"] = status.history
        for operator, service in self.host.services.items():
            results = self.expected["results"][operator] = []
            for epoch in range(1, status.epoch + 1):
                with contextlib.suppress(EpochUnavailableError):
                    results.append(await service.read_assignment(epoch=epoch))

    def get_channel(self, operator):
        return self.expected["results"][operator][-1].assignment["x"]

    def copy_data_files(self):
        """Copy the files as they are, which equals the state after a crash if the processes still run."""
        for pattern in DATA_FILE_PATTERNS:
            for source in self.path.rglob(pattern):
                target = self.output_directory / source.relative_to(self.path)
                target.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(source, target)

    async def copy_open_attempt(self, *key_parts):
        """Copy the files once the agents have stored a key with each of `key_parts`."""

        async def has_keys():
            keys = [key for runner in self.host.runners.values() for key, _ in runner._store.scan("")]
            return all(any(part in key for key in keys) for part in key_parts)

        await wait_until(has_keys)
        await asyncio.sleep(0.5)
        assert (await self.client.get_status()).attempts
        await self.write_backups()
        self.copy_data_files()

    async def write_backups(self):
        """Write the backups of the registry and of operator a, the latter without its credentials."""
        self.output_directory.mkdir()
        (self.output_directory / "registry.backup").write_bytes(await self.client.download_backup())
        backup_path = self.output_directory / "a.backup"
        create_backup(OperatorDirectory(self.path / "agents" / "a"), backup_path)
        with contextlib.closing(sqlite3.connect(backup_path, isolation_level=None)) as backup:
            backup.executescript("UPDATE files SET content = x''; VACUUM")

    @contextlib.asynccontextmanager
    async def stop_operator(self, operator):
        """Run the block while `operator` is offline, then stop the cooperative and copy its files."""
        await self.host_stack.aclose()
        online_path, offline_path = self.path / "agents" / operator, self.path / operator
        online_path.rename(offline_path)
        await self.start_host()
        await self.wait_for_status(lambda status: status.offline == (operator,))
        yield
        await self.write_backups()
        await self.aclose()
        offline_path.rename(online_path)
        self.copy_data_files()

    def limit_nogoods(self, nogood_count):
        self.host.max_nogood_count = self.host.get_metrics().get("nogood_count", 0) + nogood_count


async def record_solved(recording):
    await recording.client.request_solve("nightly")
    await recording.wait_for_status(lambda status: status.history[-1].kind == "nightly")
    await recording.solve_patch("a", {"cells": {"x": {"channels": [1, 2]}}}, "unsatisfiable")
    await recording.solve_patch("a", {"cells": {"x": {"channels": [3]}}})
    await recording.aclose()
    recording.copy_data_files()


async def record_refuted(recording):
    await recording.solve_patch("a", {"cells": {"x": {"channels": [1, 2]}}}, "unsatisfiable")
    await recording.wait_for_status(lambda status: status.audit.state == "verified")
    recording.expected["explanations"] = {
        operator: await service.get_explanation() for operator, service in recording.host.services.items()
    }
    await recording.write_backups()
    recording.copy_data_files()


async def record_counted(recording):
    """Fifteen cells exclude each other, and the last revision of a leaves them fourteen channels."""
    names = ["w0", "w1", "w2"]
    for index, operator in enumerate(OPERATORS):
        cell = {"channels": list(range(14 + (operator == "a"))), "shared_with": list(OPERATORS[index + 1 :])}
        pairs = [[own, f"{peer}/{other}"] for own, peer, other in product(names, OPERATORS[:index], names)]
        patch = {
            "cells": dict.fromkeys(names, cell),
            "rules": {"w": {"type": "separation", "cells": names, "distance": 1}},
            "constraints": {
                f"w{number}": {"type": "separation", "cells": pair, "distance": 1}
                for number, pair in enumerate(pairs)
            },
        }
        await recording.solve_patch(operator, patch)
    patch = {"cells": {name: {"channels": list(range(14))} for name in names}}
    await recording.solve_patch("a", patch, "unsatisfiable")
    await recording.wait_for_status(lambda status: status.audit.state == "verified")
    assert recording.host.get_metrics()["counting_request_count"]
    await recording.aclose()
    recording.copy_data_files()


async def record_mail(recording):
    async with recording.stop_operator("e"):
        await recording.solve_patch("a", {"cells": {"x": {"channels": [5]}}})


async def record_excluded(recording):
    """A refuted revision of a has a new constraint on b and on e, whose log still holds it."""
    await recording.solve_patch("e", {"cells": {"x": {"shared_with": ["a", "d"]}}})
    constraints = {peer: {"type": "separation", "cells": ["x", f"{peer}/x"], "distance": 2} for peer in "be"}
    patch = {"cells": {name: {"channels": [10]} for name in "pq"}, "constraints": constraints}
    async with recording.stop_operator("e"):
        await recording.solve_patch("a", patch, "unsatisfiable")


async def record_open_change(recording):
    recording.host.drops_votes = True
    await recording.save_patch("c", {"cells": {"x": {"channels": [3 - recording.get_channel("c")]}}})
    await recording.copy_open_attempt("vote/")


async def record_open_cold_solve(recording):
    await recording.solve_patch("e", {"cells": {"x": {"channels": [1]}}})
    recording.host.drops_votes = True
    recording.limit_nogoods(1)
    await recording.client.request_solve("cold")
    await recording.copy_open_attempt("vote/")


async def record_open_refutation(recording):
    recording.limit_nogoods(3)
    await recording.save_patch("a", {"cells": {"x": {"channels": [1, 2]}}})
    await recording.copy_open_attempt("/state/", "/log/")


async def record_backups(recording):
    await recording.write_backups()
    await recording.aclose()
    recording.copy_data_files()


async def copy_unapplied_decision(recording, operator, channels, expected_verdict):
    epoch = recording.host.max_epoch = (await recording.client.get_status()).epoch
    await recording.save_patch(operator, {"cells": {"x": {"channels": channels}}})
    await recording.wait_for_status(lambda status: status.epoch == epoch + 1)
    await asyncio.sleep(0.5)
    status = await recording.client.get_status()
    assert (status.epoch, status.verdict) == (epoch + 1, expected_verdict), status
    recording.expected["history"] = status.history
    await recording.write_backups()
    recording.copy_data_files()


async def record_unapplied_epoch(recording):
    await copy_unapplied_decision(recording, "c", [3 - recording.get_channel("c")], "solved")


async def record_unapplied_refutation(recording):
    await copy_unapplied_decision(recording, "a", [1, 2], "partial")


async def record_lost_document(recording):
    await recording.delete_store("c")
    await recording.aclose()
    recording.copy_data_files()


async def record_open_rejoin(recording):
    await recording.delete_store("c")
    recording.host.drops_votes = True
    await recording.replace_document("c")
    await recording.copy_open_attempt("vote/")


async def record_lost_link(recording):
    """Operator c has lost its store, and has rejoined without its offline neighbour d."""
    async with recording.stop_operator("d"):
        await recording.delete_store("c")
        await recording.replace_document("c")
        result = await recording.host.services["c"].read_assignment(revision=2)
        assert result.unverified == ("d",), result


async def record_remembered_link(recording):
    """The registry was restored and rebuilt while e was offline."""
    async with recording.stop_operator("e"):
        await recording.restore_registry()
        await recording.wait_for_status(lambda status: status.verdict == "solved")
        await asyncio.sleep(0.5)


async def record_earlier_terms(recording):
    """Under a band plan, c has a locked cell and has accepted a constraint that a has edited since."""
    await recording.client.publish_band_plan(BandPlan(12_500, (Band(1, 99),)), is_forced=True)
    await recording.solve_patch("c", {"cells": {"y": {"channels": [30, 31, 32, 33], "locked": 30}}})
    terms = {"type": "separation", "cells": ["y", "c/y"], "distance": 3}
    patch = {"cells": {"y": {"channels": [33]}}, "constraints": {"m": terms}}
    await recording.solve_patch("a", patch, "incomplete")
    await recording.solve_patch("c", {"accepted": {"a/m": {**terms, "cells": ["y", "a/y"]}}})
    await recording.solve_patch("a", {"constraints": {"m": {"distance": 1}}}, "incomplete")
    await record_backups(recording)


async def record_old_store(recording):
    """The store of c went back to before its last revision, and has noticed that."""
    store_directory, copy_directory = recording.path / "agents" / "c", recording.path.parent / "copy"
    await recording.host_stack.aclose()
    shutil.copytree(store_directory, copy_directory)
    await recording.start_host()
    await recording.solve_patch("c", {"cells": {"south": {"channels": [8]}}})
    await recording.host_stack.aclose()
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)
    await recording.start_host()

    async def has_lost_revisions():
        return recording.host.services["c"].get_status().lost_revisions

    await wait_until(has_lost_revisions)
    await recording.aclose()
    recording.copy_data_files()


async def record_held_and_claimed(recording):
    """A cell of b waits for the channel that a/x has not confirmed leaving, and a has a variant in force."""
    services = recording.host.services
    await services["a"].radios.confirm_radios(Confirmation(channels={"x": 4}))
    await recording.solve_patch("a", {"cells": {"x": {"channels": [5]}}})
    await recording.solve_patch("b", {"cells": {"x": {"channels": [4]}}})
    await recording.solve_patch("a", {"cells": {"x": {"channels": [4]}}}, "unsatisfiable")
    await recording.solve_patch("a", {"cells": {"late": {"channels": [9]}}}, "unsatisfiable")
    assert recording.expected["results"]["a"][-1].channels["late"] == 9
    assert (await services["b"].radios.read_status()).cells["x"].state == "waiting"
    await record_backups(recording)


async def record_mirrored_and_watched(recording):
    """Each agent has a mirror, and a hook of a has confirmed a retuning. A mirror seals the credentials."""
    mirror_directory, state_path = recording.path / "mirror", recording.path / "watch.json"
    mirror_directory.mkdir()
    await recording.start_host(mirror_directory=mirror_directory)
    arguments = ("--exec=true", "--confirm", f"--state={state_path}", "--operator=a")
    watch = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "chanmesh", "watch", *arguments, f"--data-dir={recording.path / 'agents'}"
    )

    async def has_delivered(channel):
        cell = (await recording.host.services["a"].radios.read_status()).cells["x"]
        state = json.loads(state_path.read_text()) if state_path.exists() else {"assignment": {}}
        return (cell.state, cell.on_air, state["assignment"].get("x")) == ("on_air", channel, channel)

    for service in recording.host.services.values():
        result = await service.read_assignment()
        if result.operator != "a":
            await service.radios.confirm_radios(Confirmation(epoch=result.epoch))
    await wait_until(lambda: has_delivered(4))
    await recording.solve_patch("a", {"cells": {"x": {"channels": [5]}}})
    await wait_until(lambda: has_delivered(5))
    watch.terminate()
    await watch.wait()
    await record_backups(recording)
    shutil.copytree(mirror_directory, recording.output_directory / "mirror")
    shutil.copy(state_path, recording.output_directory)
    shutil.copy(recording.path / "agents" / "a" / "recovery-key", recording.output_directory)


async def record_withdrawals(recording):
    """The mode is `observe`, a deadline is pending, and the next withdrawal is announced."""
    wide, narrow, narrowest = (BandPlan(12_500, (Band(1, last),)) for last in (99, 89, 79))
    client, day_s = recording.client, 86_400
    await client.publish_band_plan(wide, is_forced=True)
    start_at = time.time() + 30_000 * day_s
    await client.publish_band_plan(narrow, is_confirmed=True, deadline_at=start_at - day_s)
    await client.publish_band_plan(narrowest, start_at=start_at, deadline_at=start_at + day_s)
    await client.set_mode("observe")
    await asyncio.sleep(3)
    await recording.record_results()
    for operator, service in recording.host.services.items():
        recording.expected["revisions"][operator] = (await service.get_document())[0]
    recording.expected["schedule"] = (await client.get_status()).band_plan_schedule
    await record_backups(recording)


def clear_metadata(member):
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


async def create_fixtures(output_directory, names):
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, record in {
        "solved": record_solved,
        "refuted": record_refuted,
        "counted": record_counted,
        "mail": record_mail,
        "excluded": record_excluded,
        "open-change": record_open_change,
        "open-cold-solve": record_open_cold_solve,
        "open-refutation": record_open_refutation,
        "backups": record_backups,
        "unapplied-epoch": record_unapplied_epoch,
        "unapplied-refutation": record_unapplied_refutation,
        "lost-document": record_lost_document,
        "open-rejoin": record_open_rejoin,
        "lost-link": record_lost_link,
        "remembered-link": record_remembered_link,
        "earlier-terms": record_earlier_terms,
        "old-store": record_old_store,
        "held-and-claimed": record_held_and_claimed,
        "mirrored-and-watched": record_mirrored_and_watched,
        "withdrawals": record_withdrawals,
    }.items():
        if names and name not in names:
            continue
        with tempfile.TemporaryDirectory() as path:
            async with Recording(Path(path)) as recording:
                await record(recording)
            expected = json.dumps(msgspec.to_builtins(recording.expected), indent=1)
            (recording.output_directory / "expected.json").write_text(expected)
            with tarfile.open(output_directory / f"{name}.tar.xz", "w:xz") as archive:
                archive.add(recording.output_directory, ".", filter=clear_metadata)


if __name__ == "__main__":
    uvloop.run(create_fixtures(Path(sys.argv[1]), sys.argv[2:]))
