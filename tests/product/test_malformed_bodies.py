"""A malformed body gets 400 with the documented error, from both APIs."""

import base64
import gzip
import json
import urllib.request
import zlib
from urllib.error import HTTPError

import pytest

from chanmesh.cli.operator.connection import find_endpoint
from chanmesh.coordinator.directory_layout import CooperativeDirectory
from chanmesh.model.upload import Layout, TableFile, Upload

BLANK_OFFSET = {"rules": {"r": {"type": "offset", "cells": ["north", "core"], "distance": " "}}}


def check_refusal(url, token, method, body, headers):
    headers = {"Authorization": f"Bearer {token}", **headers}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(HTTPError) as raised:
        opener.open(
            urllib.request.Request(
                url, body if isinstance(body, bytes) else body.encode(), headers, method=method
            )
        )
    assert raised.value.status == 400
    assert json.load(raised.value)["code"] == "invalid_input"


@pytest.mark.parametrize(
    ("body", "content_type"),
    [(json.dumps(BLANK_OFFSET), "json"), (f"[cells.north]\nchannels=[0x{'f' * 6000}]", "toml")],
    ids=["blank offset", "long integer"],
)
def test_agent_refuses_a_malformed_body(url, body, content_type):
    headers = {"Content-Type": f"application/{content_type}"}
    check_refusal(f"{url}/v1/operators/alder/document", "token-of-alder", "PATCH", body, headers)


@pytest.mark.parametrize(
    ("body", "headers"),
    [('{"kind": "\\ud800"}', {}), ('{"\\ud800": 1}', {}), ("no gzip", {"Content-Encoding": "gzip"})],
)
def test_coordinator_refuses_a_malformed_body(live, tmp_path, body, headers):
    directory = CooperativeDirectory(tmp_path / "replica0")
    url = f"http://{directory.read_api_address()}/v1/solve"
    check_refusal(url, directory.read_token(), "POST", body, headers)


@pytest.mark.parametrize(
    ("name", "layout"),
    [("\ud800.pdf", {}), ("a.csv", {"columns": {"\ud800": "cell"}}), ("a.csv", {"cell": "\udfff"})],
    ids=["file name", "column", "cell"],
)
def test_agent_refuses_a_surrogate_in_an_upload(url, name, layout):
    files = [{"name": name, "content": base64.b64encode(b"cell,channels\nx,1\n").decode()}]
    body = json.dumps({"files": files, "layout": layout})
    check_refusal(f"{url}/v1/operators/alder/tables", "token-of-alder", "POST", body, {})


def test_table_that_decodes_to_a_surrogate_gets_an_error_with_its_line(live):
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    for encoding, content, line_number in [
        ("utf-7", b"cell,channels,+2AA-\nx,1,\n", 1),
        ("utf-7", b"cell,channels\n+2AA-,1\n", 2),
        ("unicode_escape", b"cell,channels,\\ud800\nx,1,\n", 1),
    ]:
        upload = Upload((TableFile("a.csv", content),), Layout(encoding=encoding))
        conversion = alder.call_client(lambda client, upload=upload: client.convert_tables(upload))
        assert conversion.patch is None
        assert (
            f"a.csv: line {line_number}: {encoding} decodes to the surrogate U+D800" in conversion.errors[0]
        )


def test_agent_refuses_a_truncated_gzip_body(url):
    body = gzip.compress(b"[cells.east]\nchannels = [1]\n[cells.west]\nchannels = [1]\n", compresslevel=0)
    headers = {"Content-Type": "application/toml", "Content-Encoding": "gzip"}
    truncated = body[: body.index(b"[cells.west]")]
    check_refusal(f"{url}/v1/operators/alder/document", "token-of-alder", "PATCH", truncated, headers)


def test_real_agent_saves_a_gzip_body_only_if_it_is_complete(live):
    """The `url` fixture has its own server options, so it does not test those of `Host`."""
    alder = live.add_operator("alder", cells={"x": {"channels": [1]}})
    endpoint = find_endpoint(alder.directory, None, None, None)
    url = f"{endpoint.url}/v1/operators/alder/document"
    body = gzip.compress(b"[cells.east]\nchannels = [1]\n[cells.west]\nchannels = [1]\n", compresslevel=0)
    headers = {"Content-Type": "application/toml", "Content-Encoding": "gzip"}
    check_refusal(url, endpoint.token, "PATCH", body[: body.index(b"[cells.west]")], headers)
    headers["Authorization"] = f"Bearer {endpoint.token}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(urllib.request.Request(url, body, headers, method="PATCH")).close()
    assert alder.read_json("get document")["cells"].keys() == {"x", "east", "west"}


@pytest.mark.parametrize("encoding", ["gzip", "deflate"])
def test_agent_takes_gzip_members_and_raw_deflate(url, encoding):
    parts = b'{"cells": {"east": ', b'{"channels": [1]}}}'
    body = (
        b"".join(map(gzip.compress, parts))
        if encoding == "gzip"
        else zlib.compress(b"".join(parts), wbits=-15)
    )
    headers = {
        "Authorization": "Bearer token-of-alder",
        "Content-Encoding": encoding,
        "Content-Type": "application/json",
    }
    request = urllib.request.Request(f"{url}/v1/operators/alder/document", body, headers, method="PATCH")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        assert response.status == 200
