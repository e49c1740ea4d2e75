"""Creates operators' data directories. A large cluster's are split over worker processes."""

import math
import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.store_setup import create_first_store
from chanmesh.errors import ChanmeshError
from chanmesh.net.pki import Authority, Credentials, Role, create_generation
from chanmesh.testing.launcher.layout import count_cores

OPERATORS_PER_BATCH = 250
"""The minimum. A worker takes about as long to start as to enrol these."""


class Enrolment(msgspec.Struct, frozen=True, array_like=True):
    operator: str
    directory: str
    coordinators: list[str]


def provision_operator(
    authority: Authority, operator: str, directory: Path, coordinators: Sequence[str]
) -> Credentials:
    """Enrol an operator without a token, a running coordinator or an fsync.

    The key is made where the authority's key is. The coordinator records the member at its first connection.
    """
    key = Ed25519PrivateKey.generate()
    certificate = authority.issue_certificate(
        Role.OPERATOR, operator, key.public_key().public_bytes_raw(), create_generation()
    )
    credentials = Credentials(directory, key, certificate)
    credentials.save(authority.certificate_pem, coordinators, is_durable=False)
    return credentials


def enrol_operators(authority_directory: Path, enrolments: Sequence[Enrolment]) -> Iterator[dict[str, str]]:
    """Yield the operators' API tokens, in batches."""
    batch_size = max(OPERATORS_PER_BATCH, math.ceil(len(enrolments) / count_cores()))
    batch_count = math.ceil(len(enrolments) / batch_size)
    if batch_count <= 1:
        yield _enrol_batch(authority_directory, enrolments)
        return

    def run_worker(index: int) -> dict[str, str]:
        start = index * batch_size
        batch = msgspec.json.encode(enrolments[start : start + batch_size])
        command = [sys.executable, "-m", "chanmesh.testing.launcher.keys", str(authority_directory)]
        worker = subprocess.run(command, input=batch, capture_output=True)
        if worker.returncode:
            raise ChanmeshError(
                f"cannot create the operators' keys: {worker.stderr.decode(errors='replace')}"
            )
        return msgspec.json.decode(worker.stdout, type=dict[str, str])

    with ThreadPoolExecutor(count_cores()) as executor:
        yield from executor.map(run_worker, range(batch_count))


def _enrol_batch(authority_directory: Path, enrolments: Sequence[Enrolment]) -> dict[str, str]:
    authority = Authority.load(authority_directory)
    tokens = {}
    for enrolment in enrolments:
        path = Path(enrolment.directory)
        provision_operator(authority, enrolment.operator, path, enrolment.coordinators)
        create_first_store(OperatorDirectory(path), enrolment.operator)
        tokens[enrolment.operator] = OperatorDirectory(path).create_token(is_durable=False)
    return tokens


def main() -> None:
    enrolments = msgspec.json.decode(sys.stdin.buffer.read(), type=list[Enrolment])
    sys.stdout.buffer.write(msgspec.json.encode(_enrol_batch(Path(sys.argv[1]), enrolments)))


if __name__ == "__main__":
    main()
