"""A copy of a dict that knows how it differs from its recent ancestors."""

from collections.abc import Iterable, Mapping
from itertools import chain
from typing import TypeVar

V = TypeVar("V")

MAX_GENERATION_COUNT = 256


class DerivedDict(dict[str, V]):
    """Must not be modified after `apply_changes`."""

    __slots__ = ("_depth", "_history")

    def apply_changes(self, parent: Mapping[str, V], changes: Mapping[str, V | None]) -> None:
        """Apply `changes`, in which None removes a key, to this new copy of `parent`."""
        for key, value in changes.items():
            if value is None:
                self.pop(key, None)
            else:
                self[key] = value
        self._depth = 0
        self._history: tuple[list[str], ...] = ([],)
        """The keys that each generation changed, newest first. A list's identity names its generation."""
        if isinstance(parent, DerivedDict):
            self._depth = parent._depth + 1
            self._history = (list(changes), *parent._history[: min(len(self) // 8, MAX_GENERATION_COUNT)])

    def _is_child(self, parent: Mapping[str, object]) -> bool:
        history = self._history
        return isinstance(parent, DerivedDict) and len(history) > 1 and history[1] is parent._history[0]

    def _list_keys_since(self, ancestor: "DerivedDict[V]") -> Iterable[str] | None:
        distance = self._depth - ancestor._depth
        if 0 < distance < len(self._history) and self._history[distance] is ancestor._history[0]:
            return chain.from_iterable(self._history[distance - 1 :: -1])
        return None


def derive_dict(parent: dict[str, V], changes: Mapping[str, V | None]) -> dict[str, V]:
    """Return `parent` with `changes`, in which None removes a key. `parent` is not modified."""
    if not changes:
        return parent
    derived = DerivedDict(parent)
    derived.apply_changes(parent, changes)
    return derived or {}  # msgspec omits an empty field only if it is a plain dict.


def keeps_order(old: Mapping[str, object], new: Mapping[str, object]) -> bool:
    """Return whether `new` lists the keys that it shares with `old` first, and in the order of `old`."""
    if old is new or (isinstance(new, DerivedDict) and new._is_child(old)):
        return True
    shared = [key for key in old if key in new]
    return shared == list(new)[: len(shared)]


def find_changed_names(old: Mapping[str, object], new: Mapping[str, object]) -> dict[str, None]:
    """Return the added, edited and removed names.

    If one mapping is a recent ancestor of the other, the cost is that of the changes between them.
    """
    if old is new:
        return {}
    if isinstance(old, DerivedDict) and isinstance(new, DerivedDict):
        keys = new._list_keys_since(old) or old._list_keys_since(new)
        if keys is not None:
            return {name: None for name in keys if old.get(name) != new.get(name)}
    names = [name for name, entry in new.items() if (other := old.get(name)) is not entry and other != entry]
    return dict.fromkeys(names + [name for name in old if name not in new])
