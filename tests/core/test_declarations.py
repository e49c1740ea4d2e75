import random

from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.document import Cell, Document
from chanmesh.model.rules import Separation

PEERS = ("op1", "op2", "op3", "op4")


def create_consents(generator, cells):
    peers = generator.sample(PEERS, generator.randrange(2)) if cells else ()
    return {f"{peer}/k": Separation((generator.choice(list(cells)), f"{peer}/x"), 1) for peer in peers}


def test_incremental_index_matches_the_definition():
    generator = random.Random(5)
    sharing = DeclarationIndex(Document("own", {}), b"secret")
    for _ in range(3000):
        cells, constraints = dict(sharing.document.cells), dict(sharing.document.constraints)
        for _ in range(generator.randint(1, 3)):
            cell, name = f"c{generator.randrange(4)}", f"k{generator.randrange(6)}"
            if generator.random() < 0.5 or cell not in cells:
                cells[cell] = Cell((1,), tuple(generator.sample(PEERS, generator.randrange(3))))
            elif generator.random() < 0.7:
                constraints[name] = Separation((cell, f"{generator.choice(PEERS)}/x"), generator.randrange(2))
            else:
                del cells[cell]
        constraints = {name: entry for name, entry in constraints.items() if entry.cells[0] in cells}
        base, base_declarations = sharing, dict(sharing.declarations)
        base_peers = {name: list(peers) for name, peers in base.peers_by_cell.items()}
        accepted, declined = (create_consents(generator, cells) for _ in range(2))
        sharing = DeclarationIndex(
            Document("own", cells, {}, constraints, accepted, declined), b"secret", base
        )

        expected_pairs = set()
        for peer in PEERS:
            declared = sorted(item for item in constraints.items() if item[1].cells[1] == f"{peer}/x")
            consents, refusals = (
                tuple(("k", entry) for key, entry in section.items() if key == f"{peer}/k")
                for section in (accepted, declined)
            )
            standing = {name for name, cell in cells.items() if peer in cell.shared_with}
            shared = standing | {entry.cells[0] for _, entry in (*declared, *consents)}
            declaration = sharing.get_declaration(peer)
            assert declaration.restricted == tuple(sorted(shared - standing))
            assert (declaration.accepted, declaration.declined) == (consents, refusals)
            assert (declaration.cells, declaration.constraints) == (tuple(sorted(shared)), tuple(declared))
            assert (peer in sharing.declarations) == bool(shared)
            assert (peer in sharing.find_changed_peers(base)) == (declaration != base.get_declaration(peer))
            expected_pairs |= {(name, peer) for name in shared}
        pairs = [(name, peer) for name, peers in sharing.peers_by_cell.items() for peer in peers]
        assert sorted(pairs) == sorted(expected_pairs)
        assert (base.declarations, base.peers_by_cell) == (base_declarations, base_peers)
