"""Turns untrusted JSON and TOML into validated documents, and applies merge patches to them.

Every function raises `InputError` with the source, and with each invalid entry and its offending value.
msgspec checks the types. Checks that are particular to a rule type are in its `validate` method.
"""

import json
import re
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar, cast, get_args

import msgspec

from chanmesh import limits
from chanmesh.errors import InputError
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.diagnostics import format_value, suggest_name
from chanmesh.model.document import Cell, Document, split_reference
from chanmesh.model.input_errors import ErrorCollector, add_prefix
from chanmesh.model.patched_section import collect_named_cells, estimate_json_bytes, patch_entries
from chanmesh.model.rules import Constraint, Rule
from chanmesh.model.terms import have_same_terms
from chanmesh.model.window import parse_window

EntryT = TypeVar("EntryT")
StructT = TypeVar("StructT", bound=msgspec.Struct)

RULE_TYPES: dict[str, type[Rule]] = {cls.__struct_config__.tag: cls for cls in get_args(Rule)}
CONSTRAINT_TYPES: dict[str, type[Rule]] = {cls.__struct_config__.tag: cls for cls in get_args(Constraint)}

MAX_RETUNE_COST = 1_000_000

_OPERATOR_NAME = re.compile(rf"[A-Za-z0-9][A-Za-z0-9._-]{{0,{limits.MAX_OPERATOR_NAME_LENGTH - 1}}}")
# tomllib takes quadratic time and memory in the depth of a dotted key. A document needs a depth of 3.
_DEEP_TOML_KEY = re.compile(r"""(?:\.[ \t]*+(?:[\w-]++|"(?:[^"\\\n]|\\.)*+"|'[^'\n]*+')[ \t]*+){100}""")
_SECTION_LIMITS = {
    "cells": limits.MAX_CELL_COUNT,
    "rules": limits.MAX_RULE_COUNT,
    "constraints": limits.MAX_CONSTRAINT_COUNT,
    "accepted": limits.MAX_CONSTRAINT_COUNT,
    "declined": limits.MAX_CONSTRAINT_COUNT,
}


@contextmanager
def prefix_errors(source: str) -> Iterator[None]:
    """Prefix the message of an `InputError` with `source`, if that is not empty."""
    try:
        yield
    except InputError as error:
        add_prefix(source, error)
        raise


def decode_text(content: bytes | str) -> str:
    if len(content) > limits.MAX_DOCUMENT_BYTES:
        raise InputError(f"the input exceeds the limit of {limits.MAX_DOCUMENT_BYTES} bytes")
    try:
        return content if isinstance(content, str) else content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(f"byte {error.start} is not valid UTF-8; save the file as UTF-8") from None


def read_text(path: Path) -> str:
    with prefix_errors(str(path)):
        try:
            with path.open("rb") as file:
                return decode_text(file.read(limits.MAX_DOCUMENT_BYTES + 1))
        except OSError as error:
            raise InputError(f"cannot read the file: {error.strerror}") from None


def _build_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    mapping = dict(pairs)
    if len(mapping) != len(pairs):
        key = Counter(key for key, _ in pairs).most_common(1)[0][0]
        first, second, *_ = (format_value(value) for other, value in pairs if other == key)
        raise InputError(f"duplicate key {format_value(key)}, with the values {first} and {second}")
    return mapping


_json_decoder = json.JSONDecoder(object_pairs_hook=_build_object)
_SURROGATE_ESCAPE = re.compile(r"\\u[dD][89a-fA-F]")


def _load_json(text: str) -> object:
    """An escape can encode a lone surrogate, which no reply, row or message can contain."""
    data = _json_decoder.decode(text)
    if _SURROGATE_ESCAPE.search(text):
        try:
            json.dumps(data, ensure_ascii=False).encode()
        except UnicodeEncodeError as error:
            excerpt = ascii(error.object[max(error.start - 40, 0) : error.end + 10])
            raise ValueError(f"{excerpt} has a lone surrogate, which is not a character") from None
    return data


def _decode(loads: Callable[[str], object], format_name: str, content: bytes | str, source: str) -> object:
    with prefix_errors(source):
        try:
            return loads(decode_text(content))
        except ValueError as error:
            raise InputError(f"invalid {format_name}: {error}") from None
        except RecursionError:
            raise InputError(f"invalid {format_name}: the values are nested too deeply") from None


def decode_json(content: bytes | str, source: str = "") -> object:
    """Decode JSON into builtins. A duplicate key is an error."""
    return _decode(_load_json, "JSON", content, source)


def _load_toml(text: str) -> object:
    import tomllib  # Imported on demand, to save an agent's memory.

    if _DEEP_TOML_KEY.search(text):
        raise RecursionError
    # Without a final newline, an error in the last line would have no line number.
    return tomllib.loads(text + "\n")


def decode_toml(content: bytes | str, source: str = "") -> object:
    return _decode(_load_toml, "TOML", content, source)


def load_data(path: Path) -> object:
    """Decode a file as TOML if its suffix is `.toml`, and as JSON otherwise."""
    decode = decode_toml if path.suffix.lower() == ".toml" else decode_json
    return decode(read_text(path), str(path))


def validate_operator_name(name: object) -> str:
    """Operator names appear in certificates, paths and URLs, so their alphabet is small."""
    if not isinstance(name, str) or not _OPERATOR_NAME.fullmatch(name):
        raise InputError(
            f"invalid operator name {format_value(name)}: expected 1 to {limits.MAX_OPERATOR_NAME_LENGTH} "
            "ASCII letters, digits, '.', '_' or '-', starting with a letter or digit"
        )
    return name


def validate_entry_name(name: object) -> str:
    is_valid = isinstance(name, str) and 0 < len(name) <= limits.MAX_NAME_LENGTH and name.isprintable()
    if not is_valid or name != str(name).strip():
        raise InputError(
            f"invalid name {format_value(name)}: expected 1 to {limits.MAX_NAME_LENGTH} printable "
            "characters without leading or trailing spaces"
        )
    return str(name)


def validate_cell_name(name: object) -> None:
    if "/" in validate_entry_name(name):
        raise InputError(f"invalid cell name {format_value(name)}: '/' separates an operator from its cell")


def require_object(data: object, description: str) -> dict[str, Any]:
    if not isinstance(data, dict):
        raise InputError(f"{description} must be an object, got {format_value(data)}")
    return data


def check_fields(data: Mapping[str, object], fields: Collection[str]) -> None:
    for key in data:
        if key not in fields:
            hint = suggest_name(key, fields) or f"; the fields are {', '.join(fields)}"
            raise InputError(f"unknown field {format_value(key)}{hint}")


def _get_field_names(cls: type[msgspec.Struct]) -> tuple[str, ...]:
    tag_field = cls.__struct_config__.tag_field
    return (tag_field, *cls.__struct_fields__) if tag_field else cls.__struct_fields__


def convert_struct(data: dict[str, Any], cls: type[StructT]) -> StructT:
    try:
        return msgspec.convert(data, cls)
    except (msgspec.ValidationError, UnicodeError) as error:
        check_fields(data, _get_field_names(cls))
        message, _, path = str(error).partition(" - at `$.")
        message = message[0].lower() + message[1:].replace("`", "'")
        if not path:
            raise InputError(message.removeprefix("object ")) from None
        value: Any = data
        for component in re.findall(r"\w+", path):
            value = value[int(component) if component.isdigit() else component]
        raise InputError(f"{path.rstrip('`')} is {format_value(value)}: {message}") from None


class UnlistedChannelError(InputError):
    """A cell's field names a `channel` that its list lacks."""

    def __init__(self, subject: str, channel: int) -> None:
        super().__init__(f"{subject} {format_value(channel)}, which channels does not list")
        self.channel = channel


def _check_retuning_fields(cell: Cell) -> None:
    """`current` may be outside `channels`: the cell then has to move."""
    if cell.current is not None and not 0 <= cell.current <= limits.MAX_CHANNEL:
        raise InputError(f"current is {format_value(cell.current)}; expected 0 to {limits.MAX_CHANNEL}")
    if cell.locked is not None and cell.locked not in cell.channels:
        raise UnlistedChannelError("locked is", cell.locked)
    if not 1 <= cell.retune_cost <= MAX_RETUNE_COST:
        raise InputError(f"retune_cost is {format_value(cell.retune_cost)}; expected 1 to {MAX_RETUNE_COST}")
    if cell.preferred and (unknown := set(cell.preferred).difference(cell.channels)):
        raise UnlistedChannelError("preferred lists", min(unknown))


def parse_cell(name: str, data: object, operator: str) -> Cell:
    """Validate one cell. Repeated channels and operators are dropped, since both lists are sets."""
    validate_cell_name(name)
    cell = convert_struct(require_object(data, "a cell"), Cell)
    channels, shared_with = tuple(dict.fromkeys(cell.channels)), tuple(dict.fromkeys(cell.shared_with))
    if not 0 < len(channels) <= limits.MAX_CHANNEL_COUNT:
        raise InputError(f"channels has {len(channels)} values; expected 1 to {limits.MAX_CHANNEL_COUNT}")
    for channel in (min(channels), max(channels)):
        if not 0 <= channel <= limits.MAX_CHANNEL:
            raise InputError(f"channel {format_value(channel)} is outside 0 to {limits.MAX_CHANNEL}")
    if len(shared_with) > limits.MAX_SHARED_WITH_COUNT:
        raise InputError(f"shared_with exceeds the limit of {limits.MAX_SHARED_WITH_COUNT} operators")
    for neighbour in shared_with:
        if validate_operator_name(neighbour) == operator:
            raise InputError(f"shared_with lists {operator!r}, which is this document's own operator")
    _check_retuning_fields(cell)
    preferred = tuple(dict.fromkeys(cell.preferred))
    window = None if cell.window is None else str(parse_window(cell.window))
    return msgspec.structs.replace(
        cell, channels=channels, shared_with=shared_with, preferred=preferred, window=window
    )


def _parse_relation(name: str, data: object, types: Mapping[str, type[Rule]]) -> Rule:
    validate_entry_name(name)
    fields = require_object(data, "an entry")
    tag = fields.get("type")
    if not isinstance(tag, str) or tag not in types:
        choices = f"; the types are {', '.join(types)}"
        if "type" not in fields:
            raise InputError(f"missing required field 'type'{choices}")
        if isinstance(tag, str) and tag in RULE_TYPES:
            raise InputError(f"type {tag!r} is allowed only in rules{choices}")
        raise InputError(f"unknown type {format_value(tag)}{suggest_name(tag, types) or choices}")
    if "ranges" in fields:
        fields = {"tuples": (), **fields}
    relation: Rule = convert_struct(fields, types[tag])
    return relation


def _check_own_cell(name: str, cells: Collection[str], hint: str) -> None:
    if name not in cells:
        suffix = f"; {hint}" if "/" in name else suggest_name(name, cells)
        raise InputError(f"unknown cell {format_value(name)}{suffix}")


def parse_rule(name: str, data: object, cells: Collection[str]) -> Rule:
    rule = _parse_relation(name, data, RULE_TYPES)
    rule.validate()
    for cell in rule.cells:
        _check_own_cell(cell, cells, "a rule names only own cells, so use a constraint for a neighbour's")
    return rule


def parse_constraint(name: str, data: object, operator: str, cells: Collection[str] | None) -> Constraint:
    """Validate one constraint. If `cells` is None, its own cell need not exist."""
    constraint = _parse_relation(name, data, CONSTRAINT_TYPES)
    if len(constraint.cells) != 2:
        raise InputError(f"cells is {format_value(constraint.cells)}; expected [own cell, 'operator/cell']")
    constraint.validate()
    own_cell, reference = constraint.cells
    if cells is None:
        validate_cell_name(own_cell)
    else:
        _check_own_cell(own_cell, cells, "the first cell of a constraint is the operator's own")
    neighbour, cell = split_reference(reference)
    if "/" not in reference or neighbour == operator:
        raise InputError(
            f"the second cell is {format_value(reference)}; expected a neighbour's 'operator/cell' "
            "(use a rule between two own cells)"
        )
    validate_operator_name(neighbour)
    validate_cell_name(cell)
    return cast(Constraint, constraint)


def _parse_consent(key: str, data: object, operator: str, cells: Collection[str] | None) -> Constraint:
    """Validate one entry of `accepted` or `declined`."""
    neighbour, name = split_reference(key)
    if not name:
        raise InputError("expected a key of the form 'operator/name', which names a neighbour's constraint")
    constraint = parse_constraint(name, data, operator, cells)
    if split_reference(constraint.cells[1])[0] != neighbour:
        raise InputError(
            f"the second cell is {constraint.cells[1]!r}; expected a cell of {format_value(neighbour)}"
        )
    return constraint


def _check_consents(document: Document, keys: Collection[str]) -> None:
    for key in keys:
        if key in document.declined and have_same_terms(document.accepted.get(key), document.declined[key]):
            raise InputError(f"declined.{key}: accepted lists the same terms; remove one of the two entries")


def check_entry_count(section: str, entry_count: int) -> None:
    if entry_count > _SECTION_LIMITS[section]:
        raise InputError(f"{section} has {entry_count} entries; the limit is {_SECTION_LIMITS[section]}")


def _locate_error(section: str, name: object, error: InputError) -> InputError:
    is_plain = isinstance(name, str) and name.isprintable() and 0 < len(name) <= limits.MAX_NAME_LENGTH
    return add_prefix(f"{section}.{name if is_plain else format_value(name)}", error)


def _parse_section(
    data: Mapping[str, object],
    errors: ErrorCollector,
    section: str,
    parse_entry: Callable[[str, object], EntryT],
) -> dict[str, EntryT]:
    """Return the valid entries of `section`."""
    entries = require_object(data.get(section, {}), section)
    check_entry_count(section, len(entries))
    parsed = {}
    for name, entry in entries.items():
        try:
            parsed[name] = parse_entry(name, entry)
        except InputError as error:
            errors.add_error(_locate_error(section, name, error))
    return parsed


def check_size(document: Document) -> Document:
    """Bound the encoded size, which a series of small patches could otherwise grow without limit."""
    size = len(msgspec.json.encode(document))
    if size > limits.MAX_DOCUMENT_BYTES:
        raise InputError(f"the document has {size} bytes as JSON; the limit is {limits.MAX_DOCUMENT_BYTES}")
    if size > limits.MAX_LINK_BYTES:
        link_sizes: Counter[str] = Counter()
        sections = ("constraints", "accepted", "declined")
        entries = ((section, item) for section in sections for item in getattr(document, section).items())
        for section, (name, constraint) in entries:
            neighbour = split_reference(constraint.cells[1])[0]
            link_sizes[neighbour] += len(msgspec.json.encode((name, constraint)))
            if link_sizes[neighbour] > limits.MAX_LINK_BYTES:
                raise InputError(
                    f"{section}.{name}: the constraints with {neighbour} exceed the limit of "
                    f"{limits.MAX_LINK_BYTES} bytes as JSON"
                )
    return document


def parse_document(data: object, source: str = "") -> Document:
    """Validate decoded builtins as an operator document."""
    with prefix_errors(source):
        fields = require_object(data, "the document")
        check_fields(fields, Document.__struct_fields__)
        for required in ("operator", "cells"):
            if required not in fields:
                raise InputError(f"missing required field {required!r}")
        operator = validate_operator_name(fields["operator"])
        errors = ErrorCollector()
        cells = _parse_section(fields, errors, "cells", partial(parse_cell, operator=operator))
        names = fields["cells"].keys()  # With those of invalid cells, which another entry may name.
        rules = _parse_section(fields, errors, "rules", partial(parse_rule, cells=names))
        constraints = _parse_section(
            fields, errors, "constraints", partial(parse_constraint, operator=operator, cells=names)
        )
        parse_consent = partial(_parse_consent, operator=operator)
        accepted = _parse_section(fields, errors, "accepted", partial(parse_consent, cells=names))
        declined = _parse_section(fields, errors, "declined", partial(parse_consent, cells=None))
        errors.raise_errors()
        document = Document(operator, cells, rules, constraints, accepted, declined)
        _check_consents(document, declined)
        return check_size(document)


def _merge_entry(entry: msgspec.Struct | None, patch: object) -> object:
    """Apply RFC 7396 to one entry. No field of an entry is an object, so the merge is one level deep."""
    if not isinstance(patch, dict):
        return patch
    merged = {} if entry is None else msgspec.to_builtins(entry)
    for key, value in patch.items():
        if value is not None:
            merged[key] = value
        elif key in merged:
            del merged[key]
        else:
            classes = (Cell, *RULE_TYPES.values())
            check_fields({key: None}, sorted({name for cls in classes for name in _get_field_names(cls)}))
    return merged


def _patch_section(
    entries: dict[str, StructT],
    patch: Mapping[str, object],
    section: str,
    parse_entry: Callable[[str, object], StructT],
    errors: ErrorCollector,
) -> dict[str, StructT]:
    if section not in patch:
        return entries
    if patch[section] is None and section != "cells":
        return {}
    changes = require_object(patch[section], section)
    check_entry_count(section, sum(change is not None for change in changes.values()))
    parsed: dict[str, StructT | None] = {}
    for name, change in changes.items():
        if change is None:
            parsed[name] = None
            continue
        try:
            entry = parse_entry(name, _merge_entry(entries.get(name), change))
        except InputError as error:
            errors.add_error(_locate_error(section, name, error))
            continue
        if entry != entries.get(name):
            parsed[name] = entry
    patched = patch_entries(entries, parsed)
    check_entry_count(section, len(patched))
    return patched


def _check_removed_cells(document: Document, removed: set[str]) -> None:
    sections: dict[str, Mapping[str, Rule]] = {
        "rules": document.rules,
        "constraints": document.constraints,
        "accepted": document.accepted,
    }
    for section, relations in sections.items():
        named = collect_named_cells(relations)
        if not any(cell in named for cell in removed):
            continue
        for name, relation in relations.items():
            if not removed.isdisjoint(relation.cells):
                cell = min(removed.intersection(relation.cells))
                raise InputError(
                    f"cells.{cell}: cannot be removed while {section}.{name} names it; "
                    "remove or edit that entry in the same change"
                )


def apply_patch(document: Document, patch: object) -> Document:
    """Return `document` with a JSON Merge Patch applied. Only the patched entries are parsed.

    Unchanged entries and sections are shared with `document`, which is never modified.
    """
    fields = require_object(patch, "the patch")
    check_fields(fields, Document.__struct_fields__)
    operator = document.operator
    if fields.get("operator", operator) != operator:
        raise InputError(f"operator is {format_value(fields['operator'])}; expected {operator!r}")
    errors = ErrorCollector()
    cells = _patch_section(document.cells, fields, "cells", partial(parse_cell, operator=operator), errors)
    names = cells.keys() | fields["cells"].keys() if errors.errors else cells
    rules = _patch_section(document.rules, fields, "rules", partial(parse_rule, cells=names), errors)
    parse_entry = partial(parse_constraint, operator=operator, cells=names)
    constraints = _patch_section(document.constraints, fields, "constraints", parse_entry, errors)
    parse_consent = partial(_parse_consent, operator=operator)
    accepted = _patch_section(
        document.accepted, fields, "accepted", partial(parse_consent, cells=names), errors
    )
    declined = _patch_section(
        document.declined, fields, "declined", partial(parse_consent, cells=None), errors
    )
    errors.raise_errors()
    patched = Document(operator, cells, rules, constraints, accepted, declined)
    _check_consents(
        patched,
        find_changed_names(document.declined, declined) | find_changed_names(document.accepted, accepted),
    )
    if removed := {name for name in fields.get("cells", ()) if name in document.cells and name not in cells}:
        _check_removed_cells(patched, removed)
    is_small = estimate_json_bytes(patched) <= min(limits.MAX_LINK_BYTES, limits.MAX_DOCUMENT_BYTES)
    return patched if is_small else check_size(patched)
