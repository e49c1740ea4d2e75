"""Private, distributed radio channel assignment by asynchronous backtracking."""
