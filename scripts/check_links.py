#!/usr/bin/env python3
"""Checks that every relative link in the Markdown files leads to a file, and to a heading if it names one."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGES = ["*.md", "docs/**/*.md", "journal/*.md", "fuzz/*.md", "web/*.md", "deploy/*.md"]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.S | re.M)


def anchors(page):
    """The anchors that GitHub gives the page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_broken(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target))


def main():
    broken = [
        f"{page.relative_to(ROOT)}: broken link to {link}"
        for pattern in PAGES
        for page in sorted(ROOT.glob(pattern))
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page))
        if is_broken(page, link)
    ]
    if broken:
        sys.exit("\n".join(broken))


if __name__ == "__main__":
    main()
