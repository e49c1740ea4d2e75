"""`get conflicts`: the entries that the channels on the air violate in the observation mode."""

from collections.abc import Sequence

from chanmesh.cli.operator import output
from chanmesh.client import AgentClient
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.notation import describe_relation
from chanmesh.model.observation import Conflict


async def read_conflicts(client: AgentClient) -> Sequence[Conflict]:
    return (await client.radios.list_conflicts()).conflicts


def print_conflicts(conflicts: Sequence[Conflict], plan: BandPlan | None) -> None:
    if not conflicts:
        output.print_line("No binding constraint or rule is violated by the channels in force.")
        return
    rows = (
        (
            each.name,
            each.neighbour,
            output.format_names(
                [
                    f"{cell} on {output.format_channel(channel, plan)}"
                    for cell, channel in each.channels.items()
                ]
            ),
            "on its lock, or in its list" if each.terms is None else describe_relation(each.terms, plan),
        )
        for each in conflicts
    )
    output.print_table(("conflict", "neighbour", "on the air", "requirement"), rows)
