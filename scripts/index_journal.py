"""Write journal/README.md, which lists the title and status of every journal entry."""

import re
from itertools import groupby
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).parents[1] / "journal"
INTRODUCTION = """\
# Journal

The journal records why chanmesh is built as it is. An entry describes the code at the time of writing, and
[the docs](../docs) describe today's. `decisions/` has one file for each design decision, with the options
that were tried. `reviews/` has reviews and measurements of the whole system, and `bugs/` has the bugs.

`make journal-index` writes this page from each entry's heading and its optional line `Status: ...`.
"""


def read_status(path: Path, text: str) -> str:
    """Return the first sentence of the entry's `Status:` line, or else the status that its sections imply."""
    if match := re.search(r"^Status: (.+?)(\.( |$)|$)", text, re.MULTILINE):
        return re.sub(r"\[(.+?)\]\(.+?\)", r"\1", match[1])  # A link is relative to the entry's directory.
    if path.parent.parent.name != "bugs":
        return "adopted" if path.parent.name == "decisions" else "recorded"
    is_open = "**Open" in text
    if "**Fix" in text:
        return "partly fixed" if is_open else "fixed"
    return "open" if is_open else "recorded"


def build_index() -> str:
    paths = sorted(
        JOURNAL_DIRECTORY.glob("*/**/*.md"), key=lambda path: (len(path.parts), path.parent, path.name)
    )
    lines = [INTRODUCTION]
    for directory, entries in groupby(paths, key=lambda path: path.parent):
        lines += [f"## {directory.relative_to(JOURNAL_DIRECTORY)}", "", "| Entry | Status |", "| --- | --- |"]
        for path in entries:
            text = path.read_text(encoding="utf-8")
            title = text.partition("\n")[0].removeprefix("# ").replace("|", r"\|")
            lines.append(f"| [{title}]({path.relative_to(JOURNAL_DIRECTORY)}) | {read_status(path, text)} |")
        lines.append("")
    return "\n".join(lines)


if __name__ == "__main__":
    (JOURNAL_DIRECTORY / "README.md").write_text(build_index(), encoding="utf-8")
