"""Identities, TLS connections and injected network conditions."""
