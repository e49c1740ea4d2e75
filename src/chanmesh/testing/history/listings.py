"""Checks explanations (P10) and consent listings (P11), which are read once every change has a verdict."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from chanmesh.checkers.problem import JsonObject, build_problem, get_neighbour, get_terms
from chanmesh.testing.history.format import Listing, Violation
from chanmesh.testing.history.refutations import find_contradictory_region


def _index_binding_constraints(documents: Iterable[JsonObject]) -> dict[str, dict[str, JsonObject]]:
    binding: dict[str, dict[str, JsonObject]] = defaultdict(dict)
    for operator, entry, _, definition in build_problem(documents).relations:
        section, _, name = entry.partition(".")
        if section == "constraints":
            binding[get_neighbour(definition)][f"{operator}/{name}"] = definition
    return binding


def check_consent_listings(
    listings: Sequence[Listing], in_force: Mapping[str, JsonObject]
) -> Iterator[Violation]:
    """An operator lists exactly the neighbours' terms that bind in force, whatever it has saved since."""
    binding = _index_binding_constraints(in_force.values())
    for listing in listings:
        if (operator := listing.operator) not in in_force:
            continue
        expected = {name: get_terms(definition) for name, definition in binding[operator].items()}
        listed = {
            f"{item['operator']}/{item['name']}": get_terms(item["bound"])
            for item in listing.neighbour_constraints
            if item["bound"] and item["operator"] in in_force
        }
        for name in sorted({name for name, _ in expected.items() ^ listed.items()}):
            yield Violation(
                "P11",
                f"{listing.operator}: {name!r} is listed as binding on {listed.get(name)}; "
                f"expected {expected.get(name)}",
            )


def check_explanations(
    listings: Sequence[Listing],
    in_force: Mapping[str, JsonObject],
    refuted: Mapping[str, JsonObject],
    withdrawn: Collection[int],
) -> Iterator[Violation]:
    """Explanations hold only their operators' entries, and those around each owner's have no solution."""
    explanations = {listing.operator: listing.explanation for listing in listings if listing.explanation}
    documents: dict[str, JsonObject] = {}
    for operator in explanations:
        cells = in_force.get(operator, {}).get("cells", {}) | refuted.get(operator, {}).get("cells", {})
        cells |= explanations[operator]["cells"]
        shared = {
            name: {**cell, "shared_with": explanations[operator]["neighbours"]}
            for name, cell in cells.items()
        }
        documents[operator] = {"operator": operator, "cells": shared, "rules": {}, "constraints": {}}
    for operator, explanation in explanations.items():
        entries = [
            (operator, section, name, entry)
            for section in ("rules", "constraints")
            for name, entry in explanation[section].items()
        ]
        entries += [
            (item["operator"], "constraints", item["name"], item["constraint"])
            for item in explanation["neighbour_constraints"]
        ]
        for author, section, name, entry in entries:
            sources = [each[author] for each in (in_force, refuted) if author in each]
            is_band_plan = name.startswith("band plan for ") and all(
                row[0] in withdrawn for row in entry["tuples"]
            )
            if (
                sources
                and not is_band_plan
                and not any(name in source.get(section, {}) for source in sources)
            ):
                yield Violation(
                    "P10", f"{operator}: the explanation has {section}.{name}, which {author} lacks"
                )
            elif sources and author in documents:
                documents[author][section][name] = entry
    problem = build_problem(documents.values())
    for owner in refuted:
        if not find_contradictory_region(problem, {cell for cell in problem.cells if cell[0] == owner}):
            yield Violation("P10", f"{owner} is refuted, but the entries of the explanations have a solution")
