"""An `intermodulation` rule with receivers: no product of its transmitters is near one of those.

The products are 2a - b and, with `has_triples`, a + b - c, of distinct transmitters a, b and c. `reach` is
the largest difference between a product and a receiver that violates the rule.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations, permutations
from typing import NamedTuple

from chanmesh.model.channel_sets import ChannelSet, build_union, has_channel
from chanmesh.model.formula import Formula, add_usage_variables, group_variables


class ReceiverProducts(NamedTuple):
    receiver_indices: frozenset[int]
    reach: int
    has_triples: bool

    def _partition_channels(self, index: int, channels: Sequence[int | None]) -> tuple[list[int], list[int]]:
        """Return the assigned channels of the transmitters and of the receivers, without that at `index`."""
        groups: tuple[list[int], list[int]] = ([], [])
        for other, channel in enumerate(channels):
            if other != index and channel is not None:
                groups[other in self.receiver_indices].append(channel)
        return groups

    def _compute_products(self, transmitters: Sequence[int]) -> set[int]:
        products = {2 * a - b for a, b in permutations(transmitters, 2)}
        for a, b, c in combinations(transmitters, 3) if self.has_triples else ():
            products.update((a + b - c, a + c - b, b + c - a))
        return products

    def holds(self, channels: Sequence[int]) -> bool:
        transmitters, receivers = self._partition_channels(-1, channels)
        products = self._compute_products(transmitters)
        return all(abs(product - receiver) > self.reach for product in products for receiver in receivers)

    def get_conflicts(self, index: int, channels: Sequence[int | None]) -> ChannelSet:
        (transmitters, receivers), reach = self._partition_channels(index, channels), self.reach
        if index in self.receiver_indices:
            products = self._compute_products(transmitters)
            return build_union([(product - reach, product + reach + 1) for product in products])
        # This cell is the subtracted transmitter, one of two added ones, or the doubled one.
        sums, differences = {2 * a for a in transmitters}, set[int]()
        if self.has_triples:
            sums.update(a + b for a, b in combinations(transmitters, 2))
            differences.update(a - b for a, b in permutations(transmitters, 2))
        centres = {total - receiver for total in sums for receiver in receivers}
        centres.update(receiver + difference for difference in differences for receiver in receivers)
        totals = {a + receiver for a in transmitters for receiver in receivers}
        return build_union(
            [(centre - reach, centre + reach + 1) for centre in centres]
            + [((total - reach + 1) // 2, (total + reach) // 2 + 1) for total in totals]
        )

    def list_culprits(self, index: int, channels: Sequence[int | None]) -> list[int]:
        """Return the other cells of one violation in which `channels[index]` takes part."""
        own, kept = channels[index], list(channels)
        assert own is not None

        def remove_cells(indices: Sequence[int]) -> None:
            """Unassign a maximal subset of `indices`. Halving needs few evaluations for few culprits."""
            trial = [None if other in indices else channel for other, channel in enumerate(kept)]
            if has_channel(self.get_conflicts(index, trial), own):
                kept[:] = trial
            elif middle := len(indices) // 2:
                remove_cells(indices[middle:])
                remove_cells(indices[:middle])

        remove_cells(range(len(channels)))
        return [other for other, channel in enumerate(kept) if other != index and channel is not None]

    def estimate_clause_count(self, domains: Sequence[Sequence[int]]) -> int:
        counts = [
            len(
                {
                    each
                    for i, row in enumerate(domains)
                    if (i in self.receiver_indices) == side
                    for each in row
                }
            )
            for side in (False, True)
        ]
        combination_count = counts[0] ** 2 + counts[0] ** 3 // 2 * self.has_triples
        product_count = min(combination_count, 3 * max(max(row, default=0) for row in domains) + 1)
        return (
            combination_count
            + product_count * min(2 * self.reach + 1, counts[1])
            + 3 * sum(map(len, domains))
        )

    def encode(self, formula: Formula, cells: Sequence[str]) -> None:
        """The clauses are over channels, not cells."""
        receivers = [cells[index] for index in sorted(self.receiver_indices)]
        groups = group_variables(formula, [cell for cell in cells if cell not in receivers])
        received = add_usage_variables(formula, group_variables(formula, receivers))
        receiver_channels, variables = sorted(received), dict[int, int]()
        for literals, product in self._iterate_products(formula, groups):
            if product not in variables:
                variable = variables[product] = formula.add_variable()
                start = bisect_left(receiver_channels, product - self.reach)
                for channel in receiver_channels[
                    start : bisect_right(receiver_channels, product + self.reach)
                ]:
                    formula.add_clause((-variable, -received[channel]))
            formula.add_clause((*literals, variables[product]))

    def _iterate_products(
        self, formula: Formula, groups: Mapping[int, Sequence[int]]
    ) -> Iterator[tuple[tuple[int, ...], int]]:
        """Yield each product after the negated variables that cause it.

        Two transmitters on channel a have the product a and, as a + b - a, the channel b of any third one.
        """
        usage, has_repeat = {}, formula.add_variable()
        for channel, (is_used, *others) in groups.items():
            for variable in others:
                yield (-is_used, -variable), channel
                formula.add_clause((-is_used, -variable, has_repeat))
                previous, is_used = is_used, formula.add_variable()
                formula.add_clause((-previous, is_used))
                formula.add_clause((-variable, is_used))
            usage[channel] = is_used
            if self.has_triples:
                yield (-has_repeat, -is_used), channel
        for a, b in permutations(usage, 2):
            yield (-usage[a], -usage[b]), 2 * a - b
        for a, b, c in combinations(usage, 3) if self.has_triples else ():
            for product in (a + b - c, a + c - b, b + c - a):
                yield (-usage[a], -usage[b], -usage[c]), product
