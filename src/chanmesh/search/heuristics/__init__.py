"""Local searches beside backtracking. They may only suggest values."""
