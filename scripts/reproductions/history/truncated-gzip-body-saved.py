"""A PUT whose gzip body is truncated gets 200, and the entries after the cut are removed from the document.

In the control, the same truncated stream is sent as `deflate`, which gets 400.
"""

import asyncio
import zlib

from client_steps import require_condition, start_cluster
from history_harness import HOST, read_http_response, run_reproduction

CELLS = 'operator = "alder"\n[cells.north]\nchannels = [1, 2]\n[cells.south]\nchannels = [1, 2]\n'
RULES = '[rules.r1]\ntype = "separation"\ncells = ["north", "south"]\ndistance = 1\n'


async def put_body(cluster, body, encoding):
    process = cluster.operator_processes["alder"]
    headers = {"Content-Type": "application/toml", "Content-Encoding": encoding}
    reader, writer = await asyncio.open_connection(HOST, process.api_port)
    path = "/v1/operators/alder/document"
    writer.write(process.encode_request("PUT", path, cluster.tokens["alder"], body, headers))
    status, _, content = await asyncio.wait_for(read_http_response(reader), 20)
    writer.close()
    cluster.print_event(f"PUT of {len(body)} bytes of {encoding}: {status} {content.decode()}")
    return status


async def run_scenario(cluster, is_control):
    await start_cluster(cluster, "alder")
    encoding, window_bits = ("deflate", 15) if is_control else ("gzip", 31)
    body = zlib.compress((CELLS + RULES).encode(), level=0, wbits=window_bits)
    require_condition(await put_body(cluster, body, encoding) == 200, "the complete body was refused")
    cuts = (body[:length] for length in range(len(body)))
    expected = CELLS.strip().encode()
    cut = next(each for each in cuts if zlib.decompressobj(window_bits).decompress(each).strip() == expected)
    status = await put_body(cluster, cut, encoding)
    document = await cluster.get_json("alder", "/document")
    cluster.print_event("saved document:", document)
    return status == 200 and "rules" not in document


if __name__ == "__main__":
    run_reproduction(run_scenario, __doc__)
