"""Checks the repository's links and known-issue IDs. These tests need no build."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from markdown_it import MarkdownIt
from markdown_it.token import Token

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
KNOWN_ISSUES_PATH = REPOSITORY_ROOT / "docs/known-issues.md"
LINK_ATTRIBUTES = {"link_open": "href", "image": "src"}


@cache
def list_source_files() -> list[Path]:
    """Omits hidden and build directories. It avoids git, so it also works in a source archive."""
    paths = []
    for entry in sorted(REPOSITORY_ROOT.iterdir()):
        if not entry.name.startswith((".", "build")):
            paths += [entry, *sorted(entry.rglob("*"))]
    return [path for path in paths if path.is_file() and "__pycache__" not in path.parts]


@cache
def parse_markdown(path: Path) -> list[Token]:
    return MarkdownIt("commonmark").enable("table").parse(path.read_text(encoding="utf-8"))


def list_inline_tokens(path: Path, preceding_types: list[str]) -> list[Token]:
    """Returns the tokens that directly follow a sequence of tokens with `preceding_types`."""
    tokens = parse_markdown(path)
    length = len(preceding_types)
    return [
        tokens[index]
        for index in range(length, len(tokens))
        if [token.type for token in tokens[index - length : index]] == preceding_types
    ]


@cache
def list_anchors(path: Path) -> list[str]:
    """Returns the anchors that GitHub generates for the headings of `path`."""
    anchors = []
    slug_counts: Counter[str] = Counter()
    for heading in list_inline_tokens(path, ["heading_open"]):
        text = "".join(t.content for t in heading.children if t.type in ("text", "code_inline"))
        slug = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
        anchors.append(f"{slug}-{slug_counts[slug]}" if slug_counts[slug] else slug)
        slug_counts[slug] += 1
    return anchors


def list_links(path: Path) -> list[str]:
    return [
        child.attrs[LINK_ATTRIBUTES[child.type]]
        for token in parse_markdown(path)
        for child in token.children or []
        if child.type in LINK_ATTRIBUTES
    ]


def is_broken_link(source_path: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme or url.netloc:
        return False
    target_path = (source_path.parent / unquote(url.path)).resolve() if url.path else source_path
    if not target_path.exists():
        return True
    has_heading_anchor = bool(url.fragment) and target_path.suffix == ".md"
    return has_heading_anchor and unquote(url.fragment) not in list_anchors(target_path)


def list_broken_links(path: Path) -> list[str]:
    return [link for link in list_links(path) if is_broken_link(path, link)]


def list_known_issue_ids() -> list[str]:
    return [cell.content for cell in list_inline_tokens(KNOWN_ISSUES_PATH, ["tr_open", "td_open"])]


def test_relative_links_and_anchors_resolve():
    paths = [path for path in list_source_files() if path.suffix == ".md"]
    assert KNOWN_ISSUES_PATH in paths
    errors = [
        f"{path.relative_to(REPOSITORY_ROOT)}: {link}"
        for path in paths
        for link in list_broken_links(path)
    ]
    assert not errors, "broken links:\n" + "\n".join(errors)


@pytest.mark.parametrize(
    ("markdown", "expected_links"),
    [
        ("[a](missing.md) ![b](missing.png)", ["missing.md", "missing.png"]),
        ("[a](page.md#missing) [b](#comment)", ["page.md#missing", "#comment"]),
        ("| a |\n|---|\n| [b](missing.md) |", ["missing.md"]),
        ("[a](#the---force-flag-130) [b](page.md#limits-1) [c](#limits-2)", ["#limits-2"]),
        ("`[a](missing.md)` [b](https://example.com/missing.md)", []),
    ],
)
def test_link_check_reports_exactly_the_broken_links(tmp_path, markdown, expected_links):
    path = tmp_path / "page.md"
    headings = "# The `--force` flag (1.3.0)\n## Limits\n## Limits\n```sh\n# comment\n```\n\n"
    path.write_text(headings + markdown)
    assert list_broken_links(path) == expected_links


def test_documents_cited_in_source_files_exist():
    pattern = re.compile(r"(?:docs|journal)/[a-z0-9/-]+\.md")
    errors = [
        f"{path.relative_to(REPOSITORY_ROOT)}: {citation}"
        for path in list_source_files()
        if path.suffix != ".md"
        for citation in pattern.findall(path.read_text(encoding="utf-8", errors="replace"))
        if not (REPOSITORY_ROOT / citation).exists()
    ]
    assert not errors, "missing documents:\n" + "\n".join(errors)


def test_known_issue_ids_are_unique():
    assert [name for name, count in Counter(list_known_issue_ids()).items() if count > 1] == []


def test_known_issue_ids_are_below_the_next_unused_id():
    match = re.search(r"next unused ID is KI-(\d+)", KNOWN_ISSUES_PATH.read_text(encoding="utf-8"))
    assert match, f"{KNOWN_ISSUES_PATH} does not state the next unused ID"
    allocated_ids = {f"KI-{number}" for number in range(1, int(match[1]))}
    assert [name for name in list_known_issue_ids() if name not in allocated_ids] == []


def test_readme_cites_only_open_known_issues():
    cited_ids = re.findall(r"KI-\d+", (REPOSITORY_ROOT / "README.md").read_text(encoding="utf-8"))
    assert set(cited_ids) - set(list_known_issue_ids()) == set()
