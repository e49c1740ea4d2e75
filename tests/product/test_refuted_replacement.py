"""The consent guard while the document that replaces a lost store is refuted."""

import json

from tests.product.test_lost_disk import delete_store
from tests.support.cooperative import create_separation
from tests.support.live import poll_until


def test_withdrawal_needs_confirmation_while_the_replacement_is_refuted(live):
    a = live.add_operator("a", cells={"x": {"channels": [1]}, "p": {"channels": [7]}, "q": {"channels": [7]}})
    b = live.add_operator("b")
    b.apply_document(
        exit_code=5, cells={"y": {"channels": [2]}}, constraints={"k": create_separation("y", "a/x")}
    )
    a.run_command("accept b k --wait")
    b.get_result()
    document = a.read_json("get document") | {"rules": {"bad": create_separation("p", "q")}}
    delete_store(a)
    a.start_agent()
    a.run_command("apply - --force", stdin=json.dumps(document))
    poll_until(lambda: a.get_result().status == "unsatisfiable")
    patch = {"cells": {"x": None}, "accepted": {"b/k": None}, "rules": {"bad": None}}
    assert "constraint 'k' of b" in a.run_command("patch -", 2, stdin=json.dumps(patch))
