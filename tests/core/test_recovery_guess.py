"""A lost disk's ends are guessed again when the presence of a name without a link arrives."""

from tests.support.cooperative import Cooperative, create_document


def test_late_presence_of_an_unjoined_name_does_not_block_the_recovery():
    cells = {name: {"channels": [1], "shared_with": [name]} for name in "bcd"}
    cooperative = Cooperative(
        {"operator": "a", "cells": cells}, *(create_document(name, [2]) for name in "bc")
    )
    cooperative.stop_agent("c")
    cooperative.stop_agent("a", {})
    cooperative.start_agent("a")
    cooperative.misreport_presence("a", "d")
    cooperative.clients.supply_lost_document("a")
    cooperative.run_for(1)
    cooperative.misreport_presence("a", "d", None)
    assert cooperative.run_until(lambda: cooperative.agents["a"].agent.in_force is not None, 20)
