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
from multiprocessing import get_context
from pathlib import Path
from random import Random
from statistics import geometric_mean, median
from typing import NamedTuple

import click

from chanmesh.cli.simulate import parse_search_options
from chanmesh.search.hard_regions.local_search.lane_planner import LanePlan, LanePlanner
from chanmesh.search.hard_regions.local_search.population import Population
from chanmesh.search.hard_regions.local_search.selection import find_best_lane
from chanmesh.search.hard_regions.regions.wave import merge_echoes
from chanmesh.search.options import SearchOptions
from chanmesh.search.scope import AttemptScope
from chanmesh.testing.workloads.files import read_scenario
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo

LATE_FRACTION = 0.15
REGION = 1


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
    def __init__(self, scopes: list[AttemptScope], random: Random) -> None:
        self.frame_count = 0
        self._populations: dict[str, Population] = {}
        self._scopes = scopes
        self._random = random
        self._wave = 0
        self._plan = LanePlan(bytes(4), 0, is_restoring=True, return_probability=0.0)
        self._late_items: list[tuple[str, str, LaneValues]] = []
        for scope in scopes:
            population = self._populations[scope.operator] = Population(scope, REGION, random.getrandbits(64))
            cells = scope.problem.cells.values()
            for cell in cells:
                population.add_cell(cell, cell.initial_value or 1 << random.randrange(len(cell.channels)))
            population.set_receivers({cell: {arc.peer: None for arc in cell.arcs} for cell in cells})

    def run_tick(self) -> None:
        for population in self._populations.values():
            population.run_tick(math.inf, self._plan.is_restoring)
            population.send_values()
        items, self._late_items = self._late_items, []
        for scope in self._scopes:
            for receivers, datagram in scope.outbox.take_output().datagrams:
                self.frame_count += len(receivers)
                for receiver in receivers:
                    queue = self._late_items if self._random.random() < LATE_FRACTION else items
                    queue += [
                        (receiver, scope.operator, each) for each in datagram if isinstance(each, LaneValues)
                    ]
        for receiver, sender, item in items:
            self._populations[receiver].store_values((sender, item.cell), item)

    def enter_wave(self, plan: LanePlan) -> None:
        previous, self._plan, self._wave = self._plan, plan, self._wave + 1
        for population in self._populations.values():
            if plan.restart_count > previous.restart_count:
                population.restart_lanes()
            population.enter_wave(self._wave, plan.sources, {})
            if plan.return_probability:
                population.perturb_lanes(plan.return_probability)

    def take_echo(self) -> Echo:
        echoes = [
            Echo(
                REGION,
                self._wave,
                *each.take_totals(is_exact=False),
                each.compute_max_lane_count(),
                cell_count=len(each.cells),
            )
            for each in self._populations.values()
        ]
        return merge_echoes(echoes)

    def get_channels(self, sources: bytes) -> dict[str, dict[str, int | None]]:
        return {
            operator: {cell.name: cell.get_channel(mask) for cell, mask in each.get_lane(sources).items()}
            for operator, each in self._populations.items()
        }


def run_scenario(settings: Settings, job: tuple[Path, int]) -> Result:
    (path, seed), support = job, import_module("tests.support.search_network")
    documents, planner = read_scenario(path), LanePlanner(settings.options.lanes)
    engines = support.SearchNetwork(documents, settings.options).start().engines
    region = SynchronousRegion([engine._attempt.scope for engine in engines.values()], Random(seed))
    started_s, tick, is_solved = time.process_time(), 0, False
    while not is_solved and tick < settings.max_tick_count:
        for index in range(settings.wave_tick_count):
            if index == settings.wave_tick_count - settings.lag_tick_count:
                echo = region.take_echo()
            region.run_tick()
        tick += settings.wave_tick_count
        best = find_best_lane(echo.costs, echo.retunings)
        planner.record_wave(echo, best.cost == 0, may_improve=True, is_dense=True)
        if not (is_solved := best.cost == 0 and not planner.is_improving):
            region.enter_wave(planner.plan_lanes(echo))
    cpu_s, retuned_count = time.process_time() - started_s, 0
    if is_solved:
        channels = region.get_channels(best.sources)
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
@click.option("--wave-ticks", "wave_tick_count", default=8, type=click.IntRange(1))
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
    options = parse_search_options(SearchOptions(), overrides)
    settings = Settings(options, wave_tick_count, lag_tick_count, max_tick_count)
    jobs, results = [(path, seed) for path in paths for seed in range(seed_count)], []
    click.echo(
        "| Scenario | Ticks | Retuned | CPU s | µs a frame | µs a cell and tick |\n" + "| --- " * 6 + "|"
    )
    with ProcessPoolExecutor(process_count, get_context("spawn")) as pool:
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
