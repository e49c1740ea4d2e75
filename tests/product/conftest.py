import os
import shutil
import socket

import pytest

from chanmesh.core.agent.held.selector import VariantSelector
from chanmesh.model.parsing import parse_document
from tests.coordinator.conftest import etcd  # noqa: F401
from tests.support.api_backend import DOCUMENT, MemoryBackend, serve_backends
from tests.support.browser import browser, shared_browser  # noqa: F401
from tests.support.journeys import ROOT, GuideShell
from tests.support.live import LiveCooperative


@pytest.fixture(autouse=True)
def isolate_environment(monkeypatch):
    """Keep the tests away from an agent that the developer's shell points to."""
    for name in [name for name in os.environ if name.startswith("CHANMESH_")]:
        monkeypatch.delenv(name)


@pytest.fixture
def backend():
    backend = MemoryBackend("alder")
    backend.revision, backend.document = 1, parse_document(DOCUMENT)
    backend.decide_epoch({"north": 1, "core": 4})
    return backend


@pytest.fixture
def url(backend):
    with serve_backends({"alder": backend, "birch": MemoryBackend("birch")}) as url:
        yield url


@pytest.fixture
def live(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with LiveCooperative(tmp_path) as live:
        yield live


@pytest.fixture
def without_variants(monkeypatch):
    """Every save after a refuted one stays pending, as it does while the rest of the revision is blocked."""
    monkeypatch.setattr(VariantSelector, "select_variant", lambda *_: None)


@pytest.fixture
def shell(tmp_path, request):
    directory = shutil.copytree(ROOT / "examples" / getattr(request, "param", "operator"), tmp_path / "trial")
    # A bound socket that does not listen reserves the port while the coordinator is down.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        shell = GuideShell(directory, reservation.getsockname()[1])
        yield shell
    for job in shell.jobs.values():
        job.kill()
        job.wait()
