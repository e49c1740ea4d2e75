"""The two files that describe a provisioned cluster: one for each machine, and one for its driver."""

from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from chanmesh.errors import InputError
from chanmesh.testing.launcher.layout import ClusterOptions, ProcessSpec

BUNDLE_FILE = "bundle.json"
ACCESS_FILE = "access.json"
DOCUMENTS_FILE = "documents.jsonl"
"""In a bundle: the documents of its operators, until their agents have saved them."""
ETCD_TLS_DIRECTORY = "etcd-tls"

Manifest = TypeVar("Manifest", bound=Struct)


class Bundle(Struct, frozen=True):
    """What one machine runs. Each process's data directory is beside this file, under the process's name."""

    options: ClusterOptions
    processes: tuple[ProcessSpec, ...]
    etcd_members: tuple[ProcessSpec, ...]


class Access(Struct, frozen=True):
    """The address and token of every API. It holds no document and no key."""

    processes: tuple[ProcessSpec, ...]
    operator_tokens: dict[str, str]
    cooperative_token: str


def read_manifest(path: Path, manifest_type: type[Manifest]) -> Manifest:
    try:
        return msgspec.json.decode(path.read_bytes(), type=manifest_type)
    except OSError as error:
        raise InputError(
            f"{path}: {error.strerror}; `chanmesh cluster up` or `chanmesh cluster prepare` creates it"
        ) from error
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
