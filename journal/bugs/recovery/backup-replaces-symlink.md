# Both `backup` commands replaced a symbolic link

**Found by** a model. The link became a regular file, and its target on the other disk stayed outdated. A
pipe was replaced too.

**Cause.** The checks followed the link, and the rename did not.

**Fix.** Both commands resolve the path first, and refuse anything but a regular file. `restore` does the same for a linked store.

**Test.** `tests/agent/test_backup_verification.py::test_backup_follows_a_link_and_refuses_a_pipe`.
