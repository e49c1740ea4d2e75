# The client trusted the body of an unproved 401

Found by a model.

**Symptom.** A server without the token chose a command's message and exit code.

**Cause.** A wrong token's 401 cannot have a proof, so it was returned with its body.

**Fix.** The agent's and the cooperative's client replace it with a fixed 401.

**Cost.** None.

**Test.** In `tests/product/test_foreign_replies.py`: `test_unproved_401_supplies_neither_the_exception_nor_its_text`.
