import html
import tempfile

import click
from click.testing import CliRunner

from chanmesh.cli.operator.inspection import page_command


def test_browser_gets_a_private_file_instead_of_the_token(tmp_path, monkeypatch):
    launched = []
    monkeypatch.setattr(click, "launch", launched.append)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    settings = {"URL": "http://127.0.0.1:7400", "OPERATOR": "alder", "TOKEN": "t" * 32}
    environment = {f"CHANMESH_{name}": value for name, value in settings.items()}
    url = CliRunner().invoke(page_command, ["--open"], env=environment).output.strip()
    assert settings["TOKEN"] in url
    assert settings["TOKEN"] not in launched[0]
    (path,) = tmp_path.iterdir()
    assert launched == [path.as_uri()]
    assert path.stat().st_mode & 0o777 == 0o600
    assert f'content="0;url={html.escape(url)}"' in path.read_text()
