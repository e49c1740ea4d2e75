"""Decides with a SAT solver whether documents have a solution."""

import itertools

from pysat.solvers import Solver

from scripts.promise_check.model.consent import find_bound_terms
from scripts.promise_check.model.documents import get_peer, satisfies_relation, split_reference
from scripts.promise_check.model.observation import apply_observation


def find_contradiction(documents, get_channels, is_certain):
    """Return the operators of an unsatisfiable core of `documents`, or None if they have a solution."""
    documents = {operator: apply_observation(each) for operator, each in documents.items()}
    numbers, variables, domains = itertools.count(1), {}, {}
    selectors = {operator: next(numbers) for operator in documents}
    with Solver(name="cadical153") as solver:
        for operator, document in documents.items():
            for name, cell in document["cells"].items():
                domains[operator, name] = [
                    each for each in get_channels(operator, name, cell) if cell.get("locked", each) == each
                ]
                variables |= {(operator, name, channel): next(numbers) for channel in domains[operator, name]}
                solver.add_clause(
                    [
                        -selectors[operator],
                        *(variables[operator, name, each] for each in domains[operator, name]),
                    ]
                )
        for operator, document in documents.items():
            relations = [
                (rule, [(operator, cell) for cell in rule["cells"]]) for rule in document["rules"].values()
            ]
            for name, entry in document["constraints"].items():
                if terms := find_bound_terms(document, name, documents.get(get_peer(entry)), is_certain):
                    cells = [(operator, terms["cells"][0]), split_reference(terms["cells"][1])]
                    if not all("observed" in documents[owner]["cells"][cell] for owner, cell in cells):
                        relations.append((terms, cells))
            for entry, cells in relations:
                for values in itertools.product(*(domains[cell] for cell in cells)):
                    if not satisfies_relation(entry, values):
                        solver.add_clause(
                            [-variables[*cell, value] for cell, value in zip(cells, values, strict=False)]
                        )
        if solver.solve(assumptions=list(selectors.values())):
            return None
        core = set(solver.get_core())
    return {operator for operator, selector in selectors.items() if selector in core}


def has_solution_in_plan(document, withdrawn, kept):
    """Return whether the own rules have a solution in which only `kept` cells are on `withdrawn` channels."""

    def get_channels(_, name, cell):
        return [each for each in cell["channels"] if each not in withdrawn or each == kept.get(name)]

    own = {document["operator"]: document | {"constraints": {}}}
    return find_contradiction(own, get_channels, True) is None
