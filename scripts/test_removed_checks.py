#!/usr/bin/python3
"""Removes each check of tests/adversary/process_checks.toml in turn, and requires that its test fails."""

import argparse
import os
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/release"
TEST_DIRECTORY = SOURCE_DIRECTORY / "tests/adversary"


def run_test(test: str, mutant_name: str) -> int:
    """Returns the exit status of pytest. An empty `mutant_name` selects the original code."""
    environment = {"LEMARK_MUTANT": mutant_name, "LEMARK_BIN_DIRECTORY": str(BUILD_DIRECTORY / "mutant-bin")}
    command = [sys.executable, "-m", "pytest", "-x", f"{TEST_DIRECTORY}/{test}"]
    return subprocess.run(command, env=os.environ | environment, capture_output=True).returncode


def main() -> None:
    checks = tomllib.loads((TEST_DIRECTORY / "process_checks.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the checks to remove; the default is all")
    parser.add_argument("--jobs", type=int, default=4, help="the number of tests that run at once")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - checks.keys():
        parser.error(f"no check is named {', '.join(sorted(unknown_names))}")
    subprocess.run(["cmake", "--build", BUILD_DIRECTORY, "--target", "mutant_programs"], check=True)

    def is_removal_detected(name: str) -> bool:
        exit_statuses = [run_test(checks[name]["test"], mutant_name) for mutant_name in ("", name)]
        is_detected = exit_statuses == [0, 1]
        verdict = "detected" if is_detected else f"exit statuses {exit_statuses}, expected [0, 1]"
        print(f"{name}: {verdict}", flush=True)
        return is_detected

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(is_removal_detected, arguments.names or checks))
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
