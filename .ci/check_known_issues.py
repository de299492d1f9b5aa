"""Fails unless the README's known issues are exactly those that tests are marked with."""

import re
import subprocess
import sys
from pathlib import Path


def main() -> None:
    sources = subprocess.check_output(["git", "ls-files", "*.java"], text=True).splitlines()
    marked = {
        name
        for source in sources
        for name in re.findall(r'@KnownIssue\("([^"]+)"\)', Path(source).read_text())
    }
    section = Path("README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    listed = set(re.findall(r"^\| `([a-z0-9-]+)` \|", section, re.MULTILINE))
    if marked != listed:
        sys.exit(
            f"known issues without an entry in README.md: {sorted(marked - listed)}; "
            f"without a test: {sorted(listed - marked)}"
        )


if __name__ == "__main__":
    main()
