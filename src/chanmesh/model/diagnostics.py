"""Fragments of error messages about user input."""

import reprlib
from collections.abc import Iterable
from itertools import islice
from unicodedata import normalize

MAX_CANDIDATE_COUNT = 5_000

_formatter = reprlib.Repr()
_formatter.maxstring = _formatter.maxother = 140
_formatter.maxlevel = 3


def format_value(value: object) -> str:
    """Return a representation of bounded length, with control characters escaped."""
    if value is None or isinstance(value, bool):
        return {None: "null", True: "true", False: "false"}[value]
    try:
        return _formatter.repr(list(value) if isinstance(value, tuple) else value)
    except ValueError:  # Python converts no integer of over 4,300 digits to text.
        return "a value with too many digits"


def suggest_name(name: object, candidates: Iterable[str]) -> str:
    """Return "; did you mean ...?" for the candidate closest to `name`, or "" if none is close."""
    from difflib import get_close_matches  # Imported on demand, to save an agent's memory.

    folded = {candidate.casefold(): candidate for candidate in islice(candidates, MAX_CANDIDATE_COUNT)}
    matches = get_close_matches(str(name)[:256].casefold(), folded, n=1)
    if not matches:
        return ""
    match = folded[matches[0]]
    if match != name and normalize("NFC", match) == normalize("NFC", str(name)):
        return f"; did you mean {match!a}? It differs from {name!a} only in Unicode normalization"
    return f"; did you mean {match!r}?"
