"""Keeps the replicas' copies of the directory, the members' names and their saved revisions current.

A new leader starts from the copies of its own replica, and publishes only what differs from them. Every other
replica gets those copies in parts when it connects, between the leader's steps.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from itertools import islice

from chanmesh.control_protocol.wire import DirectoryEntry
from chanmesh.coordinator import uplink
from chanmesh.coordinator.leadership.links import ReplicaLink
from chanmesh.coordinator.leadership.membership import Membership
from chanmesh.coordinator.replica_state import ReplicaState
from chanmesh.core.leader import DatedRevision
from chanmesh.wire.control import Presence, Update

PART_NAME_COUNT = 2_000
REFRESH_INTERVAL_S = 0.5
"""Between the parts for a replica that has the previous leader's directory, and serves agents meanwhile."""
STEP_CHECK_COUNT = 500
_NO_ENTRY = DirectoryEntry()


class DirectoryPublisher:
    def __init__(
        self,
        membership: Membership,
        get_presence: Callable[[str], Presence],
        state: ReplicaState,
        local_directory: Mapping[str, DirectoryEntry],
        is_continued: bool,
    ) -> None:
        """`state` and `local_directory` belong to the leader's replica, which gets each publication first."""
        self._members, self._get_presence = membership.members, get_presence
        self._state, self._local_directory = state, local_directory
        self._directory = dict(local_directory)
        """The directory, including the changes of the steps that have yet to be published."""
        self._unchecked = list(dict.fromkeys(local_directory) | dict.fromkeys(self._members))
        self._check_count = STEP_CHECK_COUNT if is_continued else len(self._unchecked)

    @property
    def has_unchecked(self) -> bool:
        """Whether inherited entries remain, which may lack the previous leader's last publication."""
        return bool(self._unchecked)

    def update_entries(
        self, names: Iterable[str], presence: Mapping[str, Presence]
    ) -> dict[str, DirectoryEntry]:
        """Return the entries that have changed among `names`, `presence` and a share of the inherited."""
        changes, directory, get_member = {}, self._directory, self._members.get
        inherited = self._unchecked[-self._check_count :]
        del self._unchecked[-self._check_count :]
        for operator in (*names, *presence, *inherited):
            member, value = get_member(operator), presence.get(operator) or self._get_presence(operator)
            if member is None:
                entry = DirectoryEntry(presence=value)
            else:
                entry = DirectoryEntry(member.address, member.host_id, value)
            if directory.get(operator, _NO_ENTRY) != entry:
                directory[operator] = changes[operator] = entry
        return changes

    def select_new_revisions(self, messages: Iterable[tuple[str, Update]]) -> dict[str, DatedRevision]:
        """Return the last saved revisions in `messages` that the replicas' states lack."""
        get_known, revisions = self._state.revisions.get, {}
        for operator, update in messages:
            if update.saved.number and ((known := get_known(operator)) is None or known[0] != update.saved):
                revisions[operator] = DatedRevision(update.saved, update.saved_epoch)
        return revisions

    def create_parts(self) -> Iterable[uplink.Publication]:
        """Yield the local replica's copies. Each part has the values of the time when it is taken."""
        directory, revisions, members = self._local_directory, self._state.revisions, self._state.member_names
        names = iter(list(dict.fromkeys(directory) | dict.fromkeys(revisions) | dict.fromkeys(members)))
        part, is_first = list(islice(names, PART_NAME_COUNT)), True
        while part or is_first:
            following = list(islice(names, PART_NAME_COUNT))
            yield uplink.Publication(
                directory={name: directory[name] for name in part if name in directory},
                revisions={name: row for name in part if (row := revisions.get(name))},
                member_names=list(filter(members.get, part)),
                replicas=dict(self._state.replicas),
                is_first_part=is_first,
                is_last_part=not following,
            )
            part, is_first = following, False

    def send_copies(self, link: ReplicaLink) -> None:
        """Send the first part now, and the others from timers."""
        parts, loop = iter(self.create_parts()), asyncio.get_running_loop()

        def send_part() -> None:
            if not link.is_closed:
                link.downlink.publish(part := next(parts))
                if not part.is_last_part:
                    loop.call_later(REFRESH_INTERVAL_S if link.has_directory else 0, send_part)

        send_part()
