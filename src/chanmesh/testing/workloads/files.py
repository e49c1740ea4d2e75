"""Scenario, change stream and result files: JSON Lines, gzip-compressed if the name ends in `.gz`."""

import gzip
import os
import zlib
from collections.abc import Iterable, Iterator
from io import BufferedIOBase
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from chanmesh.errors import InputError
from chanmesh.limits import MAX_DOCUMENT_BYTES
from chanmesh.model.diagnostics import format_value
from chanmesh.model.document import Document
from chanmesh.model.parsing import apply_patch, decode_json, parse_document
from chanmesh.model.result import Result

FilePath = str | os.PathLike[str]
RecordType = TypeVar("RecordType", bound=Struct)


class Change(Struct, frozen=True, forbid_unknown_fields=True):
    """A merge patch for `operator`, submitted `at_s` seconds after the first decided epoch."""

    at_s: Annotated[float, Meta(ge=0, le=1e9)]
    operator: str
    patch: dict[str, Any]


def read_lines(path: FilePath) -> Iterator[tuple[str, bytes]]:
    """Yield ("path:line_number", line) for each line that is not blank."""
    try:
        with gzip.open(path) if Path(path).suffix == ".gz" else open(path, "rb") as file:
            for line_number, line in enumerate(iter(lambda: file.readline(MAX_DOCUMENT_BYTES + 1), b""), 1):
                if len(line) > MAX_DOCUMENT_BYTES:
                    raise InputError(f"{path}:{line_number}: the line exceeds {MAX_DOCUMENT_BYTES} bytes")
                if line.strip():
                    yield f"{path}:{line_number}", line
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"{path}: cannot read: {getattr(error, 'strerror', None) or error}") from error


def iterate_scenario(path: FilePath) -> Iterator[tuple[Document, Any]]:
    """Yield each validated document with its plain JSON. A repeated operator and an empty file are errors."""
    locations: dict[str, str] = {}
    for location, line in read_lines(path):
        data = decode_json(line, location)
        document = parse_document(data, location)
        _register_operator(locations, document.operator, location)
        yield document, data
    if not locations:
        raise InputError(f"{path}: the scenario has no operator documents")


def read_scenario(path: FilePath) -> list[Document]:
    return [document for document, _ in iterate_scenario(path)]


def read_changes(path: FilePath, documents: Iterable[Document] | None = None) -> list[Change]:
    """Read a change stream. Given `documents`, also check that every patch applies to its operator."""
    latest = None if documents is None else {document.operator: document for document in documents}
    changes: list[Change] = []
    for location, line in read_lines(path):
        change = _convert_line(line, Change, location)
        if changes and change.at_s < changes[-1].at_s:
            raise InputError(
                f"{location}: at_s: {change.at_s} is less than the previous line's {changes[-1].at_s}"
            )
        if latest is not None:
            if change.operator not in latest:
                raise InputError(f"{location}: operator: {change.operator!r} is not in the scenario")
            try:
                latest[change.operator] = apply_patch(latest[change.operator], change.patch)
            except InputError as error:
                raise InputError(f"{location}: patch: {error}") from error
        changes.append(change)
    return changes


def read_results(path: FilePath) -> list[Result]:
    """Read a result file. A repeated operator is an error."""
    locations: dict[str, str] = {}
    results = []
    for location, line in read_lines(path):
        result = _convert_line(line, Result, location)
        _register_operator(locations, result.operator, location)
        results.append(result)
    return results


def write_scenario(path: FilePath, documents: Iterable[Document]) -> None:
    _write_records(Path(path), documents)


def write_changes(path: FilePath, changes: Iterable[Change]) -> None:
    _write_records(Path(path), changes)


def write_results(path: FilePath, results: Iterable[Result]) -> None:
    _write_records(Path(path), results)


def _register_operator(locations: dict[str, str], operator: str, location: str) -> None:
    if operator in locations:
        raise InputError(f"{location}: operator: {operator!r} already appears at {locations[operator]}")
    locations[operator] = location


def _convert_line(line: bytes, record_type: type[RecordType], location: str) -> RecordType:
    data = decode_json(line, location)
    try:
        return msgspec.convert(data, record_type)
    except msgspec.ValidationError as error:
        field = str(error).partition("`$.")[2].partition("`")[0].partition("[")[0]
        value = data.get(field, data) if isinstance(data, dict) else data
        raise InputError(f"{location}: {error}; the value is {format_value(value)}") from error


def _write_records(path: Path, records: Iterable[Struct]) -> None:
    """Replace a regular file atomically, so that a failed run leaves no truncated output."""
    is_special = path.is_symlink() or (path.exists() and not path.is_file())
    output_path = path if is_special else path.with_name(f".{path.name}.{os.getpid()}.tmp")
    encoder = msgspec.json.Encoder()
    try:
        with open(output_path, "wb") as raw_file:
            file: BufferedIOBase = raw_file
            if path.suffix == ".gz":
                # An empty name and mtime=0 make the bytes depend on the records alone.
                file = gzip.GzipFile("", "wb", compresslevel=4, fileobj=raw_file, mtime=0)
            with file:
                for record in records:
                    file.write(encoder.encode(record) + b"\n")
        if not is_special:
            output_path.replace(path)
    except OSError as error:
        raise InputError(f"{path}: cannot write: {error.strerror or error}") from error
    finally:
        if not is_special and output_path.exists():
            output_path.unlink()
