"""Measures an engine's derivation log."""

from chanmesh.search.derivation import LOG_PREFIX


def measure_log_bytes(network):
    sizes = [
        [len(row) for key, row in rows.items() if key.startswith(LOG_PREFIX)]
        for rows in network.rows.values()
    ]
    return max(map(sum, sizes))
