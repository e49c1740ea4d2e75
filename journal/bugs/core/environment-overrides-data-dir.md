# The environment overrode `--data-dir`

Found by a model.

**Symptom.** With `CHANMESH_URL`, `CHANMESH_OPERATOR` and `CHANMESH_TOKEN` set, `apply --replace --data-dir` replaced another operator's document.

**Cause.** The directory supplied only what was left open, whatever each value's source.

**Fix.** The flag overrides a URL and token from the environment, with their operator, in the operator's and the cooperative's commands.

**Test.** `tests/product/test_data_directory_flag.py`
