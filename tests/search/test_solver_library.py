"""What the product assumes about python-sat."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from pysat.solvers import SolverNames

import chanmesh

SIGINT_SCRIPT = """
import asyncio, os, signal, subprocess, sys
from pysat.examples.genhard import PHP
from pysat.solvers import Solver
from chanmesh.agent.process import catch_stop_signals

async def solve_until_stopped():
    solver = Solver(name=sys.argv[1], bootstrap_with=PHP(14).clauses)
    command = ["sh", "-c", f"sleep 0.1; kill -INT {os.getpid()}"]
    with catch_stop_signals() as is_stopping, subprocess.Popen(command):
        while not is_stopping.is_set():
            solver.conf_budget(5_000)
            solver.solve_limited()
            await asyncio.sleep(0)

# A background job inherits SIG_IGN, and python-sat's restoring that would discard the pending signal.
signal.signal(signal.SIGINT, signal.default_int_handler)
asyncio.run(solve_until_stopped())
"""


@pytest.mark.parametrize("solver_name", ["minisat22", "cadical195"])
def test_sigint_during_a_solver_call_reaches_the_agents_handler(solver_name):
    subprocess.run([sys.executable, "-c", SIGINT_SCRIPT, solver_name], check=True, timeout=60)


def test_only_solvers_under_the_mit_licence_are_selected():
    """The wheel also contains Lingeling (docs/architecture.md)."""
    names = {name for aliases in vars(SolverNames).values() if isinstance(aliases, tuple) for name in aliases}
    source = "".join(path.read_text() for path in Path(chanmesh.__file__).parent.rglob("*.py"))
    # "cadical" is the benchmarks' own name for the central solver.
    assert names.intersection(re.findall(r'"([\w-]+)"', source)) - {"cadical"} == {"minisat22", "cadical195"}
    assert set(re.findall(r"from pysat.solvers import (.*?)(?:  #.*)?\n", source)) == {"Solver"}
