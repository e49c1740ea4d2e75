"""The attempts at less than the saved revision: its variants, its deferred links, and repairs."""
