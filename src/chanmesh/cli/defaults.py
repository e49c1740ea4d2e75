"""Defaults that several commands must agree on."""

import os
from pathlib import Path

DEFAULT_DATA_DIRECTORY = Path(os.environ.get("XDG_DATA_HOME") or "~/.local/share").expanduser() / "chanmesh"
"""An operator's data directory, for `join`, `agent` and the operator's commands."""
