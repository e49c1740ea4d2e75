"""Real agents and a real coordinator in one event loop, on loopback sockets."""

import asyncio
import contextlib
import shutil
import sqlite3
import stat
import subprocess
import sys
import threading

import pytest

from chanmesh.agent.backup import create_backup, restore_backup
from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.host import Host
from chanmesh.agent.store import DatabaseReader, StorageError, Store
from chanmesh.core.agent import Agent
from chanmesh.errors import ChanmeshError, RevisionMismatchError, UndecidedError
from chanmesh.wire.control import Vote
from tests.support.control_plane import Cooperative, create_document, wait_until
from tests.support.hosts import create_patch, provision_operators, run_solved_pair
from tests.support.transport import run_async


class CommitGate:
    """Holds each commit of one operator until `is_open` is set."""

    def __init__(self, monkeypatch, operator):
        self.is_reached, self.is_open = threading.Event(), threading.Event()
        commit = Store.commit

        def commit_when_open(store):
            if store.path.parent.name == operator:
                self.is_reached.set()
                self.is_open.wait(60)
            commit(store)

        monkeypatch.setattr(Store, "commit", commit_when_open)


@run_async
async def test_change_is_saved_without_a_coordinator_and_survives_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.05)
    settings = provision_operators(tmp_path)
    async with Host(settings) as host:
        service = host.services["a"]
        assert await service.replace_document(create_document("a", "b")) == 1
        assert await service.patch_document(create_patch("south"), 1, ("key", b"request")) == 2
        with pytest.raises(RevisionMismatchError):
            await service.patch_document(create_patch("west"), if_match=1)
        with pytest.raises(UndecidedError):
            await service.read_assignment()
    async with Host(settings) as host:
        service = host.services["a"]
        assert await service.patch_document(create_patch("south"), 1, ("key", b"request")) == 2
        revision, document = await service.get_document()
        assert (revision, set(document.cells)) == (2, {"north", "south"})


@run_async
async def test_no_request_sees_a_revision_before_its_commit(tmp_path, monkeypatch):
    async with Host(provision_operators(tmp_path)) as host:
        service, document = host.services["a"], create_document("a", "b")
        gate = CommitGate(monkeypatch, "a")
        write = asyncio.create_task(service.replace_document(document, None, ("key", b"request")))
        await wait_until(gate.is_reached.is_set)
        replay = asyncio.create_task(service.replace_document(document, None, ("key", b"request")))
        read = asyncio.create_task(service.get_document())
        assert await host.services["b"].replace_document(create_document("b", "a")) == 1
        assert not any(task.done() for task in (write, replay, read))
        gate.is_open.set()
        assert await asyncio.gather(write, replay, read) == [1, 1, (1, document)]


@run_async
async def test_vote_leaves_only_after_its_candidate_is_committed(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, _):
        committed_values, votes = [], []
        commit, send_control = Store.commit, host.send_control

        def record_commit(store):
            rows = store.scan("")
            commit(store)
            committed_values.extend(key.encode() + value for key, value in rows)

        def record_vote(operator, message):
            if isinstance(message, Vote) and message.vote_id:
                identifiers = (message.vote_id, message.vote_id.hex().encode())
                votes.append(any(name in row for row in committed_values for name in identifiers))
            send_control(operator, message)

        monkeypatch.setattr(Store, "commit", record_commit)
        monkeypatch.setattr(host, "send_control", record_vote)
        revision = await host.services["a"].patch_document(create_patch("south"))
        assert (await host.services["a"].read_assignment(revision=revision)).status == "solved"
        assert set(votes) == {True}


@run_async
async def test_new_channels_are_given_only_once_they_are_on_disk(tmp_path, monkeypatch):
    async with Cooperative(tmp_path) as cooperative:
        settings = provision_operators(tmp_path / "agents", cooperative.addresses, cooperative.authority)
        async with Host(settings) as host:
            commit, service, is_read_started = Store.commit, host.services["a"], threading.Event()

            def commit_unless_in_force(store):
                if store.path.parent.name == "a" and host.runners["a"].core.in_force:
                    is_read_started.wait(60)
                    raise StorageError("the disk is full")
                commit(store)

            with monkeypatch.context() as patch:
                patch.setattr(Store, "commit", commit_unless_in_force)
                await service.replace_document(create_document("a", "b"))
                await wait_until(lambda: host.runners["a"].core.in_force)
                assert service.get_status().last_known is None
                asyncio.get_running_loop().call_soon(is_read_started.set)
                with pytest.raises(UndecidedError, match="cannot write the channels of epoch"):
                    await service.read_assignment(epoch=host.runners["a"].core.applied_epoch)
            await wait_until(lambda: service.is_ready)
            assert (await service.read_assignment(revision=1)).assignment


@run_async
async def test_full_disk_refuses_the_change_and_the_agent_recovers(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        service, connection = host.services["a"], host.runners["a"]._store._connection
        connection.execute("PRAGMA max_page_count = 20")
        large_patch = {"cells": {f"c{index}": {"channels": list(range(1000))} for index in range(100)}}
        with pytest.raises(StorageError, match="full"):
            await service.patch_document(large_patch)
        await wait_until(lambda: service.is_ready)
        assert await service.get_document() == (1, create_document("a", "b"))
        assert host.get_metrics()["storage_error_count"] == 1
        assert await service.patch_document(create_patch("south")) == 2
        assert set((await service.read_assignment(revision=2)).assignment) == {"north", "south"}


@run_async
async def test_exception_restarts_one_agent_and_its_long_poll_continues(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        cores = {operator: runner.core for operator, runner in host.runners.items()}
        epoch = (await host.services["a"].read_assignment()).epoch
        poll = asyncio.create_task(host.services["a"].read_assignment(after=epoch, timeout_s=60))
        await host.services["a"].read_assignment()
        cores["a"].step = lambda now: 1 / 0
        with pytest.raises(ChanmeshError, match="internal error"):
            await host.services["a"].patch_document(create_patch("lost"))
        await host.services["b"].patch_document(create_patch("south"))
        result = await poll
        assert (result.epoch > epoch, result.revision, set(result.assignment)) == (True, 1, {"north"})
        assert host.runners["a"].core is not cores["a"]
        assert host.runners["b"].core is cores["b"]


@run_async
async def test_saved_entry_that_fails_every_step_can_be_removed(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, _):
        service, step = host.services["a"], Agent.step

        def step_or_fail(agent, *arguments, **options):
            if "huge" in agent.document.cells:
                raise MemoryError
            return step(agent, *arguments, **options)

        await service.patch_document(create_patch("huge"))
        monkeypatch.setattr(Agent, "step", step_or_fail)
        host.runners["a"].request_step()
        await wait_until(lambda: host.get_metrics().get("core_error_count", 0) > 2)
        revision = await service.patch_document({"cells": {"huge": None}})
        assert set((await service.read_assignment(revision=revision)).assignment) == {"north"}


@run_async
async def test_malformed_messages_are_counted_and_the_next_change_is_decided(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        payloads = [b"", b"\xc1", b"\x91" * 100_000, b"\x92\x00\xa1\xff", b"\xdd\xff\xff\xff\xff"]
        for payload in payloads:
            host.send_peer("b", "a", payload)
        revision = await host.services["a"].patch_document(create_patch("south"))
        assert (await host.services["a"].read_assignment(revision=revision)).status == "solved"
        metrics = host.get_metrics()
        assert (metrics["malformed_message_count"], metrics.get("core_error_count", 0)) == (len(payloads), 0)


@run_async
async def test_inbox_is_bounded(tmp_path, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.runner.MAX_INBOX_MESSAGE_COUNT", 10)
    async with Host(provision_operators(tmp_path)) as host:
        for _ in range(25):
            host.on_peer_message("b", "a", b"")
        metrics = host.get_metrics()
        assert (metrics["inbox_messages"], metrics["inbox_dropped_message_count"]) == (10, 15)


@run_async
async def test_long_poll_times_out_with_the_latest_epoch_or_says_that_it_is_cut_off(tmp_path):
    async with run_solved_pair(tmp_path) as (host, cooperative):
        service = host.services["a"]
        latest = await service.read_assignment()
        assert (await service.read_assignment(after=latest.epoch + 100, timeout_s=0.05)).status == "solved"
        poll = asyncio.create_task(service.read_assignment(after=latest.epoch + 100, timeout_s=2))
        await service.read_assignment()
        await cooperative.stop_replica()
        with pytest.raises(UndecidedError):
            await poll
        assert await service.read_assignment(epoch=latest.epoch) == latest


def test_command_locks_its_directory_keeps_files_private_and_stops_on_sigterm(tmp_path):
    provision_operators(tmp_path, operators="a")
    directory = OperatorDirectory(tmp_path / "a")
    directory.path.chmod(0o755)
    command = [sys.executable, "-m", "chanmesh", "agent", f"--data-dir={directory.path}"]
    command += ["--listen=127.0.0.1:0", "--api-listen=127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, umask=0) as process:
        try:
            assert any('"agent started"' in line for line in process.stderr)
            second = subprocess.run(command, capture_output=True, text=True, timeout=60)
            assert (second.returncode, "in use" in second.stderr) == (1, True)
            assert directory.read_endpoints().pid == process.pid
            assert stat.S_IMODE(directory.path.stat().st_mode) == 0o700
            assert {stat.S_IMODE(path.stat().st_mode) for path in directory.path.iterdir()} == {0o600}
            process.terminate()
            assert process.wait(60) == 0
        finally:
            process.kill()
    assert not (directory.path / "store.sqlite-wal").exists()


@run_async
async def test_saturated_host_postpones_only_the_votes_of_a_cold_solve(tmp_path, monkeypatch):
    async with run_solved_pair(tmp_path) as (host, cooperative):
        scheduler, service = host._runtime.scheduler, host.services["a"]
        monkeypatch.setattr("chanmesh.agent.commit_pool.MAX_BACKGROUND_DEPTH", 0)
        scheduler.set_background_paused(True)
        result = await service.read_assignment(revision=await service.patch_document(create_patch("south")))
        assert result.status == "solved"
        vote_count = host.get_metrics()["vote_count"]
        await cooperative.client.request_solve("cold")
        await wait_until(lambda: all(runner._vote_job.state for runner in host.runners.values()))
        assert host.get_metrics()["vote_count"] == vote_count
        monkeypatch.undo()
        scheduler.set_background_paused(False)
        assert (await service.read_assignment(after=result.epoch)).epoch == result.epoch + 1


@run_async
async def test_applied_epoch_is_committed_without_a_further_request(tmp_path, monkeypatch):
    monkeypatch.setattr("chanmesh.agent.runner.LAZY_COMMIT_DELAY_S", 0.05)
    async with run_solved_pair(tmp_path) as (host, _):
        runner = host.runners["a"]
        for cell in ("south", "west"):
            revision = await host.services["a"].patch_document(create_patch(cell))
            await host.services["a"].read_assignment(revision=revision)
            await wait_until(lambda: not runner._store.has_staged_writes and not runner._is_committing)
            assert Agent("a", runner._store).get_result().revision == revision


@run_async
async def test_leader_pushes_epochs_only_while_a_client_follows_them(tmp_path):
    async with run_solved_pair(tmp_path) as (host, _):
        service, session = host.services["a"], host.runners["a"].core.session
        epoch = (await service.read_assignment()).epoch
        poll = asyncio.create_task(service.read_assignment(after=epoch, timeout_s=60))
        await wait_until(lambda: session.is_following)
        await host.services["b"].patch_document(create_patch("south"))
        assert (await poll).epoch > epoch
        await wait_until(lambda: not session.is_following)


def read_durable_epoch(path):
    with contextlib.closing(sqlite3.connect(path / "store.sqlite")) as connection:
        return Agent(path.name, DatabaseReader(connection)).applied_epoch


@run_async
async def test_reported_epoch_is_on_disk(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        settings = provision_operators(tmp_path / "agents", cooperative.addresses, cooperative.authority)
        async with Host(settings) as host:
            for operator, neighbour in ("ac", "bd"):
                revision = await host.services[operator].replace_document(
                    create_document(operator, neighbour)
                )
                await host.services[operator].read_assignment(revision=revision)
                epoch = (await host.services["a"].read_assignment()).epoch
                assert read_durable_epoch(tmp_path / "agents" / "a") >= epoch > 0


@run_async
async def test_store_of_another_cooperative_is_refused(tmp_path):
    first, second = (provision_operators(tmp_path / name, operators="a") for name in ("first", "second"))
    async with Host(first) as host:
        await host.services["a"].replace_document(create_document("a", "b"))
    create_backup(OperatorDirectory(tmp_path / "first" / "a"), tmp_path / "a.backup")
    with pytest.raises(ChanmeshError, match="another cooperative"):
        restore_backup(tmp_path / "a.backup", OperatorDirectory(tmp_path / "second" / "a"))
    shutil.copy(tmp_path / "first" / "a" / "store.sqlite", tmp_path / "second" / "a")
    with pytest.raises(ChanmeshError, match="another cooperative"):
        async with Host(second):
            pass
