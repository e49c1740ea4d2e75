"""The HTTP API. `send_request` checks every response against the OpenAPI description."""

import asyncio
import http.client
import json
import re
from urllib.parse import urlsplit

import jsonschema
import openapi_spec_validator
import pytest
from aiohttp import web
from prometheus_client.parser import text_string_to_metric_families

from chanmesh import limits
from chanmesh.agent.api import create_application
from chanmesh.agent.api.admission import Quota
from chanmesh.agent.api.openapi import build_description
from chanmesh.client import AgentClient, AgentUnreachableError, AuthenticationError, RateLimitError
from chanmesh.errors import (
    ConflictError,
    EpochUnavailableError,
    InputError,
    RevisionMismatchError,
    UndecidedError,
)
from chanmesh.model.consent import CellDisclosure
from chanmesh.model.explanation import Explanation, NeighbourConstraint
from chanmesh.model.result import ConsentRequest, Retuning
from chanmesh.model.rules import Offset
from tests.support.api_backend import DOCUMENT, serve_backends

BASE = "/v1/operators/alder"
DESCRIPTION = json.loads(json.dumps(build_description()))
OPERATIONS = [
    (method.upper(), path)
    for path, item in DESCRIPTION["paths"].items()
    for method in item
    if method != "parameters"
]


def validate_schema(value, schema):
    jsonschema.Draft202012Validator({**schema, "components": DESCRIPTION["components"]}).validate(value)


def send_request(url, method, path, body=None, headers=(), token="token-of-alder"):
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    authorization = {"Authorization": f"Bearer {token}"} if token else {}
    content = json.dumps(body) if isinstance(body, dict) else body
    connection.request(method, path, content, {**authorization, **dict(headers)})
    response = connection.getresponse()
    text = response.read().decode()
    connection.close()
    media_type = response.headers.get_content_type()
    value = json.loads(text) if media_type == "application/json" else text
    template = re.sub(r"^/v1/operators/\w+", "/v1/operators/{operator}", urlsplit(path).path)
    if (method, template) in OPERATIONS:
        described = DESCRIPTION["paths"][template][method.lower()]["responses"][str(response.status)]
        validate_schema(value, described["content"][media_type]["schema"])
        assert all(name in response.headers for name in described.get("headers", ()))
    return response.status, value, response.headers


def run_client(url, use_client, token="token-of-alder"):
    async def run():
        async with AgentClient(url, "alder", token) as client:
            return await use_client(client)

    return asyncio.run(run())


def test_description_is_valid_and_lists_every_route(url):
    served = send_request(url, "GET", "/openapi.json", token=None)[1]
    openapi_spec_validator.validate(served)
    routes = {(route.method, route.resource.canonical) for route in create_application({}).router.routes()}
    public_paths = {"/", "/{name}", "/common/{name}", "/common/glossary.js", "/openapi.json", ""}
    assert {route for route in routes if route[0] != "HEAD" and route[1] not in public_paths} == set(
        OPERATIONS
    )
    validate_schema(DOCUMENT, {"$ref": "#/components/schemas/Document"})
    with pytest.raises(jsonschema.ValidationError):
        validate_schema({**DOCUMENT, "constrants": {}}, {"$ref": "#/components/schemas/Document"})


@pytest.mark.parametrize(("method", "template"), OPERATIONS)
def test_every_operation_succeeds_with_the_token_only(url, backend, method, template):
    constraint = Offset(("east", "alder/core"), 1)
    backend.status_fields = {
        "consent_requests": (ConsentRequest("birch", "k9", "core", constraint),),
        "retuned": {"north": (2, 1)},
        "lost_revisions": (2, 3),
    }
    document = backend.document
    backend.explanation = Explanation(
        "alder", 1, 1, True, document.cells, document.rules, document.constraints,
        (NeighbourConstraint("birch", "k9", constraint),), ("birch",),
    )  # fmt: skip
    backend.retunings = [Retuning(1, 1.5, "north", 2, 1, ("birch/k9",))]
    backend.disclosure = {"north": CellDisclosure(4, {"birch": 2})}
    bodies = {
        "consent": {"decision": "accept", "constraints": []},
        "what-if": {"document": DOCUMENT},
        "channels": {"text": "1-3"},
        "tables": {"files": [{"name": "cells.csv", "content": "Y2VsbCxjaGFubmVscwphLDEK"}]},
        "instructions": {},
        "confirm": {"channels": {"north": None}},
        "clear": {"cell": "north", "force": True},
        "mode": {"mode": "manual"},
        "release": {"watcher": "w"},
    }
    path = template.format(operator="alder").replace("/availability", "/availability?cell=north")
    body = None if method == "GET" else bodies.get(path.rpartition("/")[2], DOCUMENT)
    foreign_tokens = ["token-of-birch"] if "{operator}" in template else []
    for token in (None, "wrong", "token-of-alde", "t\xf6ken", *foreign_tokens):
        assert send_request(url, method, path, body, token=token)[0] == (200 if path == "/healthz" else 401)
    assert backend.revision == 1
    assert send_request(url, method, path, body)[0] == 200


def test_unknown_operator_is_indistinguishable_from_a_wrong_token(url):
    unknown = send_request(url, "GET", "/v1/operators/nobody/status")
    assert unknown[:2] == send_request(url, "GET", "/v1/operators/birch/status")[:2]


def test_document_round_trip_and_conditional_writes(url):
    path = f"{BASE}/document"
    _, document, headers = send_request(url, "GET", path)
    assert (document, headers["ETag"]) == (DOCUMENT, '"1"')
    patch = {"constraints": {"k1": None}}
    assert send_request(url, "PATCH", path, patch, {"If-Match": '"1"'})[1] == {
        "operator": "alder",
        "revision": 2,
    }
    assert send_request(url, "PUT", path, DOCUMENT, {"If-Match": '"1"'})[0] == 412
    assert "constraints" not in send_request(url, "GET", path)[1]
    toml = 'operator = "alder"\ncells.a.channels = [1]'
    assert (
        send_request(url, "PUT", path, toml, {"Content-Type": "application/toml", "If-Match": "*"})[0] == 200
    )
    assert send_request(url, "GET", path)[1] == {"operator": "alder", "cells": {"a": {"channels": [1]}}}


def test_idempotency_key_covers_method_and_body(url):
    path, key = f"{BASE}/document", {"Idempotency-Key": "first"}
    assert [send_request(url, "PUT", path, DOCUMENT, key)[1]["revision"] for _ in range(2)] == [2, 2]
    assert send_request(url, "PATCH", path, DOCUMENT, key)[0] == 409
    assert send_request(url, "PUT", path, {**DOCUMENT, "rules": {}}, key)[0] == 409


@pytest.mark.parametrize(
    ("method", "resource", "body", "headers", "expected"),
    [
        ("PUT", "document", "{", {}, "invalid JSON"),
        ("PUT", "document", b"\xff", {}, "UTF-8"),
        ("PUT", "document", "[" * 200_000, {}, "nested too deeply"),
        ("PUT", "document", {**DOCUMENT, "operator": "op3"}, {}, "'op3'; expected 'alder'"),
        ("PUT", "document?dryrun=1", DOCUMENT, {}, "unknown query parameter 'dryrun'"),
        ("PUT", "document", DOCUMENT, {"If-Match": 'W/"1"'}, "If-Match"),
        ("PUT", "document", DOCUMENT, {"Idempotency-Key": "k" * 256}, "Idempotency-Key"),
        ("PATCH", "document", '{"cells": {}, "cells": {}}', {}, "duplicate key 'cells'"),
        ("PATCH", "document", r'{"cells": {"\ud800": {}}}', {}, "lone surrogate"),
        (
            "PATCH",
            "document",
            {"cells": {"a": {"channels": [1]}, "b": {"channels": [-1]}}},
            {},
            "cells.b: channel -1",
        ),
        ("GET", "assignment?epoch=-1", None, {}, "epoch is '-1'"),
        ("GET", "assignment?epoh=1", None, {}, "did you mean 'epoch'"),
        ("GET", "assignment?epoch=1&epoch=2", None, {}, "more than once"),
        ("GET", "assignment?epoch=1&after=0", None, {}, "cannot be combined"),
        ("GET", "assignment?after=1&timeout=nan", None, {}, "timeout is 'nan'"),
        ("GET", "assignment?after=1&timeout=601", None, {}, "up to 600"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_bad_request_names_the_cause_and_changes_nothing(
    url, backend, method, resource, body, headers, expected
):
    document = backend.document
    status, reply, _ = send_request(url, method, f"{BASE}/{resource}", body, headers)
    assert (status, reply["code"]) == (400, "invalid_input")
    assert expected in reply["error"]
    assert (backend.revision, backend.document) == (1, document)


def test_oversized_body_is_refused_before_it_is_sent(url):
    headers = {"Content-Length": str(limits.MAX_DOCUMENT_BYTES + 1)}
    assert send_request(url, "PUT", f"{BASE}/document", None, headers)[0] == 413


def test_oversized_chunked_body_is_refused(backend, monkeypatch):
    monkeypatch.setattr(limits, "MAX_DOCUMENT_BYTES", 1000)
    with serve_backends({"alder": backend}) as url:
        assert send_request(url, "PUT", f"{BASE}/document", iter([b" " * 600] * 2))[0] == 413


def test_stalled_body_times_out(url, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BODY_READ_TIMEOUT_S", 0.05)
    assert send_request(url, "PUT", f"{BASE}/document", None, {"Content-Length": "10"})[0] == 408


def test_unknown_route_and_method_get_json_errors(url):
    assert send_request(url, "GET", "/v2")[1]["code"] == "not_found"
    status, _, headers = send_request(url, "DELETE", f"{BASE}/document")
    assert status == 405 and "PATCH" in headers["Allow"]


def test_cut_off_agent_offers_epochs_only_by_number(url, backend):
    backend.read_error, backend.is_ready = UndecidedError("the registry did not answer"), False
    for path in (f"{BASE}/assignment", f"{BASE}/healthz", "/healthz"):
        assert send_request(url, "GET", path)[0] == 503
    assert send_request(url, "GET", f"{BASE}/assignment?epoch=1")[1]["assignment"] == {"north": 1, "core": 4}
    assert send_request(url, "GET", f"{BASE}/assignment?epoch=2")[0] == 404


def test_failed_disk_is_not_acknowledged(url, backend):
    backend.write_error = OSError(28, "No space left on device")
    status, reply, _ = send_request(url, "PUT", f"{BASE}/document", DOCUMENT)
    assert status == 503 and "No space" in reply["error"]


def test_metrics_hold_no_cell_or_neighbour_name(url, backend):
    backend.status_fields = {
        "neighbours": {"birch": "offline"},
        "retuned": {"north": (2, 1)},
        "unbound": ("k1",),
    }
    text = send_request(url, "GET", "/metrics")[1]
    samples = {
        sample.name: sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert samples["chanmesh_agent_offline_neighbours"] == 1
    assert samples["chanmesh_agent_events_total"] == 7
    assert samples["chanmesh_host_frame_total"] == 3
    assert not re.search(r"north|core|birch|k1", text)


def test_quota_refills_at_the_stated_rate():
    quota = Quota()
    for now, allowed_count in ((0.0, limits.MAX_REQUEST_BURST), (1.0, limits.MAX_REQUEST_RATE)):
        for _ in range(allowed_count):
            quota.acquire(now)
            quota.release()
        with pytest.raises(web.HTTPTooManyRequests):
            quota.acquire(now)


def test_concurrency_limit_is_per_operator_and_freed_by_a_disconnect(url, backend, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONCURRENT_REQUEST_COUNT", 2)

    async def wait_for_poll_count(count):
        while backend.poll_count != count:
            await asyncio.sleep(0.01)

    async def use_client(client):
        polls = [asyncio.create_task(client.get_assignment(after=1, timeout_s=600)) for _ in range(2)]
        await wait_for_poll_count(2)
        with pytest.raises(RateLimitError):
            await client.get_status()
        assert send_request(url, "GET", "/v1/operators/birch/status", token="token-of-birch")[0] == 200
        for poll in polls:
            poll.cancel()
        await asyncio.wait_for(wait_for_poll_count(0), 30)
        return await client.get_status()

    assert run_client(url, use_client).operator == "alder"


def test_client_raises_the_typed_error(url, backend):
    run_client(url, lambda client: client.patch_document({}, idempotency_key="used"))
    for error, use_client in (
        (InputError, lambda client: client.patch_document({"cells": 1})),
        (RevisionMismatchError, lambda client: client.replace_document(backend.document, if_match=7)),
        (ConflictError, lambda client: client.replace_document(DOCUMENT, idempotency_key="used")),
        (EpochUnavailableError, lambda client: client.get_explanation()),
    ):
        with pytest.raises(error):
            run_client(url, use_client)
    with pytest.raises(AuthenticationError):
        run_client(url, lambda client: client.get_status(), token="wrong")


def test_client_reports_a_stopped_server(backend):
    with serve_backends({"alder": backend}) as url:
        assert run_client(url, lambda client: client.get_document()) == (1, backend.document)
    with pytest.raises(AgentUnreachableError):
        run_client(url, lambda client: client.get_status())


def test_client_waits_through_an_outage(url, backend):
    async def use_client(client):
        revision = await client.patch_document({"cells": {"south": {"channels": [9]}}})
        with pytest.raises(UndecidedError, match="no epoch covers revision 2"):
            await client.wait_for_assignment(revision=revision, timeout_s=0.5)
        backend.read_error = UndecidedError("no leader")
        waiter = asyncio.create_task(client.wait_for_assignment(revision=revision))
        await asyncio.sleep(0.1)
        backend.decide_epoch({"north": 1, "core": 4, "south": 9})
        backend.read_error = None
        return await waiter

    assert run_client(url, use_client) == backend.results[2]
