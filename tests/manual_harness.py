"""Reads the manual, for the tests that follow it literally."""

import re

from lab_harness import SOURCE_DIRECTORY


def read_section(page, heading):
    """Returns the text of one section of docs/PAGE.md."""
    text = (SOURCE_DIRECTORY / f"docs/{page}.md").read_text()
    return text.partition(f"# {heading}\n")[2].partition("\n## ")[0]


def read_code_blocks(page, heading):
    """Returns the shell code blocks in one section of docs/PAGE.md."""
    return re.findall(r"```sh\n(.*?)```", read_section(page, heading), re.DOTALL)
