"""One agent's lanes, without a region around them."""

from chanmesh.search.hard_regions.local_search.population import Population
from tests.support.search_network import SearchNetwork

REGION = 1


def create_population(documents, lane_count, options=None, excluded_names=()):
    """Return the lanes of the first operator in wave 1. Its members start on their first channel."""
    network = SearchNetwork(documents, options).start()
    scope = network.engines[documents[0].operator]._attempt.scope
    population = Population(scope, REGION, 0)
    population.enter_wave(1, bytes(4 * lane_count), {})
    for cell in scope.problem.cells.values():
        if cell.name not in excluded_names:
            population.add_cell(cell, 1)
    return population


def show_all_channels(population):
    """Let the members take any channel at once, and keep their values."""
    for member in population.cells.values():
        values = member.get_values()
        member.shown.show_channels(range(len(member.cell.channels)))
        member.set_values(values)
        population._record_change(member)


def list_lanes(population):
    """Return the channels of each lane, by cell name."""
    columns = {
        cell.name: [cell.channels[index] for index in member.get_values()]
        for cell, member in population.cells.items()
    }
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
