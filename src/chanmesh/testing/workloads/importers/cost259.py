"""COST 259 GSM frequency planning. Each transceiver is a variable; interference costs (`DA`) are ignored."""

import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations, product
from pathlib import Path
from typing import NamedTuple

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.parsing import decode_text, prefix_errors
from chanmesh.testing.workloads.files import read_lines
from chanmesh.testing.workloads.importers.instance import Instance, check_row, parse_channels, parse_integer

MAX_DEMAND = 1_000

_TOKEN = re.compile(r"#.*|[|{};]|[^\s|{};#(),]+")


class Block(NamedTuple):
    """`words { children }`, or the statement `words;`, which has no children."""

    location: str
    words: list[str]
    children: list["Block"]


def read_cost259(path: Path) -> Instance:
    root = _parse_blocks(path)
    settings = _get_child(root, "GENERAL_INFORMATION")
    low, high = _read_setting(settings, "SPECTRUM", 2)
    if not 0 <= high - low < limits.MAX_CHANNEL_COUNT:
        raise InputError(
            f"{settings.location}: SPECTRUM is ({low}, {high}); "
            f"expected 1 to {limits.MAX_CHANNEL_COUNT} channels"
        )
    spectrum = set(range(low, high + 1)) - _read_channels(settings, "GLOBALLY_BLOCKED_CHANNELS")
    (co_cell_distance,) = _read_setting(settings, "DEFAULT_CO_CELL_SEPARATION", 1)
    (co_site_distance,) = _read_setting(settings, "CO_SITE_SEPARATION", 1)

    instance = Instance()
    transceivers: dict[str, list[str]] = {}
    sites: dict[str, list[str]] = defaultdict(list)
    for cell in _get_child(root, "CELLS").children:
        channels = spectrum - _read_channels(cell, "LBC")
        with prefix_errors(cell.location):
            is_valid = len(cell.words) == 1 and [len(child.words) for child in cell.children[:3]] == [1, 1, 1]
            check_row(is_valid, cell.words, "id { site; sector; demand; ... }")
            site, _, demand = (child.words[0] for child in cell.children[:3])
            if parse_integer(demand, "demand") > MAX_DEMAND:
                raise InputError(f"demand is {demand}; the limit is {MAX_DEMAND}")
            transceivers[cell.words[0]] = names = [f"{cell.words[0]}-{index}" for index in range(int(demand))]
            for name in names:
                instance.add_variable(name, channels)
        for first, second in combinations(names, 2):
            instance.add_separation(first, second, co_cell_distance)
        for first, second in product(sites[site], names):
            instance.add_separation(first, second, co_site_distance)
        sites[site] += names
    instance.groups += sites.values()
    for relation in _get_child(root, "CELL_RELATIONS").children:
        _add_relation(instance, relation, transceivers, settings)
    return instance


def _add_relation(
    instance: Instance, relation: Block, transceivers: dict[str, list[str]], settings: Block
) -> None:
    with prefix_errors(relation.location):
        check_row(len(relation.words) == 2, relation.words, "from to { ... }")
        for cell in relation.words:
            if cell not in transceivers:
                raise InputError(f"cell {cell!r} is not defined")
    sources, targets = (transceivers[cell] for cell in relation.words)
    for statement in relation.children:
        keyword = statement.words[0].upper()
        if keyword == "DA":
            continue
        with prefix_errors(statement.location):
            check_row(
                keyword in ("S", "H") and len(statement.words) == 2, statement.words, "S d, H n or DA ..."
            )
            value = parse_integer(statement.words[1], keyword)
        # The order is control to control, control to traffic, traffic to control, traffic to traffic.
        distances = [value] * 4 if keyword == "S" else _read_setting(settings, "HANDOVER_SEPARATION", 4)
        with prefix_errors(statement.location):
            for (i, source), (j, target) in product(enumerate(sources), enumerate(targets)):
                instance.add_separation(source, target, distances[2 * (i > 0) + (j > 0)])


def _get_child(block: Block, keyword: str) -> Block:
    children = [child for child in block.children if child.words[0].upper() == keyword]
    if len(children) != 1:
        raise InputError(f"{block.location}: expected 1 {keyword} entry, found {len(children)}")
    return children[0]


def _read_setting(block: Block, keyword: str, value_count: int) -> list[int]:
    statement = _get_child(block, keyword)
    with prefix_errors(statement.location):
        check_row(
            len(statement.words) == 1 + value_count, statement.words, keyword + " integer" * value_count
        )
        return [parse_integer(word, keyword) for word in statement.words[1:]]


def _read_channels(block: Block, keyword: str) -> set[int]:
    channels: set[int] = set()
    for statement in block.children:
        if statement.words[0].upper() == keyword:
            with prefix_errors(statement.location):
                channels.update(parse_channels(statement.words[1:]))
    return channels


def _read_tokens(path: Path) -> Iterator[tuple[str, str]]:
    """Yield (location, token), without comments and `|free text|`."""
    is_free_text = False
    for location, line in read_lines(path):
        with prefix_errors(location):
            text = decode_text(line)
        position = 0
        while True:
            if is_free_text:
                if (position := text.find("|", position) + 1) == 0:
                    break
                is_free_text = False
            if not (match := _TOKEN.search(text, position)) or match[0].startswith("#"):
                break
            position, is_free_text = match.end(), match[0] == "|"
            if not is_free_text:
                yield location, match[0]


def _parse_blocks(path: Path) -> Block:
    stack = [Block(str(path), [], [])]
    words: list[str] = []
    for location, token in _read_tokens(path):
        if token not in ("{", "}", ";"):
            words.append(token)
        elif token == "}" and len(stack) > 1 and not words:
            stack.pop()
        elif token != "}" and words:
            stack[-1].children.append(block := Block(location, words, []))
            words = []
            if token == "{":
                stack.append(block)
        elif token != ";":
            raise InputError(f"{location}: unexpected {token!r} after {' '.join(words)!r}")
    if len(stack) > 1:
        raise InputError(f"{stack[-1].location}: the block {' '.join(stack[-1].words)!r} is not closed")
    return stack[0]
