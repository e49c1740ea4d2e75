"""Rewrites a simulated agent's store in format 3, and converts it."""

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from chanmesh.core.agent.link.state import Link, LinkEnd
from chanmesh.migration.store import convert_store
from chanmesh.model.rules import Separation
from chanmesh.testing.simulator.store import SimulatedStore


def build_old_end(end, receiver, has_list, marks=()):
    """With `has_list`, the end is one of 0.6.0, whose first refusal lists the earlier terms."""
    new, placeholder = end.declaration, ()
    if has_list:
        placeholder = (("\0" + "\0".join((*marks, *new.superseded)), Separation(("", f"{receiver}/"), 0)),)
    return LinkEnd(replace(new, declined=placeholder + new.declined, superseded=()), end.values)


def upgrade_store(cooperative, operator, has_list=True, outdated="", **header_fields):
    """Rewrite the stopped store in format 3, and convert it. The end of `outdated` has the mark."""
    driver, peer = cooperative.agents[operator], "ab".replace(operator, "")
    dropped = ("stamp/", *(() if has_list else ("superseded/",)))
    rows = {key: row for key, row in driver.store.rows.items() if not key.startswith(dropped)}
    if f"link/{peer}" in rows:
        link = decode(rows[f"link/{peer}"], type=Link)
        own = build_old_end(link.own, peer, has_list, ("*",) * (outdated == operator))
        other = build_old_end(link.peer, operator, has_list, ("*",) * (outdated == peer))
        rows[f"link/{peer}"] = encode((own, other, 0, bytes(16), link.peer_epoch))
    rows |= {key: encode(decode(row)[:10]) for key, row in rows.items() if key.startswith("history/")}
    rows["header"] = encode(decode(rows["header"]) | {"format_version": 3, **header_fields})
    rows |= convert_store(SimulatedStore(rows))
    driver.store = SimulatedStore({key: row for key, row in rows.items() if row is not None})


def stop_agents(cooperative):
    cooperative.read_statuses()
    cooperative.run_for(15)  # The agents acknowledge their logs.
    for operator in "ab":
        cooperative.stop_agent(operator)
