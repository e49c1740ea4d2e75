# A constraint that a lost member had removed blocks its neighbour

**Found** by the simulator (loss seed 15100000889), and traced by a model. **Open.** It delays a change, and gives no wrong answer.

**Symptom.** b's change is `blocked` on a, although it fits a's state in force. That lasts until a has a satisfiable document.

**Cause.** a returns to an old disk while b is offline, so their link is unverified. It then removes its constraint on b. The vote carries `UNSEALED_UPDATE` instead of the new end,
so b keeps the end from before the removal. a loses its disk again before they repair the link, and b's change must fit the last end that it holds.

**Not tried.** If the removal was a's last entry for b, the registry's list of a's neighbours shows it, and the leader could tell b. That adds a way to drop a constraint beside a lost disk,
whose mistakes would unprotect a channel. After any other removal, only the lost disk held the new end.

**Test.** `tests/core/test_removal_on_unverified_link.py`. Its case with an unverified link is an expected failure.
