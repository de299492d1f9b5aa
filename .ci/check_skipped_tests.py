"""Fails if a JUnit report below the current directory has a test that was skipped unexpectedly."""

import re
import sys
from pathlib import Path
from xml.etree import ElementTree

KNOWN_ISSUE = re.compile(r"known issue [a-z0-9-]+ fails as expected")
ALLOWED_REASONS = (
    # Another parameter of the same class, or UnprivilegedUserTest, executes the test.
    "a watcher does not see a cgroup stop",
    "only there does the filter exist for every user",
    "only a signal needs the process to run",
    "a process can be in only one cgroup",
    "mounts need namespaces",
    "hiding needs namespaces",
    "a private FUSE mount needs namespaces and root",
    "Yama forbids tracing",
    "root keeps its capabilities",
    "it needs a user namespace",
    # These depend on the kernel, the disk space and the checkout's path, which CI cannot choose.
    "the kernel keeps no exit status",
    "with little space",
    "less than twice its headroom free",
    "the user nobody cannot read",
    # conda-forge has no build of it for every machine.
    "Bazel is not installed",
)


def list_unexpected_skips(report: Path) -> list[str]:
    descriptions = []
    for case in ElementTree.parse(report).iter("testcase"):
        for skipped in case.iter("skipped"):
            reason = skipped.get("message") or (skipped.text or "").strip().partition("\n")[0]
            if known_issue := KNOWN_ISSUE.search(f"{reason} {skipped.text}"):
                print(f"{case.get('classname')}.{case.get('name')}: {known_issue[0]}")
            elif not any(allowed in reason for allowed in ALLOWED_REASONS):
                descriptions.append(f"{case.get('classname')}.{case.get('name')}: {reason}")
    return descriptions


def main() -> None:
    reports = sorted(Path().glob("**/target/*-reports/TEST-*.xml"))
    if not reports:
        sys.exit("no JUnit report was found")
    skips = [skip for report in reports for skip in list_unexpected_skips(report)]
    if skips:
        sys.exit("\n".join(["These tests were skipped:", *skips]))


if __name__ == "__main__":
    main()
