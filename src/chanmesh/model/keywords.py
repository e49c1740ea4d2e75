"""The words that stand for yes, no and nothing, and lists of operators, in tables and in options."""

import re
from collections.abc import Container

from chanmesh.errors import InputError
from chanmesh.model.notation import convert_full_width, split_operator_names

TRUE_WORDS = ("yes", "y", "true", "x", "是")
FALSE_WORDS = ("no", "n", "false", "否")
NOBODY_WORDS = ("no", "false", "none", "nobody", "n/a", "-", "否", "无")

_PLACEHOLDER = re.compile(r"[<(]?(?:NA|N[./]A\.?|n[./]a\.?|NULL|[Nn]ull|NaN|nan|None|undefined|\\N)[>)]?")
_RESERVED_WORDS = {
    "yes",
    "true",
    *NOBODY_WORDS,
    *("all", "any", "anyone", "anybody", "everyone", "everybody", "public", "private", "no-one", "noone"),
    *("not", "never", "except", "excluding", "but", "without", "and", "or", "only"),
    *(
        "na",
        "n.a",
        "n.a.",
        "null",
        "nan",
        "nat",
        "nil",
        "undefined",
        "unknown",
        "empty",
        "blank",
        "tbd",
        "tbc",
    ),
    # The booleans of localized spreadsheets and of databases, and answers in other languages.
    *("wahr", "falsch", "vrai", "faux", "verdadero", "verdadeiro", "vero", "falso", "waar", "onwaar"),
    *("sant", "sann", "sand", "usann", "falskt", "falsk", "prawda", "pravda", "nepravda", "tosi", "igaz"),
    *("hamis", "ja", "nein", "nee", "nej", "nei", "nie", "oui", "non", "si", "sim", "nao"),
    *("alle", "keine", "keiner", "niemand", "tous", "aucun", "todos", "ninguno", "nadie", "tutti", "nessuno"),
}
TICK_MARKS = ("x", "y", "n", "t", "f")
"""By itself in a table's field, each may be a flag."""
_NUMERIC_FLAG = re.compile(r"0*([01])(?:[.,]0*)?")


def is_placeholder(text: str) -> bool:
    """Return whether `text` is what R, pandas or a database writes for an empty field."""
    return bool(_PLACEHOLDER.fullmatch(text))


def parse_numeric_flag(text: str) -> bool | None:
    """Return the flag that 0 or 1 means in any spelling, such as "1.0", or None for another text."""
    match = _NUMERIC_FLAG.fullmatch(convert_full_width(text).strip())
    return match[1] == "1" if match else None


def parse_operators(
    field: str, text: str, saved_names: Container[str] = (), tick_marks: Container[str] = ()
) -> list[str]:
    """Return the operators that `text` lists. A reserved word is one only in brackets or `saved_names`."""
    text = convert_full_width(text).strip()
    if text.casefold() in NOBODY_WORDS:
        return []
    if text.startswith("[") and text.endswith("]") and text.count("[") == 1:
        return split_operator_names(text[1:-1])
    names = split_operator_names(text)
    for name in names:
        is_reserved = name.casefold() in _RESERVED_WORDS or parse_numeric_flag(name) is not None
        if (is_reserved or text.casefold() in tick_marks) and name not in saved_names:
            raise InputError(
                f"{field} is {text!r}; list the operators, write none for nobody, "
                f"or write [{name}] for an operator of that name"
            )
    return [name.removeprefix("[").removesuffix("]") for name in names]
