"""Search options. The defaults serve every workload; the switches exist for benchmarks and tests."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class SearchOptions:
    cold_start_window_s: float = 0.5
    """In a cold solve, an agent chooses its first values at a random time within this window."""
    max_level: int = 20
    """The cap on promotions: level is the logarithm of weight plus dead ends. 0 is a static order."""
    max_restorations: int = 3
    """How often in an attempt a retuned cell may return to its committed channel without being forced to."""
    has_value_sets: bool = True
    """Under a separation, a link with enough dead ends has literals over all channels of equal effect."""
    max_nogoods_per_dead_end: int = 4
    """How many disjoint nogoods may await an answer."""
    dead_ends_per_channel: int = 2
    """The dead ends on a link that earn it one more channel of a cell, beyond the values sent on it."""
    has_counting: bool = True
    """Look for cliques with more cells than channels. The figures below are in journal/search-counting.md."""
    counting_delay_s: float = 0.5
    """A cell's owner asks its neighbours at a dead end this long after the cell's first: five round trips."""
    counting_backoff_factor: float = 4.0
    """It asks again at this multiple of that age: only a lost reply or a change gives another answer."""
    counting_timeout_s: float = 0.5
    """The wait for one round's replies is this plus the age, which covers a retransmission."""
    min_clique_size: int = 4
    """Backtracking refutes a smaller clique as quickly, and discloses less."""
    max_clique_search_nodes: int = 500
    """The nodes of one branch and bound for an overfull clique, which bound the step's time."""
    max_unpinned_nogoods: int = 2_000
    """Above this, half of the nogoods that completeness does not need are evicted."""

    @classmethod
    def textbook(cls) -> "SearchOptions":
        """The benchmark baseline: a static order and one single-value nogood per dead end."""
        return cls(
            cold_start_window_s=0.0,
            max_level=0,
            max_restorations=0,
            has_value_sets=False,
            max_nogoods_per_dead_end=1,
            has_counting=False,
        )
