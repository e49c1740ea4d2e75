"""A request does not rely on a state that a later epoch may have replaced."""

from contextlib import closing
from http.client import HTTPConnection

import pytest

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.model.document import Cell


@pytest.mark.parametrize(("query", "expected_status"), [("", 200), ("?revision=1", 412)])
def test_revert_saves_no_document_that_left_force_during_the_request(
    live, monkeypatch, query, expected_status
):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    service = alder.host.services["alder"]
    outdated = live.run_coroutine(service.get_document_in_force())
    alder.run_command("add cell y --channels 2 --wait")

    async def get_outdated_once():
        monkeypatch.delattr(service, "get_document_in_force")
        return outdated

    monkeypatch.setattr(service, "get_document_in_force", get_outdated_once)
    endpoint = find_endpoint(alder.directory, None, None, None)
    headers = {"Authorization": f"Bearer {endpoint.token}"}
    with closing(HTTPConnection(endpoint.url.removeprefix("http://"))) as connection:
        connection.request("POST", f"/v1/operators/alder/revert{query}", headers=headers)
        assert connection.getresponse().status == expected_status
    assert alder.call_client(lambda client: client.get_document())[1].cells["y"] == Cell((2,))


@pytest.mark.parametrize(
    "resource", ["constraints", "neighbour-constraints", "requests", "retunings", "band-plan"]
)
def test_listing_without_a_coordinator_is_unconfirmed(live, monkeypatch, resource):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    alder.run_command(f"get {resource}")
    live.run_coroutine(live.cooperative.stop_replica())
    monkeypatch.setattr("chanmesh.agent.reads.READ_TIMEOUT_S", 0.2)
    assert "may be outdated" in alder.run_command(f"get {resource}", exit_code=4)
