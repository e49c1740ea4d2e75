"""Joining and leaving the cooperative, as seen from the operator's machine."""

import asyncio
import base64
import hashlib
import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self, TypeVar

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from chanmesh.control_protocol import wire
from chanmesh.control_protocol.band_plan_file import save_band_plan
from chanmesh.control_protocol.policy import Policy
from chanmesh.errors import ChanmeshError, InputError, UndecidedError
from chanmesh.files import write_private_file
from chanmesh.net import pki
from chanmesh.net.connection import connect
from chanmesh.net.lineage import is_descendant
from chanmesh.net.tls import TlsContext

Reply = TypeVar("Reply")

_TOKEN_PREFIX = "chanmesh1-"
_CHECKSUM_BYTES = 4
_HASH_BYTES = 32
_REPLICA_TIMEOUT_S = 10.0


class Token(msgspec.Struct, frozen=True, array_like=True):
    """A one-time invitation. It pins the authority, so that the secret reaches only a real coordinator."""

    operator: str
    secret: bytes
    authority_hash: bytes
    coordinators: tuple[str, ...]
    is_first: bool = False
    """The invitation is for a new name, so no earlier store of the operator exists."""

    def encode(self) -> str:
        content = msgspec.msgpack.encode(self)
        checksum = hashlib.sha256(content).digest()[:_CHECKSUM_BYTES]
        return _TOKEN_PREFIX + base64.urlsafe_b64encode(content + checksum).decode().rstrip("=")

    @classmethod
    def decode(cls, text: str) -> Self:
        """Line breaks and spaces, as a mail program inserts them, are ignored."""
        text = "".join(text.split())
        if not text.startswith(_TOKEN_PREFIX):
            raise InputError(f"the token does not start with {_TOKEN_PREFIX!r}")
        try:
            data = base64.urlsafe_b64decode(text.removeprefix(_TOKEN_PREFIX) + "==")
            content, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
            if hashlib.sha256(content).digest()[:_CHECKSUM_BYTES] != checksum:
                raise ValueError("checksum mismatch")
            return msgspec.msgpack.decode(content, type=cls)
        except (ValueError, msgspec.DecodeError) as error:
            raise InputError("the token is incomplete or mistyped; copy all of it") from error


def hash_authority(authority_pem: bytes) -> bytes:
    """Return the concatenated hashes of the certificates in `authority_pem`: two during a rotation."""
    return b"".join(hashlib.sha256(pem).digest() for pem in pki.split_certificates(authority_pem))


def _select_pinned_certificates(authority_pem: bytes, pinned_hash: bytes) -> bytes:
    """Return the certificates in `authority_pem` that `pinned_hash` covers, or raise ConnectionError."""
    hashes = [pinned_hash[start : start + _HASH_BYTES] for start in range(0, len(pinned_hash), _HASH_BYTES)]
    with suppress(ValueError):
        if pinned := [pem for pem in pki.split_certificates(authority_pem) if hash_authority(pem) in hashes]:
            return b"".join(pinned)
    raise ConnectionError("the token is for another cooperative, or predates a rotation of its authority")


async def join_cooperative(
    token: Token, path: Path, timeout_s: float = 30.0, on_enrolled: Callable[[], object] = tuple
) -> None:
    """Make a key in `path`, exchange `token` for its certificate, and complete the data directory.

    The key is saved before it is sent, and the coordinator accepts a used token again for the same key,
    so an interrupted call can be repeated. Each token gets its own key, because the directory may have been
    stolen since an earlier call. An existing store is kept. `on_enrolled` is the last repeatable step.
    """
    token_id = hashlib.sha256(token.secret).hexdigest()[:16]
    pending_path, authority_path = path / f"pending-key-{token_id}.pem", path / f"pending-ca-{token_id}.pem"
    try:
        if (path / pki.IDENTITY_FILE).exists():
            operator = _read_enrolled_operator(path)
            if operator != token.operator:
                raise InputError(f"{path} belongs to {operator!r}, but the token is for {token.operator!r}")
        stored_id = pki.read_cooperative_id(path) if (path / pki.AUTHORITY_FILE).exists() else None
        if (path / pki.AUTHORITY_KEY_FILE).exists():
            raise InputError(f"{path} is a coordinator's directory")
        path.mkdir(mode=0o700, parents=True, exist_ok=True)
        if not pending_path.exists():
            write_private_file(pending_path, pki.encode_key(Ed25519PrivateKey.generate()))
        key = pki.decode_key(pending_path.read_bytes())
        learned_hash = hash_authority(authority_path.read_bytes()) if authority_path.exists() else b""
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except ValueError as error:
        raise InputError(
            f"{path}: {pki.AUTHORITY_FILE}, {pending_path.name} or {authority_path.name} is damaged: {error}"
        ) from error

    async def enrol_at(address: str) -> bytes:
        # This connection is unverified. It carries no secret, and its answer is checked against the token.
        offered_pem = await fetch_authority(address)
        pinned_pem = _select_pinned_certificates(offered_pem, token.authority_hash + learned_hash)
        if stored_id not in (None, pki.parse_cooperative_id(pinned_pem)):
            raise InputError(f"{path} belongs to another cooperative than the token")
        context = TlsContext(pinned_pem)
        if offered_pem != pinned_pem:  # A used token does not delay the end of a rotation.
            verified_pem = await _exchange_frames(address, context, wire.FetchAuthority())
            try:
                write_private_file(authority_path, verified_pem)
            except OSError as error:
                raise InputError(f"{authority_path}: {error.strerror}") from error
        request = wire.Enrol(token.secret, key.public_key().public_bytes_raw())
        return await _exchange_frames(address, context, request)

    reply = await _try_replicas(token.coordinators, enrol_at, timeout_s)
    certificate, policy = msgspec.msgpack.decode(reply, type=tuple[bytes, Policy])
    credentials = pki.Credentials(path, key, certificate)
    public_key = key.public_key().public_bytes_raw()
    if (credentials.operator, credentials.identity.public_key) != (token.operator, public_key):
        raise ChanmeshError(f"the coordinator's certificate is not for the new key of {token.operator!r}")
    save_band_plan(path, policy.band_plan)
    credentials.save(policy.authority_pem, token.coordinators)
    on_enrolled()
    for each in (*path.glob("pending-key*.pem"), *path.glob("pending-ca-*.pem")):
        each.unlink(missing_ok=True)


def _read_enrolled_operator(path: Path) -> str:
    try:
        return pki.Credentials.load(path).operator
    except ChanmeshError as error:
        raise InputError(
            f"{path / pki.IDENTITY_FILE}: cannot load ({error.__cause__}); if it is damaged, delete it and "
            "repeat the command"
        ) from error


async def leave_cooperative(path: Path, timeout_s: float = 30.0) -> None:
    """Revoke the operator's own certificate. Its files stay."""
    context = pki.HostIdentity(pki.Credentials.load(path)).context
    coordinators = pki.read_coordinators(path)
    await _try_replicas(
        coordinators, lambda address: _exchange_frames(address, context, wire.Leave()), timeout_s
    )


async def fetch_authority(address: str) -> bytes:
    """Return the certificates that the replica at `address` claims to trust, oldest first and unverified."""
    return await _exchange_frames(address, TlsContext(None), wire.FetchAuthority())


async def fetch_refusals(address: str, credentials: Sequence[pki.Credentials]) -> list[wire.Rejected]:
    """Return the revocations of `credentials`, if the replica's authority has replaced the one they trust."""
    offered_pem = pki.split_certificates(await fetch_authority(address))[0]
    if not is_descendant(offered_pem, (credentials[0].directory / pki.AUTHORITY_FILE).read_bytes()):
        return []
    request = wire.FetchRefusals([each.certificate for each in credentials])
    reply = await _exchange_frames(address, TlsContext(offered_pem), request)
    return msgspec.msgpack.decode(reply, type=list[wire.Rejected])


async def _exchange_frames(address: str, context: TlsContext, request: wire.HostFrame) -> bytes:
    connection = await connect(address, context, server_hostname=pki.COORDINATOR_SERVER_NAME)
    try:
        wire.send_frame(connection, request)
        while True:
            reply = wire.replica_frame_decoder.decode(await connection.receive())
            if isinstance(reply, wire.Answer):
                break
    except msgspec.DecodeError as error:
        raise ConnectionError(f"malformed reply: {error}") from error
    finally:
        connection.close()
    if reply.error:
        raise (ConnectionError if reply.is_retryable else ChanmeshError)(reply.error)
    return reply.content


async def _try_replicas(
    addresses: Sequence[str], call: Callable[[str], Awaitable[Reply]], timeout_s: float
) -> Reply:
    deadline = time.monotonic() + timeout_s
    errors: dict[str, str] = {}
    while True:
        for address in random.sample(addresses, len(addresses)):
            try:
                async with asyncio.timeout(min(timeout_s, _REPLICA_TIMEOUT_S)):
                    return await call(address)
            except OSError as error:
                errors[address] = str(error) or "timeout"
        if time.monotonic() + 1 > deadline:
            details = "; ".join(f"{address}: {error}" for address, error in errors.items())
            raise UndecidedError(f"no coordinator answered within {timeout_s:g} s ({details})")
        await asyncio.sleep(1)
