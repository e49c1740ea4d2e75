"""`chanmesh cooperative epoch`: the time and the initiators of one epoch."""

import click

from chanmesh.cli.cooperative.connection import pass_client
from chanmesh.cli.operator.output import format_names, format_time, print_json, print_line, print_table
from chanmesh.cli.parameters import add_json_option
from chanmesh.coordinator.api.client import CooperativeClient


@click.command()
@click.argument("epoch", type=click.IntRange(min=1))
@add_json_option
@pass_client
async def epoch_command(client: CooperativeClient, epoch: int, is_json: bool) -> None:
    """Show when an epoch of the last year was decided, who initiated it, and who retuned for them.

    A member's `get retunings` gives the epoch of each retuning. --json lists every name.
    """
    record = await client.get_epoch(epoch)
    if is_json:
        print_json(record)
        return
    print_line(f"Epoch {record.epoch}: {record.verdict} ({record.kind}), decided {format_time(record.time)}")
    for label, names in (("Refuted", record.refuted), ("Left or revoked", record.removed)):
        if names:
            print_line(f"{label}: {format_names(names)}")
    if record.attempts:
        rows = [(format_names(each.initiators), format_names(each.retuned)) for each in record.attempts]
        print_table(("initiators", "others that retuned"), rows)
    else:
        print_line("It changed no revision in force and no channel.")
