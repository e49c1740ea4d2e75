# Removing a constraint on an offline member blocked every later edit after a restore

**Found by** the review of the checkers, and shown on real processes by a model. A new private cell stayed `blocked` until the member returned.

**Cause.** Any change of the own end of an unverified link needed the other end's vote.

**Fix.** An end that only loses own constraints, and the cells that those shared, fits whatever the old end fitted, so it commits alone. The member's log gets a link update that cannot be opened. It
therefore lists the link as unverified until the ends have repaired it, which matters if its constraint bound by mirroring.

**Not covered.** Any other change of such an end, except [a withdrawal of consent](../recovery/consent-pinned-on-unverified-link.md), still waits for the member.

**Test.** `test_constraint_on_an_offline_member_is_removed_from_an_unverified_link` in `tests/core/test_offline_participants.py`.
