"""The meaning of each state and cause that users meet. The commands and both pages print these texts."""

AGENT_STATES = {
    "connecting": "no session with a coordinator; saved changes are solved later",
    "idle": "no change is waiting",
    "queued": "a saved change waits for an attempt",
    "searching": "an attempt is in progress",
    "blocked": "the change needs other operators, who are offline or have an undecided change",
    "cancelled": "the cooperative cancelled the attempt; the next save or nightly run retries the change",
    "refuted": "the saved revision is unsatisfiable; run `chanmesh explain` or `chanmesh revert`",
    "unavailable": "the agent cannot write to its disk",
    "recovering": "the agent compares its store with the registry, and goes on by itself",
    "frozen": "the store may lack your last changes, so no cell moves until a whole document commits",
    "revoked": "this operator has left or its key was revoked, so no channels are in force here",
}

FROZEN_REMEDY = "restore a newer backup, or replace the whole document with `chanmesh apply`"
FROZEN_REASON = f"the agent is frozen, because its store may lack your last changes: {FROZEN_REMEDY}"
OTHER_KEY_ADVICE = (
    "this store's key does not open your record in the registry; if you have the one that does, stop the "
    "agent, move store.sqlite* away, write that key into the file recovery-key, and start the agent"
)
MARKED_REASON = "the store is new or restored, and has reached no coordinator yet"

UNBOUND_CAUSES = {
    "waiting": "the neighbour has not consented yet",
    "declined": "the neighbour has declined these terms",
    "refuted": "there is no room for it, or it or its consent is part of another unsatisfiable change",
    "unverified": "the neighbour is offline or unverified, so its consent is unknown",
    "absent": "the operator is not a member (check the spelling), or is offline without channels",
}

UNVERIFIED_ADVICE = (
    "each has no channels yet, has been offline since you named it or since a coordinator's restart or a "
    "recovery, or is in conflict with your channels; wait for it, or remove a name that will never join"
)

SECTION_NOUNS = {
    "cells": "cell",
    "rules": "rule",
    "constraints": "constraint",
    "accepted": "accepted constraint",
    "declined": "declined constraint",
}
CONSENT_STATES = {
    "waiting": "waiting",
    "accepted": "accepted",
    "declined": "declined",
    "standing": "standing (shared_with)",
    "mirrored": "mirrored (you declare it too)",
    "withdrawing": "still binds; its withdrawal is not in force",
    "unknown_cell": "you have no such cell",
}

RETUNING_CAUSES = {
    "edit": "your edit of its channels or lock",
    "band_plan": "the band plan",
    "rule": "your rule",
    "constraint": "constraint",
    "search": "the search; no entry excludes the old channel",
    "unknown": "an unrecorded cause",
}

NEIGHBOUR_ACTIONS = {
    "move": "a move of",
    "change": "a change by",
    "own_change": "your change towards",
    "conflict": "a conflict with",
}
"""Each precedes the neighbours' names."""

CELL_STATES = {
    "on_air": "confirmed on its target",
    "retune_due": "no other cell is in the way, and the retuning is not confirmed yet",
    "failed": "its retuning failed, so its old and new channels both stay reserved",
    "waiting": "another cell may still be on a conflicting channel",
    "scheduled": "it waits for a retuning window",
    "needs_consent": "it has never been on the air, and a constraint that it declares is unbound",
    "off": "switched off until its target is free",
    "unknown": "the agent has lost what it transmits, so it needs a confirmation",
}

CLEARANCE_MODES = {
    "manual": "nothing stops a radio that takes a target before it may transmit, which can start a conflict",
    "per_cell": "each cell is cleared by itself",
}

COOPERATIVE_MODES = {
    "observe": "constraints bind and their conflicts are listed, but no cell is retuned or started",
    "enforce": "cells are retuned so that every binding constraint holds",
}

WITHDRAWAL_OBSTACLES = {
    "locked": "it is locked, so it does not move",
    "no_channel": "its list has no channel that remains",
    "window": "its window does not open before the deadline",
}

MEMBER_CONDITIONS = {
    "unavailable": "cannot write to its disk, or has lost its data",
    "outside_band_plan": "transmits on a channel outside the band plan",
    "expired": "certificate expired: invite it with --replace",
    "outdated": "agent too old: it must upgrade",
    "expiring": "certificate expires soon",
    "old_authority": "certificate not renewed in this rotation",
    "never_started": "joined but never started",
    "old_band_plan": "has not received the band plan, so may transmit outside it",
    "offline": "offline",
}
"""In order of urgency."""

GLOSSARY = {
    "AGENT_STATES": AGENT_STATES,
    "SECTION_NOUNS": SECTION_NOUNS,
    "UNBOUND_CAUSES": UNBOUND_CAUSES,
    "UNVERIFIED_ADVICE": UNVERIFIED_ADVICE,
    "CONSENT_STATES": CONSENT_STATES,
    "RETUNING_CAUSES": RETUNING_CAUSES,
    "NEIGHBOUR_ACTIONS": NEIGHBOUR_ACTIONS,
    "CELL_STATES": CELL_STATES,
    "CLEARANCE_MODES": CLEARANCE_MODES,
    "COOPERATIVE_MODES": COOPERATIVE_MODES,
    "WITHDRAWAL_OBSTACLES": WITHDRAWAL_OBSTACLES,
    "MEMBER_CONDITIONS": MEMBER_CONDITIONS,
}
"""The exports of the pages' module /common/glossary.js."""
