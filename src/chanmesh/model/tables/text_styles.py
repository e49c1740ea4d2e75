"""Reads the parts of a workbook's styles that change what a person reads, such as a footnote's superscript.

No such style has one meaning: struck-through text can be void or only outdated. The table's reader therefore
refuses a styled value in every column that it reads. openpyxl's stylesheet is not used, because it rejects a
whole workbook for a border, a font family or an extension that it does not know.
"""

import colorsys
import re
from collections.abc import Sequence
from typing import NamedTuple
from xml.etree.ElementTree import Element

from openpyxl.styles.colors import COLOR_INDEX
from openpyxl.styles.numbers import BUILTIN_FORMATS

from chanmesh.model.tables.csv_files import FAINT_TEXT

Color = tuple[int, ...]
"""Red, green and blue, from 0 to 255."""

BLACK: Color = (0, 0, 0)
WHITE: Color = (255, 255, 255)

_MIN_COLOR_DIFFERENCE = 16
_MIN_FONT_SIZE_PT = 3
_THEME_COLOR_NAMES = ("lt1", "dk1", "lt2", "dk2", *(f"accent{number}" for number in range(1, 7)))
_LOCALE_DATE_FORMAT_IDS = (*range(27, 37), *range(50, 59), *range(71, 82))
"""The built-in formats of Chinese, Japanese, Korean and Thai dates, which a workbook does not define."""
_FORMAT_COLORS = {"white": WHITE, "color2": WHITE, "black": BLACK, "color1": BLACK}


class Style(NamedTuple):
    """A field is None if the style does not set it."""

    number_format: str | None = None
    is_struck: bool | None = None
    vertical_alignment: str | None = None
    size_pt: float | None = None
    color: Color | None = None
    background: tuple[Color, ...] | None = None
    """Each colour of the fill."""
    has_apostrophe: bool | None = None
    """Whether the text was typed after an apostrophe, which the workbook stores as a style."""

    def override(self, other: "Style") -> "Style":
        return self._replace(**{name: value for name, value in other._asdict().items() if value is not None})

    def apply_format_color(self, name: str) -> "Style":
        """Return this style under a number format's colour, such as "white"."""
        return self._replace(color=_FORMAT_COLORS[name]) if name in _FORMAT_COLORS else self

    def describe_effect(self) -> str:
        """Return how this style changes what a person reads, or ""."""
        if self.is_struck:
            return "struck-through text"
        if self.vertical_alignment in ("superscript", "subscript"):
            return f"a {self.vertical_alignment}"
        if self.size_pt and self.size_pt < _MIN_FONT_SIZE_PT:
            return f"a font size of {self.size_pt:g} pt"
        if all(
            abs(first - second) < _MIN_COLOR_DIFFERENCE
            for background in self.background or (WHITE,)
            for first, second in zip(self.color or BLACK, background, strict=True)
        ):
            return FAINT_TEXT
        return ""


def is_true(attribute: str | None) -> bool:
    return attribute in ("1", "true")


def _get_value(parent: Element, tag: str, default: str = "") -> str | None:
    """Return the attribute `val` of the child `tag`, `default` if it has none, or None without that child."""
    child = parent.find(f".//{{*}}{tag}")
    return None if child is None else child.get("val", default)


def _parse_rgb(text: str) -> Color | None:
    return tuple(bytes.fromhex(text[-6:])) if re.fullmatch("[0-9A-Fa-f]{6}", text[-6:]) else None


def _get_item(items: Sequence[Style], index: str | int) -> Style:
    return items[int(index)] if 0 <= int(index) < len(items) else Style()


class Stylesheet:
    def __init__(self, root: Element, theme: Element) -> None:
        self._theme_colors = {
            str(index): _parse_rgb(color.get("lastClr") or color.get("val", ""))
            for index, name in enumerate(_THEME_COLOR_NAMES)
            for color in theme.iterfind(f"{{*}}themeElements/{{*}}clrScheme/{{*}}{name}/*")
        } or {"0": WHITE, "1": BLACK}
        palette = [color.get("rgb", "") for color in root.iterfind("{*}colors/{*}indexedColors/*")]
        self._indexed_colors = {
            str(index): _parse_rgb(text) for index, text in enumerate((palette or COLOR_INDEX)[:64])
        } | {"65": WHITE}
        formats = {
            **dict.fromkeys(_LOCALE_DATE_FORMAT_IDS, "yyyy-mm-dd"),
            **BUILTIN_FORMATS,
            **{
                int(each.get("numFmtId", 0)): each.get("formatCode") for each in root.iterfind("{*}numFmts/*")
            },
        }
        fonts = list(map(self.parse_font, root.iterfind("{*}fonts/*")))
        fills = [self._parse_fill(fill, False) for fill in root.iterfind("{*}fills/*")]
        self._cell_styles = [
            Style(
                formats.get(int(entry.get("numFmtId", 0))), has_apostrophe=is_true(entry.get("quotePrefix"))
            )
            .override(_get_item(fonts, entry.get("fontId", 0)))
            .override(_get_item(fills, entry.get("fillId", 0)))
            for entry in root.iterfind("{*}cellXfs/*")
        ]
        self._differential_styles = list(map(self.parse_differential_style, root.iterfind("{*}dxfs/*")))

    def get_cell_style(self, style_id: int) -> Style:
        return _get_item(self._cell_styles, style_id)

    def get_differential_style(self, style_id: str) -> Style:
        return _get_item(self._differential_styles, style_id)

    def _parse_color(self, element: Element | None) -> Color | None:
        """Return None for the automatic colour."""
        if element is None or is_true(element.get("auto")):
            return None
        color = (
            self._theme_colors.get(element.get("theme", ""))
            or self._indexed_colors.get(element.get("indexed", ""))
            or _parse_rgb(element.get("rgb", ""))
        )
        if color is None or not (tint := float(element.get("tint", 0))):
            return color
        hue, lightness, saturation = colorsys.rgb_to_hls(*(part / 255 for part in color))
        lightness = lightness * (1 - abs(tint)) + max(tint, 0)
        return tuple(round(255 * part) for part in colorsys.hls_to_rgb(hue, lightness, saturation))

    def parse_font(self, font: Element) -> Style:
        strike, size = _get_value(font, "strike", "1"), _get_value(font, "sz")
        return Style(
            is_struck=None if strike is None else is_true(strike),
            vertical_alignment=_get_value(font, "vertAlign"),
            size_pt=float(size) if size else None,
            color=self._parse_color(font.find(".//{*}color")),
        )

    def _parse_fill(self, fill: Element, is_differential: bool) -> Style:
        if (pattern := fill.find("{*}patternFill")) is None:
            stops = map(self._parse_color, fill.iterfind("{*}gradientFill/{*}stop/{*}color"))
            return Style(background=tuple(filter(None, stops)) or None)
        foreground, background = (
            self._parse_color(pattern.find(f"{{*}}{name}Color")) for name in ("fg", "bg")
        )
        pattern_type = pattern.get("patternType", "solid" if is_differential else "none")
        if pattern_type == "none":
            return Style()
        if pattern_type != "solid":
            return Style(background=(foreground or BLACK, background or WHITE))
        # A conditional format has the colour of a solid fill in bgColor.
        color = (background or foreground) if is_differential else foreground
        return Style(background=(color,) if color else None)

    def parse_differential_style(self, element: Element) -> Style:
        style = Style()
        for child in element.iterfind("{*}font"):
            style = style.override(self.parse_font(child))
        for child in element.iterfind("{*}fill"):
            style = style.override(self._parse_fill(child, True))
        for child in element.iterfind("{*}numFmt"):
            style = style._replace(number_format=child.get("formatCode"))
        return style
