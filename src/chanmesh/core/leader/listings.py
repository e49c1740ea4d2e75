"""The neighbours that each member has to list, so that its result is not `solved` beside an unknown link.

`unreported` has the names whose records are uncertain: a lost epoch may have moved their cells. A name leaves
that list only through `remove_name`, whose caller compares the link. `deferrers` has the neighbours whose
revisions in force defer the member: nobody checks the constraints of such a link.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import filterfalse

from chanmesh.core.leader.registry_state import RegistryState


class ListingTable:
    def __init__(self, registry: RegistryState) -> None:
        self._registry = registry
        self._listers: dict[str, set[str]] = {}
        """For each name, the members that list it as unreported."""
        self._changed: defaultdict[str, set[str]] = defaultdict(set)
        """For each member, the names that this step may add to its list or remove from it."""
        for operator, record in registry.records.items():
            for name in record.unreported:
                self._listers.setdefault(name, set()).add(operator)

    def list_names(self) -> list[str]:
        """Return the names that any member lists as unreported."""
        return sorted(self._listers)

    def add_uncertain(self, operator: str, names: Iterable[str]) -> None:
        """Have `operator` list those of `names` whose records are uncertain."""
        for name in filterfalse(self._registry.is_certain, names):
            if name != operator and operator not in self._listers.get(name, ()):
                self._listers.setdefault(name, set()).add(operator)
                self._changed[operator].add(name)

    def remove_name(self, name: str) -> list[str]:
        """End every listing of `name`. Return the members that had one."""
        listers = sorted(self._listers.pop(name, ()))
        for operator in listers:
            self._changed[operator].add(name)
        return listers

    def remove_listings(self, operator: str, names: Iterable[str]) -> None:
        for name in names:
            if operator in (listers := self._listers.get(name, set())):
                listers.remove(operator)
                self._changed[operator].add(name)
                if not listers:
                    del self._listers[name]

    def remove_member(self, operator: str) -> None:
        """Call it while `operator` still has its record."""
        listed = (*self._registry.get_record(operator).unreported, *self._changed.get(operator, ()))
        self.remove_listings(operator, listed)

    def write_lists(self) -> list[str]:
        """Rewrite each list once in a step, since thousands of a hub's neighbours can report in one.

        Return the members whose lists of unreported names have lost one.
        """
        released = []
        registry, changed, self._changed = self._registry, self._changed, defaultdict(set)
        for operator in filter(registry.records.__contains__, changed):
            old = registry.get_record(operator).unreported
            listed = (
                each for each in changed[operator].union(old) if operator in self._listers.get(each, ())
            )
            if (names := tuple(sorted(listed))) != old:
                registry.update_record(operator, unreported=names)
                registry.open_entry(operator).unreported = names
                released += [operator] * (not set(names).issuperset(old))
        for operator in filter(registry.records.__contains__, registry.take_outdated_deferrals()):
            deferrers = set(registry.list_members_deferring(operator))
            shared = deferrers and deferrers.intersection(registry.find_neighbours(operator) or ())
            if (names := tuple(sorted(shared))) != registry.get_record(operator).deferrers:
                registry.update_record(operator, deferrers=names)
                registry.open_entry(operator).deferrers = names
        return released
