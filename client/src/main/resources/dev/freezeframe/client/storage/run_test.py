"""Runs one test of CTest or Meson with its own arguments, environment and working directory.

Usage, in the build directory: run_test.py ctest|meson NAME CONFIGURATION [WRAPPER...]
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple


class TestCommand(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]
    directory: str


def list_ctest_commands(name: str, configuration: str) -> list[TestCommand]:
    options = ["-C", configuration] if configuration else []
    listing = json.loads(subprocess.check_output(["ctest", "--show-only=json-v1", *options]))
    commands = []
    for test in listing["tests"]:
        if test["name"] == name and "command" in test:
            properties = {item["name"]: item["value"] for item in test.get("properties", [])}
            variables = dict(item.partition("=")[::2] for item in properties.get("ENVIRONMENT", []))
            if "ENVIRONMENT_MODIFICATION" in properties:
                sys.exit("--test does not support the property ENVIRONMENT_MODIFICATION")
            commands.append(
                TestCommand(test["command"], variables, properties["WORKING_DIRECTORY"])
            )
    return commands


def list_meson_commands(name: str) -> list[TestCommand]:
    tests = json.loads(Path("meson-info/intro-tests.json").read_bytes())
    return [
        TestCommand(test["cmd"], test["env"], test["workdir"] or ".")
        for test in tests
        if test["name"] == name
    ]


def main() -> None:
    runner, name, configuration, *wrapper = sys.argv[1:]
    commands = (
        list_ctest_commands(name, configuration) if runner == "ctest" else list_meson_commands(name)
    )
    if len(commands) != 1:
        sys.exit(f'{runner} lists {len(commands)} commands for the test "{name}"')
    command = commands[0]
    os.chdir(command.directory)
    # Python ignores two signals, which a program would inherit through exec.
    variables = [f"{key}={value}" for key, value in command.environment.items()]
    arguments = ["env", "--default-signal=PIPE,XFSZ", *variables, *wrapper, *command.arguments]
    os.execvp("env", arguments)


if __name__ == "__main__":
    main()
