"""Search options. The defaults serve every workload; the switches exist for benchmarks and tests."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class SearchOptions:
    max_level: int = 12
    """The cap on promotions: level is the base-2 logarithm of an agent's dead ends. 0 is a static order."""
    has_value_sets: bool = True
    """Literals name every channel with the same effect, instead of the current channel alone."""
    max_nogoods_per_dead_end: int = 16
    """How many disjoint nogoods may await an answer."""
    term_width: int = 1
    """How many neighbours' cells one term may name as alternative reasons for excluding a channel."""
    wide_term_threshold: int = 4
    """The dead ends after which an agent derives terms of more than one literal."""
    max_breakout_phases: int = 10
    """How often breakout may take over where backtracking thrashes. 0 is pure ABT."""
    first_breakout_s: float = 12.0
    """The length of the first breakout phase. Each later one is twice as long."""
    max_dormant_nogoods: int = 2_000
    """Above this, half of the dormant nogoods are evicted."""

    @classmethod
    def textbook(cls) -> "SearchOptions":
        """The benchmark baseline: a static order and one single-value nogood per dead end."""
        return cls(
            max_breakout_phases=0, max_level=0, has_value_sets=False, max_nogoods_per_dead_end=1, term_width=1
        )
