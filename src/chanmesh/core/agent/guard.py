"""The check before every vote. It evaluates the definitions and shares no code with the solver."""

from collections.abc import Mapping

from chanmesh.core.agent.links import Link, LinkEnd
from chanmesh.model.document import Document, split_reference


def satisfies_document(document: Document, values: Mapping[str, int]) -> bool:
    return (
        values.keys() == document.cells.keys()
        and all(values[name] in cell.channels for name, cell in document.cells.items())
        and all(rule.holds([values[name] for name in rule.cells]) for rule in document.rules.values())
    )


def satisfies_link(link: Link) -> bool:
    return _satisfies_declared(link.own, link.peer) and _satisfies_declared(link.peer, link.own)


def _satisfies_declared(declarer: LinkEnd, other: LinkEnd) -> bool:
    for _, constraint in declarer.declaration.constraints:
        _, cell = split_reference(constraint.cells[1])
        if cell in other.declaration.cells:
            first = declarer.values[declarer.declaration.cells.index(constraint.cells[0])]
            second = other.values[other.declaration.cells.index(cell)]
            if not constraint.holds((first, second)):
                return False
    return True
