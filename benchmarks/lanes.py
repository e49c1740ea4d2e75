"""Counts the ticks that the lanes need for each scenario, and their CPU time, without a network.

All cells are members of one region from the start, and tick together. The product's own arrays, items and
root decide. A datagram arrives in the next tick, or one tick late. A wave takes `--wave-ticks`, and its
totals are `--lag-ticks` old when they take effect. Every solution is checked against the documents.
"""

import math
import os
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib import import_module
from pathlib import Path
from random import Random
from statistics import geometric_mean, median
from typing import TYPE_CHECKING, Any, NamedTuple

import click

from chanmesh.cli.simulate import parse_search_options
from chanmesh.search.options import SearchOptions
from chanmesh.testing.workloads.files import read_scenario
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo, Phase, Plan

if TYPE_CHECKING:
    from chanmesh.search.scope import AttemptScope

LATE_FRACTION = 0.15
TICK_S = 0.1


class Settings(NamedTuple):
    options: SearchOptions
    wave_tick_count: int
    lag_tick_count: int
    max_tick_count: int


class Result(NamedTuple):
    tick_count: int
    is_solved: bool
    retuned_count: int
    cpu_s: float
    frame_count: int
    cell_count: int


class SynchronousRegion:
    def __init__(self, scopes: list["AttemptScope"], plan: Plan, random: Random) -> None:
        from chanmesh.search.hard_regions.local_search.population import Population

        self.frame_count = 0
        self.populations: dict[str, Population] = {}
        self._scopes = scopes
        self._random = random
        self._late_items: list[tuple[str, str, LaneValues]] = []
        for scope in scopes:
            population = Population(scope, plan.region, random.getrandbits(64))
            cells = scope.problem.cells.values()
            for cell in cells:
                population.add_cell(cell, cell.initial_value or 1 << random.randrange(len(cell.channels)))
            population.set_receivers({cell: {arc.peer: None for arc in cell.arcs} for cell in cells})
            self.populations[scope.operator] = population

    def run_tick(self, plan: Plan) -> None:
        for population in self.populations.values():
            population.run_tick(math.inf, plan.is_restoring)
            population.send_values()
        items, self._late_items = self._late_items, []
        for scope in self._scopes:
            for receivers, datagram in scope.outbox.take_output().datagrams:
                self.frame_count += len(receivers)
                for receiver in receivers:
                    queue = self._late_items if self._random.random() < LATE_FRACTION else items
                    queue += [(receiver, scope.operator, item) for item in datagram]  # type: ignore[misc]
        for receiver, sender, item in items:
            self.populations[receiver].store_values((sender, item.cell), item)

    def enter_wave(self, plan: Plan, is_restart: bool) -> None:
        for population in self.populations.values():
            if is_restart:
                population.restart_lanes()
            population.enter_wave(plan.wave, plan.sources, {})

    def take_echo(self, plan: Plan) -> Echo:
        from chanmesh.search.hard_regions.regions.wave import merge_echoes

        echoes = [
            Echo(
                plan.region,
                plan.wave,
                *each.take_totals(is_exact=False),
                each.compute_max_lane_count(),
                cell_count=len(each.cells),
                edge_count=sum(len(member.edges) for member in each.cells.values()),
            )
            for each in self.populations.values()
        ]
        return merge_echoes(echoes)

    def get_channels(self, plan: Plan) -> dict[str, dict[str, Any]]:
        return {
            operator: {
                cell.name: cell.get_channel(mask) for cell, mask in each.get_lane(plan.sources).items()
            }
            for operator, each in self.populations.items()
        }


def run_scenario(settings: Settings, job: tuple[Path, int]) -> Result:
    from chanmesh.search.hard_regions.regions.planner import Planner

    (path, seed), support = job, import_module("tests.support.search_network")
    documents, random = read_scenario(path), Random(seed)
    engines = support.SearchNetwork(documents, settings.options).start().engines
    scopes = [engine._attempt.scope for engine in engines.values()]
    planner = Planner(scopes[0], random, 0.0)
    plan = planner.plan_first_wave()
    region, started_s, tick = SynchronousRegion(scopes, plan, random), time.process_time(), 0
    while plan.phase is not Phase.ADOPT and tick < settings.max_tick_count:
        for index in range(settings.wave_tick_count):
            if index == settings.wave_tick_count - settings.lag_tick_count:
                echo = region.take_echo(plan)
            region.run_tick(plan)
        tick += settings.wave_tick_count
        previous, plan = plan, planner.plan_wave(plan, echo, settings.wave_tick_count * TICK_S, tick * TICK_S)
        if plan.phase is not Phase.ADOPT:
            region.enter_wave(plan, plan.restart_count > previous.restart_count)
    cpu_s, retuned_count = time.process_time() - started_s, 0
    if is_solved := plan.phase is Phase.ADOPT:
        channels = region.get_channels(plan)
        import_module("tests.support.search_scenarios").assert_solution(documents, channels)
        retuned_count = sum(
            cell.current not in (None, channels[document.operator][name])
            for document in documents
            for name, cell in document.cells.items()
        )
    cell_count = sum(len(document.cells) for document in documents)
    return Result(tick, is_solved, retuned_count, cpu_s, region.frame_count, cell_count)


@click.command(help=__doc__)
@click.argument("paths", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--seeds", "seed_count", default=1, type=click.IntRange(1), help="Runs of each scenario.")
@click.option("--wave-ticks", "wave_tick_count", default=10, type=click.IntRange(1))
@click.option("--lag-ticks", "lag_tick_count", default=7, type=click.IntRange(1))
@click.option("--max-ticks", "max_tick_count", default=3_000, type=click.IntRange(1))
@click.option("--search-option", "overrides", multiple=True, metavar="NAME=VALUE")
@click.option("--processes", "process_count", default=1, type=click.IntRange(1))
def main(
    paths: tuple[Path, ...],
    seed_count: int,
    wave_tick_count: int,
    lag_tick_count: int,
    max_tick_count: int,
    overrides: tuple[str, ...],
    process_count: int,
) -> None:
    if lag_tick_count > wave_tick_count:
        raise click.BadParameter(f"--lag-ticks is {lag_tick_count}; expected at most {wave_tick_count}")
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    options = parse_search_options(SearchOptions(), ("regions.size_limit=100000", *overrides))
    settings = Settings(options, wave_tick_count, lag_tick_count, max_tick_count)
    jobs, results = [(path, seed) for path in paths for seed in range(seed_count)], []
    click.echo(
        "| Scenario | Ticks | Retuned | CPU s | µs a frame | µs a cell and tick |\n" + "| --- " * 6 + "|"
    )
    with ProcessPoolExecutor(process_count) as pool:
        for (path, _), each in zip(jobs, pool.map(partial(run_scenario, settings), jobs), strict=True):
            results.append(each)
            click.echo(
                f"| {path.name} | {'' if each.is_solved else '>'}{each.tick_count} | {each.retuned_count} | "
                f"{each.cpu_s:.1f} | {1e6 * each.cpu_s / max(each.frame_count, 1):.0f} | "
                f"{1e6 * each.cpu_s / each.cell_count / each.tick_count:.0f} |"
            )
    tick_counts = [each.tick_count * (1 if each.is_solved else 2) for each in results]
    click.echo(
        f"Ticks, with a timeout counted twice: geometric mean {geometric_mean(tick_counts):.0f}, "
        f"maximum {max(tick_counts)}. Median CPU time: {median(each.cpu_s for each in results):.1f} s."
    )


if __name__ == "__main__":
    main()
