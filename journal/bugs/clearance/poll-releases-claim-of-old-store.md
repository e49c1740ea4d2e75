# A request for a run released a channel that a radio was on

Found by the independent check of the promises.

**Symptom.** A cell was told its target and retuned. Its store then went back silently to before that instruction, and an epoch replaced the target. After the next `get instructions`, a neighbour was cleared to start on the radio's channel.

**Cause.** The replaced target stayed claimed only until a client had compared its last run with the store's. A person has no last run, and the default state file of `watch` goes back with the store, so both counted as proof that nothing had been issued.

**Fix.** A target that is unconfirmed at the agent's start stays claimed until the cell's next confirmation.

**Test.** `tests/clearance/test_rules.py::test_script_keeps_every_promise`, with `target_from_before_the_start_outlasts_a_poll`.
