"""Operators' data directories and backups, without a running agent."""

import contextlib
import sqlite3

from click.testing import CliRunner

from chanmesh.agent.directory import OperatorDirectory
from chanmesh.agent.store import Store
from chanmesh.cli.main import main
from chanmesh.net import pki
from chanmesh.testing.launcher.keys import provision_operator


def run_command(*arguments):
    return CliRunner().invoke(main, [str(argument) for argument in arguments])


AUTHORITY = pki.Authority.create()


def provision_directory(path, operator):
    provision_operator(AUTHORITY, operator, path, ["127.0.0.1:1"])
    directory = OperatorDirectory(path)
    directory.create_token()
    return directory


CHANNEL = 32_780


def create_directory(path, rows):
    directory = provision_directory(path, "a")
    with contextlib.closing(Store(directory.store_path, "a")) as store:
        store.stage([], rows)
        store.commit()
    return path


def remove_checksum(path):
    """Give the backup the format of 0.5.0."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as backup:
        backup.execute("DELETE FROM files WHERE name = 'checksum'")
        backup.execute("DELETE FROM entries WHERE key = CAST('checksum' AS BLOB)")
        backup.execute("VACUUM")
