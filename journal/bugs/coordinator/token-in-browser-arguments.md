# `page --open` put the token in the browser's arguments

Found by a model, in the [dependency review](../../reviews/dependency-review.md).

**Symptom.** The argument that launched the browser held the token (K42).

**Cause.** It was the link itself, and every local user can list the arguments of a process.

**Fix.** The browser gets a temporary file that only the user can read, which redirects to the link. Cost: the file stays until the temporary directory is cleaned, and a sandboxed browser that cannot read it needs the printed link.

**Test.** `tests/product/test_page_command.py`
