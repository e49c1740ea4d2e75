"""The main job runs from a built wheel, outside the checkout. It uses this environment's dependencies."""

import json
import os
import subprocess
import sys
import zipfile
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_main_job_runs_from_the_wheel(tmp_path):
    environment = {**os.environ, "PYTHONPATH": str(tmp_path / "site")}

    def run_python(*arguments, directory=tmp_path):
        process = subprocess.run(
            [sys.executable, *map(str, arguments)],
            cwd=directory,
            env=environment,
            capture_output=True,
            text=True,
        )
        assert process.returncode == 0, process.stdout + process.stderr
        return process.stdout

    run_python("-m", "hatchling", "build", "--target", "wheel", "--directory", tmp_path, directory=ROOT)
    (wheel,) = tmp_path.glob("chanmesh-*.whl")
    names = zipfile.ZipFile(wheel).namelist()
    package_files = [
        path for path in (ROOT / "src").rglob("*") if path.suffix in (".html", ".js", ".css", ".typed")
    ]
    assert package_files and {str(path.relative_to(ROOT / "src")) for path in package_files} <= set(names)
    assert any(name.endswith("/LICENSE") for name in names)

    run_python("-m", "pip", "install", "--no-deps", "--no-index", "--target", "site", wheel)
    assert run_python("-c", "import chanmesh; print(chanmesh.__file__)").startswith(str(tmp_path))
    command = tmp_path / "site" / "bin" / "chanmesh"
    run_python(command, "generate", "medium", "--operators", "20", "--output", "scenario.jsonl")
    run_python(command, "run", "scenario.jsonl", "--output", "result.jsonl", "--processes", "2")
    run_python(command, "verify", "scenario.jsonl", "result.jsonl")
    results = (tmp_path / "result.jsonl").read_text().splitlines()
    assert [json.loads(line)["status"] for line in results] == ["solved"] * 20
