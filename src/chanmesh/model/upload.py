"""The bodies of `POST /tables`, which converts spreadsheets to a patch."""

from typing import Any

from msgspec import Struct

from chanmesh.model.frequencies import FrequencyUnit
from chanmesh.model.separators import CommaMeaning


class Layout(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How a planner's own files are read. Each field is an option of `validate` and `apply`."""

    columns: dict[str, str] = {}
    """A header to its column, which may name a unit, as in "channels (MHz)"."""
    ignored_columns: tuple[str, ...] = ()
    ignores_other_columns: bool = False
    sheets: tuple[str, ...] = ()
    encoding: str = "UTF-8"
    comma: CommaMeaning | None = None
    cell: str = ""
    """If it is not empty, the file has no header, and lists the channels of this cell."""
    unit: FrequencyUnit | None = None
    """The unit of the numbers of `cell`."""


class TableFile(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    """The file's name, whose suffix selects the format."""
    content: bytes


class Upload(Struct, frozen=True, forbid_unknown_fields=True):
    files: tuple[TableFile, ...]
    layout: Layout = Layout()
    replace: bool = False
    """Whether the tables become the whole document, apart from its consent decisions."""


class Conversion(Struct, frozen=True):
    revision: int
    """The saved revision that `patch` applies to."""
    patch: dict[str, dict[str, Any]] | None
    """None if there are `errors`."""
    errors: tuple[str, ...]
    notices: tuple[str, ...]
    headers: tuple[str, ...]
    """The headers of the tables, or of the rows that resemble a header, for `Layout.columns`."""
    document: dict[str, Any] | None = None
    """With `Upload.replace`: the body of the `PUT` that saves it. `patch` then only shows the difference."""
    layout_names: dict[str, str] = {}
    """For each of `headers` that the layout maps or skips: the name that selects it there."""
