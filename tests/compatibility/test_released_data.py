"""Data that released versions stored must open whole. `create_fixtures.py` wrote the archives."""

import asyncio
import contextlib
import gzip
import hashlib
import json
import shutil
import sqlite3
import subprocess
import sys
import tarfile
from pathlib import Path

import msgspec
import pytest

from chanmesh.agent import backup as agent_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host, HostSettings
from chanmesh.agent.store import read_cooperative_id
from chanmesh.agent.store_checksum import COOPERATIVE_KEY
from chanmesh.checkers.problem import merge_patch
from chanmesh.checkers.verify import verify_results
from chanmesh.control_client.enrolment import hash_authority
from chanmesh.coordinator import backup as registry_backup
from chanmesh.coordinator.leadership.rotation import Rotation
from chanmesh.coordinator.leadership.tables import CORE_PREFIX, Table
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.core.agent.editing import create_replacement
from chanmesh.errors import InputError
from chanmesh.model.consent import CHANGE_KINDS
from chanmesh.model.explanation import Explanation
from chanmesh.model.instructions import Confirmation
from chanmesh.model.parsing import parse_document
from chanmesh.model.plan_schedule import PlanSchedule
from chanmesh.model.result import Result
from chanmesh.net import pki
from tests.support.control_plane import Cooperative, wait_until
from tests.support.fixture_identities import issue_identity
from tests.support.transport import run_async

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
RELEASES_WITH_RECORDS = ("d4a437fe", "be5338c4")
"""A candidate of 0.7.0 and that release, which is the first with shared records."""
RECOVERY_METRICS = (
    "core_error_count",
    "storage_error_count",
    "rejoin_count",
    "bad_message_count",
    "bad_link_update_count",
)


def parametrize_fixtures(*names):
    """Run a test with the parameters `release` and `name`, for each release that has a fixture in `names`."""
    cases = [
        (path.parent.name, name)
        for name in names
        for path in sorted(FIXTURE_DIRECTORY.glob(f"*/{name}.tar.xz"))
    ]
    assert {name for _, name in cases} == set(names)
    return pytest.mark.parametrize(("release", "name"), cases)


def get_verdict(name):
    """Return the verdict on the latest saved revisions of the fixture `name`."""
    return "partial" if name in ("refuted", "unapplied-refutation") else "solved"


def extract_fixture(path, release, name):
    with tarfile.open(FIXTURE_DIRECTORY / release / f"{name}.tar.xz") as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            (path / member.name).parent.mkdir(parents=True, exist_ok=True)
            (path / member.name).write_bytes(archive.extractfile(member).read())


def delete_registry_authority(path):
    """The child process exits without a checkpoint, so the coordinator still replays the WAL file."""
    statements = (
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_autocheckpoint = 0; "
        "DELETE FROM entries WHERE key = 'rotation/latest'"
    )
    code = (
        "import os, sqlite3, sys; (c := sqlite3.connect(sys.argv[1])).executescript(sys.argv[2]); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", code, path, statements], check=True)


def compute_released_checksum(backup):
    """Restate the checksum of an operator's backup as 0.6.0 wrote it, since the credentials are replaced."""
    queries = (
        "SELECT * FROM pragma_application_id, pragma_user_version",
        "SELECT type, name, tbl_name, sql FROM sqlite_master ORDER BY name",
        "SELECT operator FROM owner",
        "SELECT key, value FROM entries ORDER BY key",
        "SELECT name, content FROM files WHERE name != 'checksum' ORDER BY name",
    )
    rows = (row for query in queries for row in backup.execute(query))
    return hashlib.sha256(b"".join(map(msgspec.msgpack.encode, rows))).digest()


class StoredCooperative(Cooperative):
    """One fixture, with new credentials. Entering the context starts the coordinator and the agents."""

    def __init__(self, path, release, name):
        extract_fixture(path, release, name)
        for store_path in (*path.glob("agents/*/store.sqlite"), *path.glob("a.backup")):
            # The store names the certificate authority of the fixture, which the new credentials replace.
            with contextlib.closing(sqlite3.connect(store_path, isolation_level=None)) as store:
                store.execute("DELETE FROM entries WHERE key = ?", (COOPERATIVE_KEY.encode(),))
        for registry_path in path.glob("replica0/registry.sqlite"):
            delete_registry_authority(registry_path)
        for marker_path in path.glob("replica0/last-epoch"):
            # An upgrade keeps the directory, but its change time would show the extracted one to be a copy.
            marker_path.write_bytes(marker_path.read_bytes().split()[0])
        super().__init__(path)
        self.confirms_registry = False
        """The upgrade's step `confirm-registry` precedes the start of the agents."""
        self.has_open_attempt = name.startswith("open-")
        self.expected = json.loads((path / "expected.json").read_text())
        self.documents, self.revisions = self.expected["documents"], self.expected["revisions"]
        self.stored_epoch = self.expected["history"][-1]["epoch"]
        for operator in self.documents:
            issue_identity(self.authority, operator, path / "agents" / operator, self.addresses)

    async def __aenter__(self):
        await super().__aenter__()
        if self.confirms_registry:
            await self.client.confirm_registry()
        settings = HostSettings(self.path / "agents")
        self.host = await self.enter_async_context(Host(settings))
        self.services = self.host.services
        await wait_until(lambda: all(service.is_ready for service in self.services.values()))
        return self

    async def check_stored_data(self):
        for operator, service in self.services.items():
            stored = self.documents[operator]
            # Where a crash left a link in an unapplied vote, the upgrade records standing consent.
            neighbours = [*stored["cells"]["x"]["shared_with"], stored["constraints"]["k"]["cells"][1][0]]
            upgraded = merge_patch(stored, {"cells": {"x": {"shared_with": neighbours}}})
            revision, document = await service.get_document()
            assert revision == self.revisions[operator]
            assert document in map(parse_document, (stored, upgraded) if self.has_open_attempt else (stored,))
            for result in msgspec.convert(self.expected["results"][operator], list[Result]):
                answer = await service.read_assignment(epoch=result.epoch)
                assert msgspec.to_builtins(result).items() <= msgspec.to_builtins(answer).items()
        assert await self.services["b"].patch_document({}, None, ("key-2", b"request")) == 2
        status = await self.client.get_status()
        assert (status.settings.nightly_time, status.settings.timezone) == (None, "Europe/Oslo")
        summaries = [each for each in status.history if each.epoch <= self.stored_epoch]
        for stored, summary in zip(self.expected["history"], summaries, strict=True):
            assert stored.items() <= json.loads(msgspec.json.encode(summary)).items()
        expected_states = {**dict.fromkeys(self.documents, "online"), "former": "revoked"}
        assert await self.get_member_states() == expected_states

    async def verify_epoch(self, after, expected_verdict="solved"):
        """Check the first epoch above `after` that covers every saved revision, and return its number."""

        async def read_results():
            results = [await service.read_assignment() for service in self.services.values()]
            is_covered = all(result.status != "pending" for result in results)
            return (
                is_covered and all(result.epoch == results[0].epoch > after for result in results) and results
            )

        results = await wait_until(read_results)
        assert {result.operator: result.revision for result in results} == self.revisions
        documents, lines = self.documents, [msgspec.to_builtins(result) for result in results]
        if expected_verdict == "partial":
            # Only a has refuted revisions. Its revision in force gives x the domain [4].
            assert [line["refuted_count"] for line in lines] == [1] * len(lines)
            assert lines[0]["status"] == "unsatisfiable"
            assert "cells.x" in lines[0].pop("held", ["cells.x"])  # A stored result has none.
            lines[0] |= {**lines[0].pop("in_force"), "status": "solved"}
            documents = merge_patch(documents, {"a": {"cells": {"x": {"channels": [4]}}}})
        verification = verify_results(
            documents.values(), [{**line, "revision": 1, "refuted_count": 0} for line in lines]
        )
        assert (verification.outcome, verification.verdict) == ("accepted", "solved"), verification
        return verification.epoch

    async def check_unchanged_channels(self):
        await self.verify_epoch(self.stored_epoch)
        for operator, service in self.services.items():
            stored = self.expected["results"][operator][-1]
            assert (await service.read_assignment()).assignment == stored["assignment"]

    async def solve_change(self, operator, channels):
        epoch = (await self.client.get_status()).epoch
        patch = {"cells": {"x": {"channels": channels}}}
        self.documents[operator] = merge_patch(self.documents[operator], patch)
        self.revisions[operator] += 1
        await self.services[operator].patch_document(patch)
        return await self.verify_epoch(epoch)

    async def check_new_epochs(self):
        """Solve a change and a nightly run, in the stored history and without any agent's recovery."""
        epoch = await self.solve_change("a", [7])
        await self.client.request_solve("nightly")
        await self.verify_epoch(epoch)
        assert not self.replicas[0].leadership.get_core_counters()["new_history_count"]
        metrics = self.host.get_metrics()
        assert not {name: metrics[name] for name in RECOVERY_METRICS if metrics.get(name)}
        assert not self.replicas[0].counters["leader_failures"]

    async def confirm_document(self, operator):
        """Apply the latest document of the frozen `operator`."""
        service = self.services[operator]
        await wait_until(lambda: service.get_status().state == "frozen")
        edit = create_replacement(parse_document(self.documents[operator]), confirmed=CHANGE_KINDS)
        self.revisions[operator] = (await service.edit_document(edit)).revision

    def restore_operator_backup(self):
        self.confirms_registry = True
        directory = OperatorDirectory(self.path / "agents" / "a")
        directory.create_token()
        with contextlib.closing(sqlite3.connect(self.path / "a.backup", isolation_level=None)) as backup:
            for (name,) in backup.execute("SELECT name FROM files WHERE name != 'checksum'").fetchall():
                content = (directory.path / name).read_bytes()
                backup.execute("UPDATE files SET content = ? WHERE name = ?", (content, name))
            checksum = compute_released_checksum(backup)
            backup.execute("UPDATE files SET content = ? WHERE name = 'checksum'", (checksum,))
        shutil.rmtree(directory.path)
        assert agent_backup.restore_backup(self.path / "a.backup", directory) == "a"

    async def restore_registry_backup(self):
        backup_path = self.path / "registry.backup"
        fields = msgspec.msgpack.decode(gzip.decompress(backup_path.read_bytes()))
        fields["authority_hash"] = hash_authority(self.authority.certificate_pem)
        fields["rows"].pop("rotation/latest", None)
        backup_path.write_bytes(gzip.compress(msgspec.msgpack.encode(fields)))
        for pattern in ("registry.sqlite*", "last-epoch", "revocations.json"):
            for path in self.directories[0].path.glob(pattern):
                path.unlink()
        registry = self.open_registry()
        await registry_backup.restore_backup(
            registry_backup.read_backup(backup_path, self.authority), registry
        )
        await registry.close()

    async def solve_channels(self, operator, cell, channels):
        """Return the result of `operator` once `cell` has the domain `channels`."""
        revision = await self.services[operator].patch_document({"cells": {cell: {"channels": channels}}})
        return await self.services[operator].read_assignment(revision=revision)

    async def read_explanations(self):
        return {operator: await service.get_explanation() for operator, service in self.services.items()}


@parametrize_fixtures("solved")
@run_async
async def test_solved_epochs_are_served(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.check_stored_data()
        await cooperative.check_unchanged_channels()
        await cooperative.check_new_epochs()


@parametrize_fixtures("refuted")
@run_async
async def test_stored_refutation_is_explained_and_audited(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.check_stored_data()
        epoch = await cooperative.verify_epoch(0, "partial")
        expected = {
            operator: msgspec.convert({**stored, "epoch": epoch, "is_own": operator == "a"}, Explanation)
            for operator, stored in cooperative.expected["explanations"].items()
        }
        assert await cooperative.read_explanations() == expected
        audit = await cooperative.client.audit_refutation()
        assert audit.state == "verified" and audit.depth > 1
        audited = await cooperative.read_explanations()  # A late report can add epochs.
        assert {
            name: msgspec.structs.replace(each, epoch=epoch) for name, each in audited.items()
        } == expected
        await cooperative.check_new_epochs()


@pytest.mark.parametrize(("release", "name"), [("12c98d1", "counted")])
@run_async
async def test_unreadable_proof_is_derived_again(tmp_path, release, name):
    """Its claims list channels, and have a format that no message of this release has."""
    async with StoredCooperative(tmp_path, release, name) as cooperative:

        async def is_refuted_again():
            status = await cooperative.client.get_status()
            return (status.history[-1].kind, status.verdict) == ("change", "partial")

        await wait_until(is_refuted_again)
        for operator, service in cooperative.services.items():
            result, stored = await service.read_assignment(), cooperative.expected["results"][operator][-1]
            assert (result.status, result.revision) == (stored["status"], stored["revision"])
            assert result.assignment == stored.get("assignment")
        assert (await cooperative.client.audit_refutation()).state == "verified"
        assert (await cooperative.solve_channels("a", "w0", [14])).status == "solved"


@pytest.mark.parametrize("name", ["counted"])
@pytest.mark.parametrize("release", ["9229f1d0", *RELEASES_WITH_RECORDS])
@run_async
async def test_stored_counting_proof_is_audited(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        assert (await cooperative.services["a"].read_assignment()).status == "unsatisfiable"
        assert (await cooperative.client.audit_refutation()).state == "verified"
        assert (await cooperative.solve_channels("a", "w0", [14])).status == "solved"


@parametrize_fixtures("earlier-terms")
@run_async
async def test_accepted_terms_lock_and_band_plan_still_bind(tmp_path, release, name):
    """The cell y of c is locked on 30. It accepted distance 3 from a's y, which a has since edited to 1."""
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.check_stored_data()
        assert (await cooperative.solve_channels("a", "y", [32])).status == "unsatisfiable"
        result = await cooperative.solve_channels("a", "y", [28, 27])
        assert (result.status, result.unbound, result.assignment["y"]) == ("incomplete", ("m",), 27)
        with pytest.raises(InputError, match="outside the band plan"):
            await cooperative.solve_channels("a", "y", [100])


@parametrize_fixtures("held-and-claimed")
@run_async
async def test_variant_stays_in_force_and_a_claim_stays_reserved(tmp_path, release, name):
    """The target of b/x is channel 4, on which a/x was last confirmed."""
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        a, b = (cooperative.services[operator] for operator in "ab")

        async def read_state():
            return (await b.radios.read_status()).cells["x"].state

        async def is_cleared():
            return await read_state() == "retune_due"

        await cooperative.check_stored_data()
        result = await a.read_assignment()
        assert (result.channels["x"], result.channels["late"], list(result.held)) == (5, 9, ["cells.x"])
        assert await read_state() == "waiting"
        await a.radios.confirm_radios(Confirmation(channels={"x": 5}))
        await wait_until(is_cleared)


@parametrize_fixtures("mirrored-and-watched")
@run_async
async def test_mirror_is_restored(tmp_path, release, name):
    extract_fixture(tmp_path / "stored", release, name)
    restored = OperatorDirectory(tmp_path / "restored")
    arguments = (f"--data-dir={restored.path}", f"--recovery-key={tmp_path / 'stored' / 'recovery-key'}")
    command = [sys.executable, "-m", "chanmesh", "restore", tmp_path / "stored" / "mirror", *arguments]
    subprocess.run(command, check=True)
    cooperative = StoredCooperative(tmp_path / "running", release, name)
    cooperative.confirms_registry = True
    for path in (directory := cooperative.path / "agents" / "a").glob("store.sqlite*"):
        path.unlink()
    with contextlib.closing(sqlite3.connect(restored.store_path, isolation_level=None)) as store:
        store.execute("DELETE FROM entries WHERE key = ?", (COOPERATIVE_KEY.encode(),))
    shutil.copy(restored.store_path, directory)
    async with cooperative:
        assert (await cooperative.services["a"].get_document())[1] == parse_document(
            cooperative.documents["a"]
        )
        assert (await cooperative.services["a"].read_assignment()).assignment["x"] == 5
        await cooperative.solve_change("a", [7])


@parametrize_fixtures("mirrored-and-watched")
@run_async
async def test_hook_resumes_from_its_state_file_and_gets_only_the_next_retuning(tmp_path, release, name):
    log_path = tmp_path / "events.jsonl"

    def list_changes():
        lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
        changes = (item for line in lines if line for item in json.loads(line)["changes"].items())
        return [(cell, old, new) for cell, (old, new) in changes if old != new]

    async with StoredCooperative(tmp_path, release, name) as cooperative:
        watch = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "chanmesh", "watch", "--confirm", f"--exec=(cat; echo) >> {log_path}"),
            *(f"--state={tmp_path / 'watch.json'}", "--operator=a", f"--data-dir={tmp_path / 'agents'}"),
        )
        cooperative.push_async_callback(watch.wait)
        cooperative.callback(watch.terminate)

        async def is_watched():
            return (await cooperative.services["a"].radios.read_status()).watcher == "confirming"

        await wait_until(is_watched)
        await cooperative.solve_change("a", [7])
        assert await wait_until(list_changes) == [("x", 5, 7)]


@parametrize_fixtures("withdrawals")
@run_async
async def test_schedule_and_mode_are_kept(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        schedule = (await cooperative.client.get_status()).band_plan_schedule
        assert schedule == msgspec.convert(cooperative.expected["schedule"], PlanSchedule)
        assert schedule.announcement and schedule.deadline and schedule.is_observing
        for operator, service in cooperative.services.items():
            stored = cooperative.expected["results"][operator][-1]
            assert (await service.read_assignment()).assignment == stored["assignment"]
            assert (await service.get_document())[0] == cooperative.revisions[operator]


@parametrize_fixtures("excluded")
@run_async
async def test_excluded_constraints_are_listed_from_a_store_and_from_the_log(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:

        async def are_listed():
            results = {peer: await cooperative.services[peer].read_assignment() for peer in "be"}
            return all(result.excluded == (f"a/{peer}",) for peer, result in results.items())

        await wait_until(are_listed)


@parametrize_fixtures("mail")
@run_async
async def test_offline_operator_opens_its_stored_mail(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.check_stored_data()
        await cooperative.check_unchanged_channels()
        assert cooperative.services["e"].counters["link_update_count"] >= 1
        # Only the mail says that a/x has moved to channel 5.
        await cooperative.solve_change("e", [5, 6])
        await cooperative.check_new_epochs()


@parametrize_fixtures("open-change", "open-cold-solve")
@run_async
async def test_open_attempt_is_solved(tmp_path, release, name):
    kind = "change" if name == "open-change" else "cold"
    async with StoredCooperative(tmp_path, release, name) as cooperative:

        async def is_decided():
            return kind in [
                item.kind for item in await cooperative.client.list_epochs(cooperative.stored_epoch)
            ]

        await wait_until(is_decided)
        await cooperative.verify_epoch(cooperative.stored_epoch)
        await cooperative.check_stored_data()
        await cooperative.check_new_epochs()


@parametrize_fixtures("open-refutation")
@run_async
async def test_open_attempt_is_refuted_and_audited(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.verify_epoch(cooperative.stored_epoch, "partial")
        assert (await cooperative.client.audit_refutation()).state == "verified"
        for explanation in (await cooperative.read_explanations()).values():
            assert explanation.is_complete and "x" in explanation.cells and "k" in explanation.constraints
        await cooperative.check_stored_data()
        await cooperative.check_new_epochs()


@parametrize_fixtures("unapplied-epoch", "unapplied-refutation")
@run_async
async def test_decided_epoch_is_applied(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        await cooperative.verify_epoch(0, get_verdict(name))
        for operator, service in cooperative.services.items():
            result = await service.read_assignment(epoch=cooperative.stored_epoch)
            expected_status = cooperative.expected["history"][-1]["verdict"]
            if expected_status == "partial":
                expected_status = "unsatisfiable" if operator == "a" else "solved"
            assert (result.status, result.revision) == (expected_status, cooperative.revisions[operator])
        await cooperative.check_stored_data()
        await cooperative.check_new_epochs()


@parametrize_fixtures("implicit-consent", "implicit-consent-mail")
@run_async
async def test_constraints_without_shared_with_still_bind(tmp_path, release, name):
    """The constraints between a and c bound because each declared one on the other's cell."""
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        services = cooperative.services
        assert (await services["c"].read_assignment()).assignment["y"] == 23
        # The constraint of a excludes channel 23 from c/y, and that of c excludes 20 and 22.
        if name == "implicit-consent-mail":
            assert (await cooperative.solve_channels("a", "z", [23])).status == "unsatisfiable"
            assert (await cooperative.solve_channels("a", "z", [20])).status == "solved"
        assert (await cooperative.solve_channels("a", "y", [24])).status == "solved"
        result = await services["c"].read_assignment()
        assert (result.status, result.assignment["y"]) == ("solved", 21)
        result = await cooperative.solve_channels("d", "x", [8])
        assert (result.status, list(result.unbound)) == ("incomplete", ["u"])


@parametrize_fixtures("backups")
@run_async
async def test_operator_backup_is_restored(tmp_path, release, name):
    cooperative = StoredCooperative(tmp_path, release, name)
    cooperative.restore_operator_backup()
    async with cooperative:
        await cooperative.check_stored_data()
        await cooperative.check_new_epochs()


@parametrize_fixtures("backups")
@run_async
async def test_registry_backup_is_restored(tmp_path, release, name):
    cooperative = StoredCooperative(tmp_path, release, name)
    await cooperative.restore_registry_backup()
    async with cooperative:
        await cooperative.check_unchanged_channels()
        await cooperative.check_stored_data()
        await cooperative.solve_change("a", [7])


@pytest.mark.parametrize("is_registry", [False, True])
@pytest.mark.parametrize("name", ["refuted", "mail", "open-change", "unapplied-epoch"])
@pytest.mark.parametrize(
    "release", ["a9e4e19", "12c98d1", "1900b0f", "4406ac5", "9229f1d0", *RELEASES_WITH_RECORDS]
)
@run_async
async def test_backup_of_unfinished_work_is_restored(tmp_path, release, name, is_registry):
    cooperative = StoredCooperative(tmp_path, release, name)
    if is_registry:
        await cooperative.restore_registry_backup()
    else:
        cooperative.restore_operator_backup()
    async with cooperative:
        await cooperative.verify_epoch(cooperative.stored_epoch if is_registry else 0, get_verdict(name))
        await cooperative.solve_change("a", [7])


@parametrize_fixtures(
    "lost-document", "open-rejoin", "lost-link", "open-rebuild", "remembered-link", "old-store"
)
@run_async
async def test_unfinished_recovery_is_finished(tmp_path, release, name):
    async with StoredCooperative(tmp_path, release, name) as cooperative:
        services = cooperative.services
        # An earlier release has no record, so a store without its state needs a confirmed document.
        is_frozen = name in ("lost-document", "old-store") or (release, name) == ("9229f1d0", "lost-link")
        if is_frozen or (name == "open-rejoin" and release not in RELEASES_WITH_RECORDS):
            await cooperative.confirm_document("c")

        async def is_solved():
            return {(await service.read_assignment()).status for service in services.values()} == {"solved"}

        await wait_until(is_solved)
        for operator, service in services.items():
            stored = cooperative.expected["results"][operator][-1]["assignment"]
            assert (await service.read_assignment()).assignment["x"] == stored["x"]
        await cooperative.solve_change("d", [7])


@parametrize_fixtures("unapplied-epoch")
@run_async
async def test_last_epoch_of_a_registry_backup_is_served(tmp_path, release, name):
    cooperative = StoredCooperative(tmp_path, release, name)
    await cooperative.restore_registry_backup()
    async with cooperative:
        for operator, service in cooperative.services.items():
            result = await service.read_assignment(epoch=cooperative.stored_epoch)
            assert (result.status, result.revision) == ("solved", cooperative.revisions[operator])


@run_async
async def test_unsatisfiable_epoch_that_a_killed_agent_had_not_stored_stays_unsatisfiable(tmp_path):
    cooperative = StoredCooperative(tmp_path, "a9e4e19", "refuted")
    epoch, registry = cooperative.stored_epoch, cooperative.open_registry()
    lease = await registry.elect_leader("test.invalid:1")
    header = msgspec.msgpack.decode((await lease.read_rows())[CORE_PREFIX + "header"])
    header[3] = epoch + 1
    rows = {"header": header, "unsatisfiable": [(epoch, epoch + 1)]}
    await lease.commit({CORE_PREFIX + key: msgspec.msgpack.encode(row) for key, row in rows.items()})
    await lease.release()
    await registry.close()
    async with cooperative:
        for service in cooperative.services.values():
            assert (await service.read_assignment(epoch=epoch + 1)).status == "unsatisfiable"


@run_async
async def test_released_registry_names_the_cooperative_of_its_stores(tmp_path):
    """`StoredCooperative` deletes both rows. A leader stops if the registry's names another cooperative."""
    extract_fixture(tmp_path, "4406ac5", "refuted")
    registry = SqliteRegistry(tmp_path / "replica0" / "registry.sqlite")
    row = Table("rotation", Rotation, await registry.read_rows(), {})["latest"]
    await registry.close()
    with contextlib.closing(sqlite3.connect(tmp_path / "agents" / "a" / "store.sqlite")) as store:
        assert read_cooperative_id(store) == pki.parse_cooperative_id(row.certificate_pem) != b""
