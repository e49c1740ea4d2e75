# `leave` and `backup` acted on another operator than `CHANMESH_OPERATOR`

Found by a model.

**Symptom.** While the environment selected birch for every other command, `leave --yes` revoked alder, whose directory was the default.

**Cause.** Both commands read only the data directory.

**Fix.** They find the directory as the other commands do, and exit with 2 if it belongs to another operator. The flag `--data-dir` overrides the variable.

**Test.** `tests/product/test_operator_selection.py`
