# A neighbour's cell named `(unknown)` gave an unsound nogood

**Found by** a model, by reading, and confirmed in the simulator, whose checker reported a nogood that excludes a solution.

**Cause.** An unverified link pins the own cells with constraints on a placeholder cell of the neighbour, on channel 0. Its name was a valid cell name, so the
channel of a real cell replaced the 0, and the pins allowed no channel.

**Fix.** The placeholder starts with a space, which no valid name does. It has no cost.

**Test.** `tests/core/test_pinned_cell_names.py`.
