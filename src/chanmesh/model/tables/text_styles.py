"""Finds the styles of a workbook's cell that change what a person reads, such as a footnote's superscript.

No such style has one meaning: struck-through text can be void or only outdated. The table's reader therefore
refuses a styled value in every column that it reads.
"""

from typing import Any

from openpyxl.cell.rich_text import CellRichText, TextBlock

CONDITIONAL_STYLE = "a conditional format that can strike it through or change its number format"

_WHITE = "FFFFFF"
_PLAIN_THEME_COLORS = {0: _WHITE, 1: "000000"}
_PLAIN_INDEXED_COLORS = {0: "000000", 1: _WHITE, 8: "000000", 9: _WHITE}


def _identify_color(color: Any) -> object:
    """Return a value that is equal for two equal colours. `color` is None for the automatic one."""
    if color is None or color.type == "auto":
        return None
    names = {"theme": _PLAIN_THEME_COLORS, "indexed": _PLAIN_INDEXED_COLORS}.get(color.type, {})
    name = (
        color.rgb[-6:].upper() if color.type == "rgb" else names.get(color.value, (color.type, color.value))
    )
    return name, color.tint


def _describe_font(font: Any, fill: Any) -> str:
    if font.strike:
        return "struck-through text"
    if font.vertAlign in ("superscript", "subscript"):
        return f"a {font.vertAlign}"
    is_solid = getattr(fill, "patternType", None) == "solid"
    background = _identify_color(fill.fgColor) if is_solid else (_WHITE, 0)
    if font.color is not None and _identify_color(font.color) == background:
        return "text in the colour of its background"
    return ""


def describe_style(cell: Any) -> str:
    """Return the first such style of the openpyxl `cell` or of a run of its text, or "" if it has none."""
    if not isinstance(cell.value, CellRichText):
        return _describe_font(cell.font, cell.fill)
    fonts = (run.font if isinstance(run, TextBlock) else cell.font for run in cell.value if str(run).strip())
    return next(filter(None, (_describe_font(font, cell.fill) for font in fonts)), "")


def changes_reading(differential_style: Any) -> bool:
    """Return whether a conditional format's style matters. A workbook does not store where it applies."""
    font = differential_style.font
    return bool(font and font.strike) or differential_style.numFmt is not None
