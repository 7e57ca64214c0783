"""Checks the relative links of Markdown files, and the pages that any other file names."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\((?!\w+:)([^)#\s]*)(?:#([^)\s]+))?\)")
PAGE_NAME = re.compile(r"(?<![\w/])(?:docs|journal)/[\w./-]+\.md")


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> Iterator[str]:
    text = path.read_text(errors="replace")
    for name in PAGE_NAME.findall(text):
        if not (ROOT / name).exists():
            yield f"{path}: {name} does not exist"
    if path.suffix != ".md":
        return
    for name, anchor in LINK.findall(CODE_BLOCK.sub("", text)):
        target = path.parent / name if name else path
        if not target.exists():
            yield f"{path}: {name} does not exist"
        elif anchor and anchor not in list_anchors(target):
            yield f"{path}: {target.name} has no heading for #{anchor}"


if __name__ == "__main__":
    errors = [error for name in sys.argv[1:] for error in find_broken_links(Path(name))]
    sys.exit("\n".join(errors) or None)
