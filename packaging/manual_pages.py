"""Converts a program's --help, and that of each subcommand, to a manual page."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path


def escape_text(text: str) -> str:
    return "\\&" + text.replace("\\", "\\e").replace("-", "\\-")


def read_help(program: Path, subcommands: list[str]) -> tuple[str, str, dict[str, str]]:
    """Returns the summary, the usage line, and the body of each section by its title."""
    text = subprocess.check_output([program, *subcommands, "--help"], text=True)
    summary, _, remainder = text.partition("Usage: ")
    usage, _, remainder = remainder.partition("\n")
    sections = re.findall(r"^(\w[\w ]*):\n((?: .*\n)+)", remainder, re.MULTILINE)
    return " ".join(summary.split()), usage, dict(sections)


def parse_entries(body: str) -> Iterator[tuple[str, str]]:
    """Yields each term of a section with its description, which may begin on the next line."""
    for entry in re.split(r"^  (?=\S)", body, flags=re.MULTILINE)[1:]:
        term, *description_lines = re.split(r"\s{2,}", entry.strip())
        yield term, " ".join(description_lines)


def format_command(program: Path, subcommands: list[str]) -> Iterator[str]:
    summary, usage, sections = read_help(program, subcommands)
    child_names = [name for name, _ in parse_entries(sections.pop("Subcommands", ""))]
    if subcommands:
        yield from [f".SS {escape_text(usage)}", escape_text(summary)]
    else:
        yield from [".SH NAME", f"{program.name} \\- {escape_text(summary)}"]
        yield from [".SH SYNOPSIS", escape_text(usage), ".SH OPTIONS"]
    for term, description in parse_entries("".join(sections.values())):
        if not subcommands or term != "-h,--help":
            yield from [".TP", f".B {escape_text(term)}", escape_text(description)]
    if child_names and not subcommands:
        yield ".SH COMMANDS"
    for name in child_names:
        yield from format_command(program, [*subcommands, name])


def format_manual_page(program: Path, version: str) -> str:
    lines = [f'.TH {program.name.upper()} 1 "" "Dyad {version}"', *format_command(program, [])]
    return "\n".join([*lines, '.SH "SEE ALSO"', "/usr/share/doc/dyad/README.md", ""])
