"""The operator document. Instances are immutable by convention, so revisions share unchanged entries."""

from msgspec import Struct

from chanmesh.model.rules import Constraint, Rule


class Cell(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    channels: tuple[int, ...]
    shared_with: tuple[str, ...] = ()


class Document(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    operator: str
    cells: dict[str, Cell]
    rules: dict[str, Rule] = {}
    constraints: dict[str, Constraint] = {}


def split_reference(reference: str) -> tuple[str, str]:
    """Split "operator/cell" into its two names."""
    operator, _, cell = reference.partition("/")
    return operator, cell
