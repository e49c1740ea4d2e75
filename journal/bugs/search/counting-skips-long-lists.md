# Counting skipped duplex cells with long lists

- **Found by** a model. A regression of the bounds on a step's work.
- **Symptom.** An overfull clique of 13 duplex links with 1,200 channels was `pending` after 600 s. 0.5.0 refuted it in 2 s.
- **Cause.** One offset or table made the estimate of every relation of a cell quadratic in its channels, so the cell was never counted.
- **Fix.** `Vertex.is_countable` estimates each relation on its own. Where only the guess at a table's blocks is too expensive, just that guess is skipped.
- **Tests.** The first two in `tests/search/test_counting_reach.py`.
