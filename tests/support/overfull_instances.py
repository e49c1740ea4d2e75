"""Cliques with one cell too many, as (owners, domains, edges) for `random_instances.build_documents`."""

from itertools import combinations, permutations

from tests.support.random_instances import DIFFERENT, EQUAL


def build_separation(distance):
    return {"type": "separation", "distance": distance}


def _build_clique(domains, get_definition):
    edges = [(a, b, get_definition(a, b)) for a, b in combinations(range(len(domains)), 2)]
    return [f"op{index}" for index in range(len(domains))], list(map(list, domains)), edges


def _build_table_clique(domains, get_units):
    """Each table lists only the channels of its two cells."""

    def build_table(a, b):
        rows = [[x, y] for x in domains[a] for y in domains[b] if get_units(a, x) & get_units(b, y)]
        return {"type": "forbidden", "tuples": rows}

    return _build_clique(domains, build_table)


def build_raster(size, random):
    """A separation of 7 on a raster of 5 leaves every second channel."""
    return _build_clique([range(100, 90 + 10 * size, 5)] * size, lambda a, b: build_separation(7))


def build_unequal_lists(size, random):
    """No cell has the whole band, and some pairs need a larger separation."""
    domains = [random.sample(range(size - 1), size - 2) for _ in range(size)]
    return _build_clique(domains, lambda a, b: build_separation(1 + (random.random() < 0.1)))


def build_mixed_widths(size, random):
    """Centre frequencies of channels that are 2, 4 or 6 wide, in a band that is 2 too narrow."""
    widths = [2 + index % 3 * 2 for index in range(size)]
    domains = [range(width // 2, sum(widths) - 1 - width // 2, 2) for width in widths]
    return _build_clique(domains, lambda a, b: build_separation((widths[a] + widths[b]) // 2))


def build_guard_bands(size, random):
    """The wider cell of each pair sets the separation."""
    widths = [1 + index % 2 * 2 for index in range(size)]
    domains = [range(sum(widths) - 3)] * size
    return _build_clique(domains, lambda a, b: build_separation(max(widths[a], widths[b])))


def build_band_plans(size, random):
    """Each operator numbers the channels in its own way, and tables of both types relate them."""
    domains = [random.sample(range(40), size - 1) for _ in range(size)]

    def build_table(a, b):
        if random.random() < 0.5:
            return {"type": "forbidden", "tuples": list(map(list, zip(domains[a], domains[b], strict=True)))}
        rows = [[domains[a][x], domains[b][y]] for x, y in permutations(range(size - 1), 2)]
        return {"type": "allowed", "tuples": rows}

    return _build_clique(domains, build_table)


def build_bonded_channels(size, random):
    """Blocks of two channels exclude each other."""
    return _build_table_clique([range(2 * size - 2)] * size, lambda cell, channel: {channel // 2})


def build_mixed_bonding(size, random):
    """Every third cell bonds two channels, and has its own channel numbers."""
    unit_count = size + size // 3 - 1
    domains = [range(100, 99 + unit_count) if index % 3 == 2 else range(unit_count) for index in range(size)]
    return _build_table_clique(domains, lambda cell, c: {c - 100, c - 99} if cell % 3 == 2 else {c})


def build_partial_tables(size, random):
    """No cell has a channel in every block, so no operator's tables show the whole band."""
    domains = [[c for c in range(2 * size - 2) if (c // 2 - index) % (size - 1) > 0] for index in range(size)]
    return _build_table_clique(domains, lambda cell, channel: {channel // 2})


def build_adjacent_interference(size, random):
    """Each table forbids equal channels, and some adjacent ones."""

    def build_table(a, b):
        rows = [
            [c, c + step] for c in range(size - 1) for step in (0, 1) if not step or random.random() < 0.1
        ]
        return {
            "type": "forbidden",
            "tuples": [[x, y] for x, y in rows if x in domains[a] and y in domains[b]],
        }

    domains = [
        random.sample(range(size - 1), size - 2) if index % 2 else range(size - 1) for index in range(size)
    ]
    return _build_clique(domains, build_table)


def build_unaligned_bonding(size, random):
    """A cell bonds two or three channels from any first one."""
    widths = [2 + index % 2 for index in range(size)]
    domains = [range(sum(widths) - width) for width in widths]
    return _build_table_clique(domains, lambda cell, first: set(range(first, first + widths[cell])))


def build_several_cells(size, random):
    """Each of three operators owns several cells."""
    _, domains, edges = build_unequal_lists(size, random)
    return [f"op{index % 3}" for index in range(size)], domains, edges


def build_private_copies(size, random):
    """Each neighbour sees another copy of a cell, which a secret table ties to a private cell."""
    channels = list(range(size - 1))
    owners, domains, pairs = _build_clique([range(50, 49 + size)] * size, lambda a, b: DIFFERENT)
    tables = [list(map(list, zip(random.sample(each, size - 1), channels, strict=True))) for each in domains]
    edges = []
    for first, second, definition in pairs:
        for member in (first, second):
            edges.append((member, len(owners), {"type": "allowed", "tuples": tables[member]}))
            owners.append(owners[member])
            domains.append(channels)
        edges.append((len(owners) - 2, len(owners) - 1, definition))
    return owners, domains, edges


def build_foreign_copies(size, random):
    """Three exclusions run through other operators' cells that must equal a member."""
    owners, domains, edges = _build_clique([range(size - 1)] * size, lambda a, b: DIFFERENT)
    for copy in range(size, size + 3):
        first, second, definition = edges.pop(0)
        edges += [(first, copy, EQUAL), (copy, second, definition)]
        owners.append(f"op{copy}")
        domains.append(domains[0])
    return owners, domains, edges


def build_private_exclusions(size, random):
    """Some exclusions are private rules, against an own cell that must equal the other member."""
    owners, domains, edges = build_foreign_copies(size, random)
    return [*owners[:size], *owners[1:4]], domains, edges


COUNTABLE_BUILDERS = [
    build_raster,
    build_unequal_lists,
    build_bonded_channels,
    build_several_cells,
    build_private_copies,
]
TRANSLATABLE_BUILDERS = [build_mixed_widths, build_band_plans, build_mixed_bonding]
UNCOUNTED_BUILDERS = [build_guard_bands, build_foreign_copies, build_private_exclusions]
"""Only one operator's own counting refutes these."""
OVERFULL_BUILDERS = [
    *COUNTABLE_BUILDERS,
    *TRANSLATABLE_BUILDERS,
    build_guard_bands,
    build_partial_tables,
    build_adjacent_interference,
    build_unaligned_bonding,
    build_foreign_copies,
    build_private_exclusions,
]


def relax_instance(instance, random):
    """Add a channel, or weaken or remove a relation. The result may or may not be satisfiable."""
    owners, domains, edges = instance[0], list(instance[1]), list(instance[2])
    index, draw = random.randrange(len(edges)), random.random()
    first, second, definition = edges[index]
    if draw < 0.3:
        domains[first] = [*domains[first], max(domains[first]) + random.randint(1, 6)]
    elif draw < 0.5:
        del edges[index]
    elif definition["type"] == "forbidden":
        rows = [row for row in definition["tuples"] if random.random() < 0.8]
        edges[index] = (first, second, {**definition, "tuples": rows})
    elif definition["type"] == "allowed":
        rows = [[x, y] for x in domains[first] for y in domains[second] if random.random() < 0.3]
        edges[index] = (first, second, {**definition, "tuples": definition["tuples"] + rows})
    else:
        edges[index] = (first, second, {**definition, "distance": abs(definition["distance"] - 1)})
    return owners, domains, edges
