"""Selects the rules whose meaning does not depend on an assumed band plan."""

from collections.abc import Sequence

from msgspec.structs import replace

from chanmesh.model.document import Document
from chanmesh.model.notation import has_unit
from chanmesh.model.rules import Intermodulation, Rule, Separation
from chanmesh.model.tables.reading import Row, Table


def _find_notations(row: Row) -> set[bool]:
    """Return whether the row's channels, distance or tuples are frequencies. It may have none."""
    columns = filter(row.fields.get, ("channels", "distance", "tuples"))
    return {column in row.header.units or has_unit(row.fields[column]) for column in columns}


def relax_mixed_rules(document: Document, tables: Sequence[Table]) -> dict[str, Rule]:
    """Return rules that those of `document` imply under any band plan.

    Only the plan relates channel numbers to frequencies, so a rule that mixes them is weakened or left out.
    """
    rows = {(table.header.section, row.name): row for table in tables for row in table.rows}
    rules = {}
    for name, rule in document.rules.items():
        notations = set().union(*(_find_notations(rows["cells", cell]) for cell in rule.cells))
        if len(notations | _find_notations(rows["rules", name])) == 1:
            rules[name] = rule
        elif len(notations) == 1 and isinstance(rule, Separation | Intermodulation):
            rules[name] = replace(rule, distance=min(rule.distance, 1))
    return rules
