"""The coordinator process: sessions, directory, registry and the cooperative's API."""
