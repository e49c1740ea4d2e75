"""A curious non-neighbour's best simple guess at the channels behind the literals that it follows.

It knows the constraint graph and the band. Whenever a followed value holds, it excludes the channels that
conflict with the values that it can read. A value is *decoded* once a single channel remains.
"""

from collections import defaultdict

from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import split_reference
from tests.support.regions import list_regions


class Observer:
    def __init__(self, network):
        self._network = network
        documents = [sharing.document for sharing in network.sharings.values()]
        self._band = {
            channel
            for sharing in network.sharings.values()
            for cell, peers in sharing.peers_by_cell.items()
            for channel in (sharing.document.cells[cell].channels if peers else ())
        }
        self._relations = defaultdict(list)
        for document in documents:
            for rule in (*document.rules.values(), *document.constraints.values()):
                cells = [
                    split_reference(cell) if "/" in cell else (document.operator, cell) for cell in rule.cells
                ]
                for index in (0, 1) if len(cells) == 2 else ():
                    self._relations[cells[index]].append((cells[1 - index], rule, index))
        self._candidates = defaultdict(self._band.copy)
        self._final = set()

    def run(self, timeout_s):
        """Return the verdict, having observed every agent ten times a second."""
        network, at = self._network, 0.0
        while True:
            verdict = network.run(at := at + 0.1)
            for operator, engine in network.engines.items():
                self._observe_candidate(operator, engine)
                for region in list_regions(engine):
                    self._observe_spaces(operator, region)
            if verdict != "timeout" or at >= timeout_s:
                return verdict

    def list_decoded(self):
        """Return the (follower, cell, channel) triples."""
        return {
            (follower, cell, *channels)
            for (follower, cell, _), channels in self._candidates.items()
            if len(channels) == 1
        }

    def compute_decoded_share(self):
        followed = {(follower, cell, channel) for follower, cell, (_, channel) in self._candidates}
        return len(self.list_decoded()) / len(followed)

    def _exclude_channels(self, key, readable, spaces):
        candidates = self._candidates[key]
        for other, rule, index in self._relations[key[1]]:
            for channel, where in readable.get(other, ()):
                if where & spaces and len(candidates) > 1:
                    conflicts = rule.get_conflicts(index, (channel, channel))
                    # A sample from a moment of conflict would mislead. Counting over time removes those.
                    if not has_channel(conflicts, key[2][1]):
                        candidates -= {each for each in candidates if has_channel(conflicts, each)}

    def _observe_candidate(self, operator, engine):
        exchange, problem = engine._attempt.backtracking._exchange, engine._problem
        if exchange is None:
            return
        views = {operator: engine.values} | {name: peer.view for name, peer in problem.peers.items()}
        readable = {
            (name, cell): [(channel, 1)]
            for name, view in views.items()
            for cell, channel in (view or {}).items()
        }
        for owner, literals in exchange.store.literals.items():
            scope = self._network.engines[owner.name]._attempt.scope
            for token in [token for token, literal in literals.items() if literal.is_true]:
                if (mask := scope.keyring.open_token(token)).bit_count() == 1:
                    cell = scope.problem.find_cell(mask.bit_length() - 1)
                    if (owner.name, cell.name) not in readable:
                        value = (token, cell.get_channel(mask >> cell.offset))
                        self._exclude_channels((operator, (owner.name, cell.name), value), readable, 1)

    def _observe_spaces(self, operator, region):
        variables = list(region.spaces._table._variables.values())
        readable = {
            (each.owner, each.codebook.cell): list(zip(each.codebook.channels, each.values, strict=False))
            for each in variables
            if each.codebook
        }
        for variable in variables:
            if variable.values and not variable.codebook:
                owned = list_regions(self._network.engines[variable.owner])
                members = {
                    key: member for each in owned for key, member in each.spaces._table._members.items()
                }
                if variable.handle not in members:
                    continue
                codebook = members[variable.handle].variable.codebook
                for channel, spaces in zip(codebook.channels, variable.values, strict=False):
                    key = (operator, (variable.owner, codebook.cell), (variable.handle, channel))
                    self._exclude_channels(key, readable, spaces)
