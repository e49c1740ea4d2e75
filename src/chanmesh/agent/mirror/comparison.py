"""Decides which of a store and its mirror replaces the other, at a start and while the agent runs."""

from enum import Enum, auto

from chanmesh.agent.credential_files import find_cooperative_id
from chanmesh.agent.mirror.file import DamagedMirrorError, MirrorContent
from chanmesh.agent.store import DamagedStoreError
from chanmesh.agent.store_copy import StoreCopy


class Relation(Enum):
    STORE_IS_LATER = auto()
    """The store has everything that the mirror has."""
    MIRROR_IS_LATER = auto()
    """The mirror has every save of the store, and commits that the store lacks."""
    UNRELATED = auto()
    """Each has what the other lacks, and the store has the operator's last word."""


def load_mirrored_store(content: MirrorContent, operator: str) -> StoreCopy:
    """Raise `DamagedMirrorError` unless an agent can load `content`."""
    try:
        copy = StoreCopy(operator, content.rows)
        assert copy.agent.operator == operator
    except DamagedStoreError as error:
        raise DamagedMirrorError(f"the mirror cannot be loaded: {error}") from error
    return copy


def is_other_cooperative(content: MirrorContent, cooperative_id: bytes | None) -> bool:
    return cooperative_id is not None and find_cooperative_id(content.files) not in (None, cooperative_id)


def compare_with_mirror(store: StoreCopy, content: MirrorContent, has_written: bool = False) -> Relation:
    """With `has_written`, the store has acknowledged writes with another mirror file since it was opened."""
    mirrored = StoreCopy(store.operator, content.rows)
    if mirrored.checksum is not None and store.contains(mirrored):
        return Relation.STORE_IS_LATER
    mirrored = load_mirrored_store(content, store.operator)
    if store.contains(mirrored):
        return Relation.STORE_IS_LATER
    if store.may_lack_saves:
        return Relation.MIRROR_IS_LATER
    if mirrored.may_lack_saves and not mirrored.contains(store):  # It may be a copy of damaged rows.
        return Relation.UNRELATED
    if not mirrored.has_last_save_of(store) or (has_written and store.has_last_save_of(mirrored)):
        return Relation.UNRELATED
    return Relation.MIRROR_IS_LATER
