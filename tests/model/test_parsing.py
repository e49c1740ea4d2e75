import copy
import json
import random

import msgspec
import pytest

from chanmesh import limits
from chanmesh.checkers.problem import merge_patch
from chanmesh.errors import InputError
from chanmesh.model.editing import create_patch
from chanmesh.model.parsing import apply_patch, decode_json, decode_toml, load_data, parse_document

DOCUMENT = {
    "operator": "op17",
    "cells": {
        "north": {"channels": [1, 2, 3, 7], "shared_with": ["op9"]},
        "core": {"channels": [4, 5]},
        "south": {"channels": [0, 2**31 - 1]},
    },
    "rules": {
        "r1": {"type": "separation", "cells": ["north", "core"], "distance": 2},
        "r2": {"type": "max_distinct", "cells": ["north", "core", "south"], "count": 2},
        "r3": {"type": "intermodulation", "cells": ["north", "core", "south"]},
        "r4": {"type": "allowed", "cells": ["north", "core"], "tuples": [[1, 4], [7, 5]]},
    },
    "constraints": {
        "k1": {"type": "offset", "cells": ["north", "op9/east"], "distance": 1},
        "k2": {"type": "forbidden", "cells": ["core", "op3/west"], "tuples": [[4, 4]]},
    },
}
FUZZ_VALUES = [
    *(
        None,
        None,
        True,
        0,
        3,
        -1,
        2**31,
        10**30,
        1.5,
        "",
        "north",
        "op9/x",
        "op17/core",
        "offset",
        "\ud800",
        "\0",
    ),
    *([], [1], [[]], [[1, 2]], ["north", "south"], ["core", "op5/a"], ["\ud800"], {}, {"channels": [1]}),
    {"type": "separation", "cells": ["south", "core"], "distance": 1},
]
FUZZ_KEYS = [
    "operator",
    "cells",
    "rules",
    "constraints",
    "north",
    "south",
    "new",
    "r1",
    "r3",
    "k1",
    "\ud800",
    "",
]
FUZZ_FIELDS = ["type", "cells", "distance", "channels", "shared_with", "tuples", "count", "\ud800"]


def try_parse(parse, *arguments):
    """Return the parsed value, or None if it is refused with a message that can be printed."""
    try:
        return parse(*arguments)
    except InputError as error:
        assert 0 < len(str(error).encode()) < 2000
        return None


def test_document_round_trips():
    assert json.loads(msgspec.json.encode(parse_document(DOCUMENT))) == DOCUMENT


def test_json_and_toml_files_with_byte_order_mark_are_equal(tmp_path):
    (tmp_path / "a.TOML").write_text('operator = "a"\r\n[cells."nörd"]\r\nchannels = [2, 1, 2]', "utf-8-sig")
    (tmp_path / "a.json").write_text(
        '{"operator": "a", "cells": {"nörd": {"channels": [2, 1]}}}', "utf-8-sig"
    )
    assert parse_document(load_data(tmp_path / "a.TOML")) == parse_document(load_data(tmp_path / "a.json"))


@pytest.mark.parametrize(
    ("patch", "expected"),
    [
        ({"constrants": {}}, "unknown field 'constrants'; did you mean 'constraints'?"),
        ({"operator": "../op"}, "'../op'"),
        ({"cells": []}, "cells must be an object, got []"),
        ({"cells": {"a/b": {"channels": [1]}}}, "cells.a/b: invalid cell name"),
        ({"cells": {"core ": {"channels": [1]}}}, "invalid name 'core '"),
        (
            {"cells": {"core": {"Channels": [1]}}},
            "cells.core: unknown field 'Channels'; did you mean 'channels'?",
        ),
        ({"cells": {"core": {"channels": []}}}, "cells.core: channels has 0 values"),
        ({"cells": {"core": {"channels": [1, True]}}}, "cells.core: channels[1] is true"),
        ({"cells": {"core": {"channels": [1, 2.5]}}}, "cells.core: channels[1] is 2.5"),
        ({"cells": {"core": {"channels": [2**31]}}}, "cells.core: channel 2147483648 is outside"),
        ({"cells": {"core": {"channels": list(range(limits.MAX_CHANNEL_COUNT + 1))}}}, "16385 values"),
        ({"cells": {"core": {"shared_with": ["op17"]}}}, "own operator"),
        ({"cells": {"south": None}}, "rules.r2"),
        (
            {"rules": {"r1": {"type": "seperation"}}},
            "rules.r1: unknown type 'seperation'; did you mean 'separation'?",
        ),
        ({"rules": {"r1": {"distance": None}}}, "rules.r1: missing required field 'distance'"),
        ({"rules": {"r1": {"distance": -1}}}, "rules.r1: distance is -1"),
        ({"rules": {"r1": {"cells": ["nort", "core"]}}}, "unknown cell 'nort'; did you mean 'north'?"),
        ({"rules": {"r1": {"cells": ["core", "core"]}}}, "'core' more than once"),
        ({"rules": {"r1": {"cells": ["core", "op9/east"]}}}, "use a constraint"),
        ({"rules": {"r2": {"count": 0}}}, "rules.r2: count is 0"),
        ({"rules": {"r2": {"type": "offset", "count": None, "distance": 1}}}, "expected 2 cells, got 3"),
        ({"rules": {"r4": {"tuples": [[1, 4], [7]]}}}, "rules.r4: tuples[1] is [7]"),
        ({"constraints": {"k1": {"type": "max_distinct"}}}, "allowed only in rules"),
        ({"constraints": {"k1": {"cells": ["north", "core"]}}}, "constraints.k1: the second cell is 'core'"),
        ({"constraints": {"k1": {"cells": ["north", "op17/core"]}}}, "the second cell is 'op17/core'"),
        ({"constraints": {"k1": {"cells": ["op9/east", "north"]}}}, "first cell of a constraint"),
    ],
)
def test_error_names_the_entry_and_value(patch, expected):
    document = parse_document(DOCUMENT)
    with pytest.raises(InputError) as in_document:
        parse_document(merge_patch(DOCUMENT, patch), "plan.json")
    with pytest.raises(InputError) as in_patch:
        apply_patch(document, patch)
    assert str(in_document.value).startswith("plan.json: ")
    assert expected in str(in_document.value) and expected in str(in_patch.value)
    assert document == parse_document(DOCUMENT)


@pytest.mark.parametrize("patch", [{"constrants": None}, {"cells": {"north": {"sharedwith": None}}}])
def test_misspelt_deletion_is_an_error(patch):
    with pytest.raises(InputError, match="did you mean"):
        apply_patch(parse_document(DOCUMENT), patch)


@pytest.mark.parametrize(
    ("decode", "content", "expected"),
    [
        (decode_json, '{"rules": {"r1": 1, "r1": 2}}', "duplicate key 'r1', with the values 1 and 2"),
        (decode_json, '{\n"a": }', "line 2"),
        (decode_json, "[" * 100_000, "nested too deeply"),
        (decode_json, "1" * 10_000, "invalid JSON"),
        (decode_json, "{}".encode("utf-16"), "save the file as UTF-8"),
        (decode_json, b" " * (limits.MAX_DOCUMENT_BYTES + 1), "exceeds the limit"),
        (decode_toml, "a = 1\na = 2", "line 2"),
        (decode_toml, "a." * 100_000 + "a = 1", "nested too deeply"),
        (decode_toml, "a = " + "[" * 100_000, "nested too deeply"),
    ],
    ids=range(9),
)
def test_undecodable_input_is_refused(decode, content, expected):
    with pytest.raises(InputError, match=f"^source: .*{expected}"):
        decode(content, "source")


def test_patches_cannot_grow_a_document_past_the_limit():
    cells = {f"c{index}": {"channels": [1]} for index in range(limits.MAX_CELL_COUNT)}
    with pytest.raises(InputError, match="the limit is"):
        apply_patch(parse_document({"operator": "a", "cells": cells}), {"cells": {"new": {"channels": [1]}}})


def test_near_miss_shows_an_invisible_difference():
    rule = {"type": "max_distinct", "cells": ["no\u0308rth"], "count": 1}
    with pytest.raises(InputError, match="Unicode normalization"):
        parse_document({"operator": "a", "cells": {"n\xf6rth": {"channels": [1]}}, "rules": {"r": rule}})


def test_patches_cannot_grow_a_link_or_document_past_its_size(monkeypatch):
    monkeypatch.setattr(limits, "MAX_LINK_BYTES", 1000)
    monkeypatch.setattr(limits, "MAX_DOCUMENT_BYTES", 2500)

    def add_table(document, name, neighbour):
        table = {"type": "allowed", "cells": ["core", f"{neighbour}/x"], "tuples": [[4, 4]] * 100}
        return apply_patch(document, {"constraints": {name: table}})

    document = add_table(add_table(parse_document(DOCUMENT), "t1", "op1"), "t2", "op2")
    with pytest.raises(InputError, match="the limit is 2500"):
        add_table(document, "t3", "op3")
    with pytest.raises(InputError, match="the constraints with op1 exceed"):
        add_table(document, "t2", "op1")


def test_patch_shares_unchanged_entries():
    document = parse_document(DOCUMENT)
    patched = apply_patch(document, {"constraints": {"k1": {"distance": 5}}})
    assert patched.cells is document.cells and patched.constraints["k2"] is document.constraints["k2"]


def test_fuzzed_patches_agree_with_the_oracle():
    generator = random.Random(1)
    document = parse_document(DOCUMENT)
    accepted_count = 0
    for _ in range(20_000):
        patch = {}
        for _ in range(generator.randint(1, 2)):
            path = [generator.choice(keys) for keys in (FUZZ_KEYS[:5], FUZZ_KEYS[4:], FUZZ_FIELDS)]
            *parents, key = path[: generator.choice((1, 2, 2, 3, 3, 3))]
            target = patch
            for parent in parents:
                if not isinstance(target.get(parent), dict):
                    target[parent] = {}
                target = target[parent]
            target[key] = copy.deepcopy(generator.choice(FUZZ_VALUES))
        patched, expected = (
            try_parse(apply_patch, document, patch),
            try_parse(parse_document, merge_patch(DOCUMENT, patch)),
        )
        if patched is None and expected is not None:
            # A patch is stricter in two ways: it cannot rename the operator or delete an unknown field.
            with pytest.raises(InputError, match=r"operator is|unknown field"):
                apply_patch(document, patch)
            continue
        assert patched == expected, patch
        if patched is not None:
            accepted_count += 1
            assert apply_patch(document, create_patch(document, patched)) == patched
    assert accepted_count > 300
    assert document == parse_document(DOCUMENT)


def test_fuzzed_bytes_parse_or_raise_input_error():
    generator = random.Random(2)
    original = json.dumps(DOCUMENT).encode()
    fragments = [
        b"",
        b"null",
        b"NaN",
        b"1e999",
        b"-",
        b"[",
        b"}",
        b'"',
        b"\\ud800",
        b"\\u0000",
        b"\xff",
        b"9" * 30,
    ]
    accepted_count = 0
    for _ in range(20_000):
        content = bytearray(original)
        for _ in range(generator.randint(1, 2)):
            start, source = generator.randrange(len(content)), generator.randrange(len(original))
            fragment = generator.choice([*fragments, original[source : source + generator.randint(1, 40)]])
            content[start : start + generator.randint(0, 3)] = fragment
        document = try_parse(lambda data: parse_document(decode_json(data)), bytes(content))
        if document is not None:
            accepted_count += 1
            assert parse_document(decode_json(msgspec.json.encode(document))) == document
    assert accepted_count > 100
