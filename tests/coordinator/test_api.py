"""The cooperative's HTTP API, its metrics and its page."""

import asyncio
import re
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from chanmesh.agent.host import Host
from chanmesh.coordinator.registry.interface import RegistryError
from chanmesh.coordinator.registry.sqlite import SqliteRegistry
from chanmesh.coordinator.replica import router
from chanmesh.wire.control import Vote
from tests.support.control_plane import Cooperative, wait_for_solution, wait_until
from tests.support.transport import run_async

PROTECTED_ROUTES = [
    ("GET", "/v1/status"),
    ("GET", "/v1/epochs"),
    ("POST", "/v1/solve"),
    ("POST", "/v1/audit"),
    ("DELETE", "/v1/attempts/1"),
    ("GET", "/v1/attempts/1/participants"),
    ("GET", "/v1/members"),
    ("DELETE", "/v1/members/alder"),
    ("POST", "/v1/invitations"),
    ("PATCH", "/v1/settings"),
    ("GET", "/v1/backup"),
    ("GET", "/v1/band-plan"),
    ("PUT", "/v1/band-plan"),
    ("DELETE", "/v1/band-plan"),
    ("POST", "/v1/registry/confirmation"),
    ("POST", "/v1/authority/rotation"),
]


async def send_request(cooperative, method, path, token=None, body=None):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.request(method, cooperative.client.url + path, headers=headers, data=body) as response:
        return response.status, await response.text()


@run_async
async def test_requests_need_the_token(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        for method, path in PROTECTED_ROUTES:
            for token in (None, "wrong", "é", cooperative.client.token[:-1]):
                assert (await send_request(cooperative, method, path, token))[0] == 401


@run_async
async def test_bad_requests_name_the_cause_and_change_nothing(tmp_path):
    requests = [
        ("POST", "/v1/solve", '{"kind": "warm"}', 400, "warm"),
        ("POST", "/v1/solve", '{"kind": "cold", "wait": true}', 400, "wait"),
        ("POST", "/v1/solve", '{"kind": "cold", "kind": "nightly"}', 400, "duplicate"),
        ("POST", "/v1/solve", "{", 400, "request body"),
        ("POST", "/v1/solve", " " * 2**21, 413, "size"),
        ("POST", "/v1/invitations", '{"operators": ["alder", "../birch"]}', 400, "../birch"),
        ("POST", "/v1/invitations", '{"operators": ["alder"], "lifetime_s": -1}', 400, "lifetime_s"),
        ("PATCH", "/v1/settings", '{"nightly_time": "2 am"}', 400, "2 am"),
        ("PATCH", "/v1/settings", '{"relays": ["relay1"]}', 400, "relay1"),
        ("PUT", "/v1/band-plan", '{"unit_hz": 1000}', 400, "bands"),
        ("POST", "/v1/authority/rotation", '{"action": "undo"}', 400, "undo"),
        ("DELETE", "/v1/attempts/12ab", None, 409, "no attempt '12ab'"),
        ("GET", "/v1/epochs?after=last", None, 400, "last"),
        ("DELETE", "/v1/members/alder", None, 400, "not a member"),
    ]
    async with Cooperative(tmp_path) as cooperative:
        for method, path, body, expected_status, expected_text in requests:
            status, text = await send_request(cooperative, method, path, cooperative.client.token, body)
            assert status == expected_status and expected_text in text, text
        assert await cooperative.get_member_states() == {}
        assert (await cooperative.client.get_status()).epoch == 0


@run_async
async def test_replica_without_a_leader_is_unavailable(tmp_path, monkeypatch):
    async def fail_election(*arguments):
        raise RegistryError("no quorum")

    monkeypatch.setattr(SqliteRegistry, "elect_leader", fail_election)
    monkeypatch.setattr(router, "CALL_TIMEOUT_S", 0.05)
    async with Cooperative(tmp_path) as cooperative:
        for path in ("/healthz", "/v1/status"):
            assert (await send_request(cooperative, "GET", path, cooperative.client.token))[0] == 503
        assert "chanmesh_coordinator_has_leader 0" in (await send_request(cooperative, "GET", "/metrics"))[1]


@run_async
async def test_metrics_name_no_operator_and_cover_the_alert_rules(tmp_path):
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        epoch, _ = await wait_for_solution(services)
        await cooperative.client.request_solve("nightly")
        epoch, _ = await wait_for_solution(services, after=epoch)
        _, text = await send_request(cooperative, "GET", "/metrics")
    samples = {
        item.name: item.value for family in text_string_to_metric_families(text) for item in family.samples
    }
    assert samples["chanmesh_coordinator_epoch"] == epoch
    assert samples["chanmesh_coordinator_online_members"] == 2
    assert "alder" not in text
    rules = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()
    names = set(re.findall(r"(?:chanmesh_coordinator|process)_\w+", rules))
    assert names and names <= samples.keys()


@run_async
async def test_attempt_that_waits_for_a_stuck_member_is_listed_and_cancelled(tmp_path, monkeypatch, shell):
    def drop_votes(host, operator, message):
        if not (operator == "birch" and isinstance(message, Vote)):
            send_control(host, operator, message)

    async def run_command(*arguments):
        return (await asyncio.to_thread(shell.run, "cooperative", *arguments, "--data-dir=replica0")).stdout

    async def find_attempt_id():
        return re.search(
            r"(?s)(\w+) +cold +all members.*lacks the votes of birch", await run_command("attempts")
        )

    send_control = Host.send_control
    async with Cooperative(tmp_path) as cooperative:
        services = [await cooperative.start_agent(*pair) for pair in (("alder", "birch"), ("birch", "alder"))]
        solution = await wait_for_solution(services)
        monkeypatch.setattr(Host, "send_control", drop_votes)
        await cooperative.client.request_solve("cold")
        await run_command("cancel", (await wait_until(find_attempt_id))[1])
        assert await run_command("attempts") == "No attempt is open.\n"
        assert await wait_for_solution(services) == solution
