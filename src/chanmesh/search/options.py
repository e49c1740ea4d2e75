"""Search options. The defaults serve every workload; the switches exist for benchmarks and tests."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class SearchOptions:
    max_level: int = 12
    """The cap on promotions: level is the base-2 logarithm of an agent's dead ends. 0 is a static order."""
    has_value_sets: bool = True
    """Literals name every channel with the same effect, instead of the current channel alone."""
    max_nogoods_per_dead_end: int = 16
    """How many disjoint nogoods one dead end sends."""

    @classmethod
    def textbook(cls) -> "SearchOptions":
        """The benchmark baseline: a static order and one single-value nogood per dead end."""
        return cls(max_level=0, has_value_sets=False, max_nogoods_per_dead_end=1)
