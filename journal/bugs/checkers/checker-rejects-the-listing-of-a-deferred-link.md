# The history checker rejected the other end's listing of a deferred link

- **Found by:** chaos seeds 9500000008 and 9500000018, run by a developer (a model).
- **How it showed:** P6, "op39: epoch 1000265189594 still has 'op25' unverified", and the same for op27 and op4.
- **Cause:** the checker. op25 and op4 had committed with that neighbour deferred, and were then refuted. Neither link could be
  created: it separates two cells that could only use channel 1 (for op25, through a saved lock). Both ends must list such a link
  (P12, and "Comparing links" in `docs/protocol.md`). After the last repair, the checker allowed that only at the deferring end.
- **Fix:** it also allows the other end's listing, if that end names the neighbour, the leader's decision defers it, and the neighbour
  is refuted or blocked. Both recorded histories now pass. The product is unchanged.
- **Test:** `tests/chaos/test_deferred_links.py`. Three of its cases are listings that remain violations.
