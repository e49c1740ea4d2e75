import pytest
import uvloop

from chanmesh.testing.launcher.etcd import LocalEtcdCluster
from tests.support.shell import Shell


def run_etcd(directory):
    cluster = LocalEtcdCluster(directory)
    try:
        cluster.start()
        uvloop.run(cluster.wait_until_ready())
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture(scope="session")
def etcd(tmp_path_factory):
    """Three members with mutual TLS. A missing etcd binary is a failure, not a skip."""
    yield from run_etcd(tmp_path_factory.mktemp("etcd"))


@pytest.fixture
def private_etcd(tmp_path_factory):
    """For tests that kill members or measure the whole database."""
    yield from run_etcd(tmp_path_factory.mktemp("etcd"))


@pytest.fixture
def shell(tmp_path):
    with Shell(tmp_path) as shell:
        yield shell
