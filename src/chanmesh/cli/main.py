"""The `chanmesh` command group. Subcommands load on demand, which keeps an agent's memory small."""

import io
import os
import sys
from importlib import import_module

import click

from chanmesh.errors import ChanmeshError

OPERATOR_COMMANDS = {
    "join": "membership:join_command",
    "leave": "membership:leave_command",
    "agent": "agent:agent_command",
    "install-service": "service:install_service_command",
    "validate": "operator.documents:validate_command",
    "apply": "operator.documents:apply_command",
    "patch": "operator.documents:patch_command",
    "add": "operator.entries:add_command",
    "remove": "operator.entries:remove_command",
    "share": "operator.consent:share_command",
    "unshare": "operator.consent:unshare_command",
    "accept": "operator.consent:accept_command",
    "decline": "operator.consent:decline_command",
    "set": "operator.retuning:set_command",
    "lock": "operator.retuning:lock_command",
    "unlock": "operator.retuning:unlock_command",
    "revert": "operator.documents:revert_command",
    "get": "operator.assignments:get_command",
    "watch": "operator.watch:watch_command",
    "confirm": "operator.radios:confirm_command",
    "clear": "operator.radios:clear_command",
    "mode": "operator.radios:mode_command",
    "diff": "operator.assignments:diff_command",
    "export": "operator.assignments:export_command",
    "status": "operator.inspection:status_command",
    "explain": "operator.inspection:explain_command",
    "page": "operator.inspection:page_command",
    "backup": "agent:backup_command",
    "restore": "agent:restore_command",
}
COOPERATIVE_COMMANDS = {
    "cooperative": "cooperative:cooperative_command",
    "coordinator": "coordinator:coordinator_command",
    "relay": "relay:relay_command",
    "audit": "cooperative.audit:audit_command",
}
TEST_COMMANDS = {
    "run": "run:run_command",
    "cluster": "cluster:cluster_command",
    "simulate": "simulate:simulate_command",
    "chaos": "chaos:chaos_command",
    "generate": "scenarios:generate_command",
    "import": "scenarios:import_command",
    "verify": "scenarios:verify_command",
}
SECTIONS = {
    "Commands for an operator": OPERATOR_COMMANDS,
    "Commands for the cooperative": COOPERATIVE_COMMANDS,
}
COMMANDS = OPERATOR_COMMANDS | COOPERATIVE_COMMANDS | TEST_COMMANDS


class LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module_name, attribute = COMMANDS[cmd_name].split(":")
        command: click.Command = getattr(import_module(f"chanmesh.cli.{module_name}"), attribute)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        name_width = max(map(len, COMMANDS))
        help_width = formatter.width - name_width - 4
        for title, names in SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl(
                    [
                        (name.ljust(name_width), command.get_short_help_str(help_width))
                        for name in names
                        if (command := self.get_command(ctx, name)) and not command.hidden
                    ]
                )
        with formatter.section("Commands for tests and benchmarks"):
            formatter.write_text(", ".join(TEST_COMMANDS))

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except ChanmeshError as error:
            click.echo(f"Error: {error}", err=True)
            ctx.exit(error.exit_code)


@click.group(cls=LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="chanmesh")
def main() -> None:
    """Assign radio channels across operators that keep their cells and rules secret."""
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.errors == "strict":
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may lack the characters of a name.
    # Importing NumPy would start a BLAS thread for each core, and the local search uses none.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
