# A bulk edit unbound accepted terms

**Found by** a model, without any fault.

**Symptom.** A neighbour accepted 300 constraints while an edit of all of them was refuted. Once the edit was in force, only 256 bound, and two cells took one channel.

**Cause.** A save kept a link's latest 256 earlier terms, and those that the link showed as accepted at that moment. The neighbour could still accept the others.
A link whose other end was lost showed none as accepted.

**Fix.** A save also keeps each constraint's previous terms, and those of every stored revision, which include the one in force and all that may still commit.
It drops none while the other end is unknown.

**Cost.** After an edit of more than 256 constraints, an end carries at least one entry for each: 25 bytes and its name.

**Limit.** Terms that are two edits out of force, and outside the link's latest 256, are dropped unless their acceptance is known. A later acceptance of them binds nothing.

**Tests.** `tests/core/test_bulk_edits.py`, and `scripts/reproductions/history/bulk-edit-drops-accepted-terms.py`.
