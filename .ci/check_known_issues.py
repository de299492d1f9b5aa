"""Fails unless the listed known issues are exactly those that tests are marked with."""

import re
import subprocess
import sys
from pathlib import Path

LIST_PATH = Path("docs/reference/known-issues.md")


def main() -> None:
    sources = subprocess.check_output(["git", "ls-files", "*.java"], text=True).splitlines()
    marked = {
        name
        for source in sources
        for name in re.findall(r'@KnownIssue\("([^"]+)"\)', Path(source).read_text())
    }
    listed = set(re.findall(r"^\| `([a-z0-9-]+)` \|", LIST_PATH.read_text(), re.MULTILINE))
    if marked != listed:
        sys.exit(
            f"known issues without an entry in {LIST_PATH}: {sorted(marked - listed)}; "
            f"without a test: {sorted(listed - marked)}"
        )


if __name__ == "__main__":
    main()
