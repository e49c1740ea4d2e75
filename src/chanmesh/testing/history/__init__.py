"""The check of a recorded history of client requests. `check` is the entry point."""
