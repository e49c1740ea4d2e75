"""The text of the systemd units that `chanmesh install-service` writes."""

import sys
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from math import ceil
from pathlib import Path

from chanmesh.errors import InputError

_Settings = Mapping[str, object]

STOP_TIMEOUT_S = 15
_HEADER = "# Written by `chanmesh install-service`. Keep your own settings with `systemctl edit`.\n"


def _quote_word(word: str) -> str:
    """Return `word` as one item of a setting, in which systemd expands no specifier."""
    escaped = "".join(f"\\x{ord(each):02x}" if each in '"\\' or each < " " else each for each in word)
    return f'"{escaped.replace("%", "%%")}"'


def _format_command(arguments: Iterable[str]) -> str:
    """With -P, Python imports nothing from the working directory."""
    words = (_quote_word(each).replace("$", "$$") for each in ("-P", "-m", "chanmesh", *arguments))
    return " ".join([_quote_word(sys.executable), *words])


def _format_directory(path: Path) -> str:
    """`WorkingDirectory` takes no quotation marks. The final slash protects a trailing space or backslash."""
    if not str(path).isprintable():
        raise InputError(f"the working directory {str(path)!r} has a control character; run this elsewhere")
    return str(path).replace("%", "%%").rstrip("/") + "/"


def _require_mounts(paths: Iterable[Path]) -> _Settings:
    return {"RequiresMountsFor": " ".join(_quote_word(str(path)) for path in paths)}


def _format_unit(**sections: _Settings) -> str:
    return _HEADER + "\n".join(
        f"[{name}]\n" + "".join(f"{key}={value}\n" for key, value in settings.items())
        for name, settings in sections.items()
    )


@dataclass(frozen=True)
class UnitFormatter:
    name: str
    """The prefix of the units' names."""
    user: str | None
    """The account that system units run as. None selects units for the present user's service manager."""

    def _format_service(
        self, description: str, dependency: str, settings: _Settings, data_path: Path | None = None
    ) -> str:
        return _format_unit(
            Unit={
                "Description": description,
                **({"After": dependency, "Wants": dependency} if dependency else {}),
                **(_require_mounts([data_path]) if data_path else {}),
                "StartLimitIntervalSec": 0,
            },
            Service={**self._get_common_settings(), "Restart": "always", **settings},
            Install={"WantedBy": "multi-user.target" if self.user else "default.target"},
        )

    def _get_common_settings(self) -> _Settings:
        """A core dump would hold private keys."""
        return {**({"User": self.user} if self.user else {}), "UMask": "0077", "LimitCORE": 0}

    def format_agent(
        self, arguments: Sequence[str], data_path: Path, mirror_paths: Sequence[Path]
    ) -> dict[str, str]:
        """Return the unit by its file name. Only the system's service manager can confine it."""
        confinement = {
            "PrivateDevices": "true",
            "PrivateTmp": "true",
            "ProtectHome": "read-only",
            "ProtectSystem": "strict",
            # With "-", the agent also starts while its mirror's disk is missing.
            "ReadWritePaths": " ".join(_quote_word(f"-{path}") for path in (data_path, *mirror_paths)),
        }
        settings = {
            "ExecStart": _format_command(["agent", *arguments]),
            "RestartSec": 1,
            "TimeoutStopSec": STOP_TIMEOUT_S,
            "LimitNOFILE": 65_536,
            "NoNewPrivileges": "true",
            **(confinement if self.user else {}),
        }
        dependency = "network-online.target" if self.user else ""
        text = self._format_service("chanmesh agent", dependency, settings, data_path)
        return {f"{self.name}-agent.service": text}

    def format_watch(
        self, arguments: Sequence[str], directory: Path | None, command_timeout_s: float
    ) -> dict[str, str]:
        """The unit is not confined, because its command may need any device. It runs in `directory`."""
        settings = {
            "ExecStart": _format_command(["watch", *arguments]),
            **({"WorkingDirectory": _format_directory(directory)} if directory else {}),
            "RestartSec": 2,
            "KillMode": "mixed",  # Only `watch` gets SIGTERM, so a running command finishes.
            "TimeoutStopSec": STOP_TIMEOUT_S + ceil(command_timeout_s),
        }
        text = self._format_service("chanmesh watch", f"{self.name}-agent.service", settings)
        return {f"{self.name}-watch.service": text}

    def format_backup(self, arguments: Sequence[str], directories: Sequence[Path]) -> dict[str, str]:
        settings = {"Type": "oneshot", "ExecStart": _format_command(["backup", *arguments])}
        return {
            f"{self.name}-backup.service": _format_unit(
                Unit={"Description": "chanmesh backup", **_require_mounts(directories)},
                Service={**self._get_common_settings(), **settings},
            ),
            f"{self.name}-backup.timer": _format_unit(
                Unit={"Description": "Daily chanmesh backup"},
                Timer={"OnCalendar": "daily", "Persistent": "true"},
                Install={"WantedBy": "timers.target"},
            ),
        }
