"""A valid gzip body of two members (RFC 1952) gets 400. In the control, the body has one member."""

import asyncio
import gzip
import json

from history_harness import HOST, read_http_response, run_reproduction
from recovery_steps import start_cluster


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    agent = cluster.agents[0]
    content = json.dumps({"operator": "alder", "cells": {"a": {"channels": [1]}}}).encode()
    body = b"".join(map(gzip.compress, [content] if is_control else [content[:9], content[9:]]))
    reader, writer = await asyncio.open_connection(HOST, agent.api_port)
    path, headers = "/v1/operators/alder/document", {"Content-Encoding": "gzip"}
    writer.write(agent.encode_request("PUT", path, cluster.tokens["alder"], body, headers))
    status, _, reply = await read_http_response(reader)
    writer.close()
    cluster.print_event(status, reply)
    return status != 200


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
