"""Progress reports of long operations, and their display on a terminal."""

import contextlib
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, SpinnerColumn, TaskID, TimeElapsedColumn

ProgressCallback = Callable[[str, int, int], None]
"""Takes the phase, its completed count and its total count."""


def ignore_progress(phase: str, completed_count: int, total_count: int) -> None:
    """The default `ProgressCallback`."""


@contextlib.contextmanager
def display_progress() -> Iterator[ProgressCallback]:
    """Show one bar per phase on standard error. Without a terminal, print each phase's name once."""
    console = Console(stderr=True)
    columns = (SpinnerColumn(), "{task.description}", BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    tasks: dict[str, TaskID] = {}
    with Progress(*columns, console=console, disable=not console.is_terminal) as progress:

        def update_phase(phase: str, completed_count: int, total_count: int) -> None:
            if phase not in tasks:
                tasks[phase] = progress.add_task(phase, total=total_count)
                if not console.is_terminal:
                    console.print(f"{phase} ({total_count})", highlight=False)
            progress.update(tasks[phase], completed=completed_count, total=total_count)

        yield update_phase
