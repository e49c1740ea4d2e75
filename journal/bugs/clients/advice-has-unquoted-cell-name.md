# The advice of `decline` had an unquoted name

Found by the `clients` tester (a model).

**Symptom.** A shell split or interpreted the cell's name.

**Cause.** The command was built by formatting.

**Fix.** `shlex.join` builds it. No other advised command contains a name.

**Test.** `test_advised_command_runs_as_printed` in `tests/product/test_command_texts.py`.
