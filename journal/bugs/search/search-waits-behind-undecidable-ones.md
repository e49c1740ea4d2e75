# An easy change waited behind 48 undecidable searches

Found by a developer (a model), by reading.

**Symptom.** With `max_search_count` at 6 and six undecidable changes at a hub, two of three easy changes to its other cells did not commit in 30 simulated seconds. With 7, all did. This breaks P8.

**Cause.** A search keeps its engine until its attempt ends. Only the [lowest attempt numbers](search-pool-deadlock.md) get one beyond the limit.

**Fix.** An attempt that has waited for 2 s gets an extra engine, and yields it after its turn if others wait. Turns double with each yield, for changes, repairs, what-ifs,
relaxed and joint attempts, so every search eventually gets one that is long enough. Each yield count has its own extra engines. A cold solve cannot yield, and always gets one.

**Rejected on reading.** Preempting the 48 regular engines discards the longest searches. With one queue for all extra engines, a new change waits for turns of any length.

**Cost.** Up to 15 more engines, and one for each yield count above 3 that is in use. A search on an extra engine may be repeated, for less than twice its duration in total.

**Tests.** `tests/core/test_search_contention.py`

**At the default limit.** On real processes, neighbours saved undecidable changes that each needed one hub to move. Then one trivial change followed another, in one run for each row:

| Undecidable changes | A neighbour's change that moves another cell of the hub | A new unconstrained cell of the hub | A change that does not need the hub |
| --- | --- | --- | --- |
| 60 | 9.3 s at first, then 2.3 to 2.4 s | 2.5 to 3.5 s | At most 0.1 s |
| 200 | 18.7 s at first, then 2.9 to 3.5 s | 7.8 to 13.2 s | 0.1 s |

None starved. With 200, up to 15 of the undecidable changes were `blocked` for a while, although every member was online.
