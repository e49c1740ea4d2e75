# A prompt also confirmed effects that arose while it was open

Found by a model.

**Symptom.** A constraint that a neighbour added during the prompt was unbound without being shown.

**Cause.** The command and the page forced the write after the prompt.

**Fix.** Both repeat the unforced write, and ask again about each new effect. One that commits in the milliseconds before the forced write is still only reported, in the reply.

**Test.** `tests/product/test_outdated_input.py`
