"""`get withdrawals`: the own cells that a withdrawal of channels affects."""

from chanmesh.cli.operator import output
from chanmesh.client import AgentClient
from chanmesh.model.band_plan import BandPlan
from chanmesh.model.glossary import WITHDRAWAL_OBSTACLES
from chanmesh.model.plan_schedule import Withdrawal


async def read_withdrawals(client: AgentClient) -> tuple[Withdrawal, ...]:
    return (await client.radios.get_status()).withdrawals


def describe_withdrawal(withdrawal: Withdrawal) -> str:
    names = output.format_names(sorted(withdrawal.cells)) or "none of your cells"
    deadline = output.format_time(withdrawal.deadline_at)
    ending = f" Any that is still on such a channel at {deadline} must go off." * bool(
        deadline and withdrawal.cells
    )
    if withdrawal.phase == "announced":
        start = output.format_time(withdrawal.start_at)
        return f"A withdrawal of channels starts at {start}, and affects: {names}.{ending}"
    if withdrawal.phase == "moving":
        return f"A withdrawal of channels is in progress, and affects: {names}.{ending}"
    return (
        f"The deadline of a withdrawal has passed. These cells may not use their withdrawn channels: {names}."
    )


def print_withdrawals(withdrawals: tuple[Withdrawal, ...], plan: BandPlan | None) -> None:
    if not withdrawals:
        output.print_line("No withdrawal of channels is announced or has a pending deadline.")
    for each in withdrawals:
        output.print_line(describe_withdrawal(each))
        output.print_line(f"The channels that remain: {each.plan.describe_bands()}.")
        rows = [
            (
                name,
                ", ".join(map(each.plan.format_channel, cell.channels)),
                cell.obstacle and WITHDRAWAL_OBSTACLES[cell.obstacle],
            )
            for name, cell in each.cells.items()
        ]
        if rows:
            output.print_table(("cell", "withdrawn", "obstacle"), rows)
