"""Hard regions that are not built around a planted solution, alone or embedded in a rural network."""
