"""Enrolment, authentication, renewal and revocation over real TLS connections."""

import time

import pytest
from msgspec.structs import replace

from chanmesh.control_client.enrolment import Token, join_cooperative, leave_cooperative
from chanmesh.control_protocol import wire
from chanmesh.errors import ChanmeshError, ConflictError, InputError, UndecidedError
from chanmesh.net import pki
from chanmesh.net.connection import Listener, connect
from chanmesh.net.tls import TlsContext
from chanmesh.testing.launcher.keys import provision_operator
from chanmesh.wire.control import Presence
from tests.support.control_plane import (
    Cooperative,
    create_sync,
    create_token,
    receive_frame,
    reissue_certificate,
    wait_for_solution,
    wait_until,
)
from tests.support.transport import run_async


@run_async
async def test_token_enrols_once(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        assert await cooperative.get_member_states() == {"alder": "invited"}
        await join_cooperative(token, tmp_path / "alder")
        with pytest.raises(ChanmeshError, match="already used"):
            await join_cooperative(token, tmp_path / "other")
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        assert await cooperative.get_member_states() == {"alder": "online"}
        with pytest.raises(ConflictError, match="--replace"):
            await create_token(cooperative, "alder")
        for directory in (tmp_path / "alder", tmp_path / "replica0"):
            assert directory.stat().st_mode & 0o777 == 0o700
            assert {path.stat().st_mode & 0o777 for path in directory.iterdir()} == {0o600}


@run_async
async def test_interrupted_join_can_be_repeated(tmp_path, monkeypatch):
    def fail_save(*arguments):
        raise OSError("disk full")

    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "alder")
        with monkeypatch.context() as patch, pytest.raises(OSError, match="disk full"):
            patch.setattr(pki.Credentials, "save", fail_save)
            await join_cooperative(token, tmp_path / "alder")
        await cooperative.stop_replica()
        await cooperative.start_replica()
        await join_cooperative(token, tmp_path / "alder")
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))


@run_async
async def test_expired_withdrawn_and_unknown_tokens_are_refused(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        expired = await create_token(cooperative, "alder", lifetime_s=1e-4)
        revoked = await create_token(cooperative, "birch")
        await cooperative.client.revoke_member("birch")
        superseded = await create_token(cooperative, "cedar")
        unknown = replace(await create_token(cooperative, "cedar"), secret=bytes(16))
        for token in (expired, revoked, superseded, unknown):
            with pytest.raises(ChanmeshError, match="expired, used or withdrawn"):
                await join_cooperative(token, tmp_path / token.operator)
        assert await cooperative.get_member_states() == {"birch": "revoked", "cedar": "invited"}


def test_token_survives_line_breaks_and_detects_typing_errors():
    token = Token("alder", bytes(range(16)), bytes(range(32)), ("coordinator.example:7410",))
    text = token.encode()
    assert Token.decode(f" {text[:50]}\r\n{text[50:]}\n") == token
    for damaged in (
        text[:-5],
        text[:40] + ("B" if text[40] == "A" else "A") + text[41:],
        text[3:],
        text + "é",
    ):
        with pytest.raises(InputError, match="token"):
            Token.decode(damaged)


@run_async
async def test_token_pins_the_authority(tmp_path):
    async with Cooperative(tmp_path / "a") as cooperative, Cooperative(tmp_path / "b") as other:
        token = replace(await create_token(cooperative, "alder"), coordinators=tuple(other.addresses))
        with pytest.raises(UndecidedError, match="another cooperative"):
            await join_cooperative(token, tmp_path / "alder", timeout_s=0.9)
        with pytest.raises(InputError, match="belongs to 'birch'"):
            await join_cooperative(token, cooperative.provision("birch").directory)


@run_async
async def test_operator_cannot_pose_as_a_coordinator(tmp_path):
    authority = pki.Authority.create()
    alder, birch = (provision_operator(authority, name, tmp_path / name, []) for name in ("alder", "birch"))
    listener = Listener(pki.HostIdentity(alder).context, lambda connection: None)
    await listener.listen("127.0.0.1:0")
    context = pki.HostIdentity(birch).context
    with pytest.raises(ConnectionError, match="mismatch"):
        await connect(listener.address, context, server_hostname=pki.COORDINATOR_SERVER_NAME)
    listener.close()


@run_async
async def test_unenrolled_clients_get_no_session(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        outsider = provision_operator(pki.Authority.create(), "alder", tmp_path / "alder", [])
        (outsider.directory / pki.AUTHORITY_FILE).write_bytes(cooperative.authority.certificate_pem)
        with pytest.raises(ConnectionError):
            await cooperative.open_connection(outsider)
        context = TlsContext(cooperative.authority.certificate_pem)
        anonymous = await connect(cooperative.addresses[0], context)
        wire.send_frame(anonymous, wire.Watch(["alder"]))
        assert "certificate" in (await receive_frame(anonymous)).error
        await wait_until(lambda: anonymous.is_closed)
        assert await cooperative.get_member_states() == {}


@run_async
async def test_host_speaks_only_for_operators_whose_keys_it_holds(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch, expired = map(cooperative.provision, ("alder", "birch", "cedar"))
        reissue_certificate(cooperative.authority, expired, -10)
        foreign = provision_operator(pki.Authority.create(), "birch", tmp_path / "foreign", [])
        connection, challenge = await cooperative.open_connection(alder)
        host_id = alder.identity.public_key
        claims = {
            "another key": wire.Claim("birch", birch.certificate, alder.sign_proof(challenge, host_id)),
            "another challenge": wire.Claim("birch", birch.certificate, birch.sign_proof(bytes(32), host_id)),
            "another host": wire.Claim("birch", birch.certificate, birch.sign_proof(challenge, bytes(32))),
            "another name": wire.Claim("birch", alder.certificate, alder.sign_proof(challenge, host_id)),
            "another authority": wire.Claim(
                "birch", foreign.certificate, foreign.sign_proof(challenge, host_id)
            ),
            "expired": wire.Claim("cedar", expired.certificate, expired.sign_proof(challenge, host_id)),
            "malformed": wire.Claim("birch", birch.certificate[:-9], b""),
        }
        for name, claim in claims.items():
            wire.send_frame(connection, wire.Register("127.0.0.1:1", [claim]))
            assert isinstance(await receive_frame(connection), wire.Rejected), name
        wire.send_frame(
            connection, wire.Register("127.0.0.1:1", [wire.Claim("alder", alder.certificate, b"")])
        )
        assert await receive_frame(connection) == wire.Opened(["alder"])
        wire.send_frame(connection, wire.Renew("birch"))
        wire.send_frame(connection, wire.Send([("birch", create_sync()), ("alder", create_sync())]))
        assert [operator for operator, _ in (await receive_frame(connection)).messages] == ["alder"]
        assert (await cooperative.client.get_status()).online_count == 1


@run_async
async def test_revocation_ends_the_session_and_clears_the_directory(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder = cooperative.provision("alder")
        host = await cooperative.connect_host(alder)
        observer = await cooperative.connect_host(cooperative.provision("birch"))
        await observer.wait_for_entry("alder", host_id=alder.identity.public_key)
        with pytest.raises(InputError, match="did you mean 'alder'"):
            await cooperative.client.revoke_member("aldre")
        await cooperative.client.revoke_member("alder")
        await wait_until(lambda: "revoked" in host.client.rejections.get("alder", ""))
        await observer.wait_for_entry("alder", host_id=b"", address="", presence=Presence.ABSENT)
        returning = cooperative.start_host(alder)
        returning.client.watch(["birch"])
        await wait_until(lambda: returning.client.rejections)
        assert not (host.sessions or returning.sessions or returning.client.entries)
        await join_cooperative(await create_token(cooperative, "alder", is_replacement=True), alder.directory)
        await cooperative.connect_host(pki.Credentials.load(alder.directory))


@run_async
async def test_host_changes_its_id_when_that_certificate_is_revoked(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch, cedar = map(cooperative.provision, ("alder", "birch", "cedar"))
        host = await cooperative.connect_host(alder, birch, cedar)
        await host.wait_for_entry("birch", host_id=alder.identity.public_key)
        await cooperative.client.revoke_member("cedar")
        await wait_until(lambda: host.sessions == {"alder", "birch"})
        await cooperative.client.revoke_member("alder")
        await host.wait_for_entry("birch", host_id=birch.identity.public_key)
        await wait_until(lambda: host.sessions == {"birch"})
        assert host.identity_change_count == 1


@run_async
async def test_enrolment_after_a_lost_disk_revokes_the_old_key(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        old_host = await cooperative.connect_host(cooperative.provision("alder"))
        token = await create_token(cooperative, "alder", is_replacement=True)
        assert old_host.sessions == {"alder"}
        await join_cooperative(token, tmp_path / "new")
        await wait_until(lambda: old_host.client.rejections)
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "new"))
        with pytest.raises(ChanmeshError, match="still a member"):
            await leave_cooperative(tmp_path / "alder")
        assert await cooperative.get_member_states() == {"alder": "online"}


@run_async
async def test_leaving_unbinds_the_neighbours_constraints(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder = await cooperative.start_agent("alder", "birch")
        await wait_for_solution([alder, await cooperative.start_agent("birch", "alder")])
        await leave_cooperative(tmp_path / "birch")
        assert await cooperative.get_member_states() == {"alder": "online", "birch": "revoked"}

        async def read_unbound():
            return (await alder.read_assignment(timeout_s=5)).unbound

        assert list(await wait_until(read_unbound)) == ["k1"]


@run_async
async def test_certificate_is_renewed_after_half_its_lifetime(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        alder, birch, cedar = map(cooperative.provision, ("alder", "birch", "cedar"))
        generation, fresh_certificate = alder.identity.generation, cedar.certificate
        for credentials in (alder, birch):
            reissue_certificate(cooperative.authority, credentials, 100 * pki.DAY_S)
        await cooperative.connect_host(alder, birch, cedar)
        for credentials in (alder, birch):  # They are saved in another thread, in either order.
            await wait_until(lambda own=credentials: own.identity.expires_at > time.time() + 360 * pki.DAY_S)
        saved = pki.Credentials.load(alder.directory).identity
        assert saved.expires_at > time.time() + 360 * pki.DAY_S and saved.generation == generation
        assert cedar.certificate == fresh_certificate


@run_async
async def test_empty_registry_admits_members_and_keeps_revocations(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        epoch, channels = await wait_for_solution(services)
        cedar = cooperative.provision("cedar")
        await cooperative.connect_host(cedar)
        await cooperative.client.revoke_member("cedar")
        await cooperative.stop_replica()
        cooperative.directories[0].registry_path.unlink()
        await cooperative.start_replica()
        assert (await wait_for_solution(services, after=epoch))[1] == channels
        returning = cooperative.start_host(cedar)
        await wait_until(lambda: returning.client.rejections)
        assert await cooperative.get_member_states() == {
            "alder": "online",
            "birch": "online",
            "cedar": "revoked",
        }


@run_async
async def test_old_registry_prefers_the_later_enrolment(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        old_key = cooperative.provision("alder")
        await (await cooperative.connect_host(old_key)).client.close()
        await cooperative.copy_disk()
        await join_cooperative(
            await create_token(cooperative, "alder", is_replacement=True), tmp_path / "new"
        )
        await cooperative.restore_disk()
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "new"))
        returning = cooperative.start_host(old_key)
        await wait_until(lambda: returning.client.rejections)
        assert not returning.sessions


@run_async
async def test_former_members_name_passes_to_no_other_operator(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        for operator in ("alder", "birch"):
            # A withdrawn invitation does not retire the name.
            await create_token(cooperative, operator)
            await cooperative.client.revoke_member(operator)
            await join_cooperative(await create_token(cooperative, operator), tmp_path / operator)
        await cooperative.client.revoke_member("alder")
        await leave_cooperative(tmp_path / "birch")
        for operator in ("alder", "birch"):
            await create_token(cooperative, operator, is_replacement=True)
            await cooperative.client.revoke_member(operator)
            with pytest.raises(ConflictError, match="former member"):
                await create_token(cooperative, operator)


@pytest.mark.parametrize("is_token_reused", [False, True])
@run_async
async def test_old_disk_relearns_a_revocation_from_a_member(tmp_path, is_token_reused):
    async with Cooperative(tmp_path) as cooperative:
        token = await create_token(cooperative, "cedar")
        await cooperative.copy_disk()
        await join_cooperative(token, tmp_path / "cedar")
        await cooperative.client.revoke_member("cedar")
        await (await cooperative.connect_host(cooperative.provision("alder"))).client.close()
        (tmp_path / "disk-copy" / "started").unlink()  # A snapshot of the disk is not seen as a copy.
        await cooperative.restore_disk()
        if is_token_reused:
            await join_cooperative(token, tmp_path / "cedar")
        revoked = await cooperative.connect_host(pki.Credentials.load(tmp_path / "cedar"))
        await cooperative.connect_host(pki.Credentials.load(tmp_path / "alder"))
        assert await cooperative.get_member_states() == {"alder": "online", "cedar": "revoked"}
        await wait_until(lambda: revoked.client.rejections)
        with pytest.raises(ChanmeshError, match="withdrawn"):
            await join_cooperative(token, tmp_path / "cedar")


@run_async
async def test_certificates_issued_while_the_clock_was_ahead_are_valid(tmp_path, monkeypatch):
    cooperative, get_time = Cooperative(tmp_path), time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + 30 * pki.DAY_S)
    async with cooperative:
        credentials = cooperative.provision("alder")
        monkeypatch.undo()
        connection, _ = await cooperative.open_connection(credentials)
        assert not connection.is_closed
