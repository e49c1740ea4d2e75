"""Every relative link and anchor in the Markdown files resolves, as does each page that the code names."""

import re
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").rglob("*.md"))]
TARGET_ATTRIBUTES = {"link_open": "href", "image": "src"}


@cache
def parse_page(page):
    return MarkdownIt("commonmark").enable("table").parse(page.read_text(encoding="utf-8"))


def list_anchors(page):
    """Return the anchors that GitHub generates for the headings of `page`."""
    counts = Counter()
    anchors = []
    for token, inline in pairwise(parse_page(page)):
        if token.type == "heading_open":
            title = "".join(child.content for child in inline.children)
            slug = re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-")
            anchors.append(f"{slug}-{counts[slug]}" if counts[slug] else slug)
            counts[slug] += 1
    return anchors


def list_link_targets(page):
    return [
        child.attrs[TARGET_ATTRIBUTES[child.type]]
        for token in parse_page(page)
        for child in token.children or ()
        if child.type in TARGET_ATTRIBUTES
    ]


def is_broken_link(page, target):
    """Return whether `target` names a missing file or anchor. An absolute URL is not checked."""
    url = urlsplit(target)
    if url.scheme or url.netloc:
        return False
    path = page.parent / unquote(url.path) if url.path else page
    if not path.exists():
        return True
    return bool(url.fragment) and (path.suffix != ".md" or unquote(url.fragment) not in list_anchors(path))


def find_broken_links(page):
    return [target for target in list_link_targets(page) if is_broken_link(page, target)]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_relative_links_and_anchors_resolve(page):
    assert find_broken_links(page) == []


@pytest.mark.parametrize("directory", ["journal", "scripts"])
def test_links_outside_the_manual_resolve(directory):
    broken_links = {str(page): find_broken_links(page) for page in (ROOT / directory).rglob("*.md")}
    assert {page: targets for page, targets in broken_links.items() if targets} == {}


def test_pages_that_the_code_names_exist():
    paths = [
        path
        for directory in ("src", "benchmarks", "scripts", "models", "deploy", "examples")
        for path in (ROOT / directory).rglob("*")
        if path.suffix in {".py", ".pml", ".yml", ".service", ".toml", ".sh"}
    ]
    names = {
        name
        for path in paths
        for name in re.findall(r"\b(?:docs|journal)/[\w./-]+\.md\b", path.read_text(encoding="utf-8"))
    }
    assert names and sorted(name for name in names if not (ROOT / name).exists()) == []


def test_only_missing_files_and_anchors_are_reported(tmp_path):
    (tmp_path / "other.md").write_text(
        "# The `watch` command's state\n# Limits\n# Limits\n```\n# code\n```\n"
    )
    page = tmp_path / "page.md"
    page.write_text(
        "# Title\n"
        "[a](#title) [b](other.md#the-watch-commands-state) [c](other.md#limits-1) [d](.)\n"
        "[e](https://example.org/missing) `[f](missing.md)`\n\n"
        "[g](#limits) [h](other.md#code) ![i](missing.png)\n\n"
        "| Column |\n| --- |\n| [j](missing.md) |\n"
    )
    assert find_broken_links(page) == ["#limits", "other.md#code", "missing.png", "missing.md"]
