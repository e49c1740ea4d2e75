# Radios stayed on if the agent stopped during a revocation

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** With 20 cells and `--per-cell`, four were never switched off.

**Cause.** Each further stop needed another reply.

**Fix.** The reply names all stops, and `watch` goes on with them while the agent does not answer.

**Test.** `tests/product/test_watch_instructions.py::test_revocation_is_completed_after_the_agent_has_stopped`.
