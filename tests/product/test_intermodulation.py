import pytest

from tests.support.live import poll_until


@pytest.mark.parametrize(("length", "exit_code"), [(11, 0), (10, 3)])
def test_five_cells_need_the_length_of_the_optimal_golomb_ruler(live, length, exit_code):
    cells = {name: {"channels": list(range(length + 1))} for name in "abcde"}
    rules = {
        "apart": {"type": "separation", "cells": list(cells), "distance": 1},
        "products": {"type": "intermodulation", "cells": list(cells), "transmitters": 3},
    }
    alder = live.add_operator("alder")
    alder.apply_document("--wait --force", exit_code, cells=cells, rules=rules)
    if exit_code:
        poll_until(lambda: alder.read_json("explain")["is_complete"])
        assert alder.read_json("explain")["rules"] == rules
        client = live.cooperative.client
        poll_until(
            lambda: getattr(live.run_coroutine(client.get_status()).audit, "state", None) == "verified"
        )
