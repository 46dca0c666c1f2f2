"""Loads the specification with the constants of a configuration."""

import re
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from generator.syntax import SpecificationError

SPEC_DIRECTORY = Path(__file__).resolve().parent.parent


def load_toml(file_name: str) -> dict[str, Any]:
    return tomllib.loads((SPEC_DIRECTORY / file_name).read_text())


def load_specification(constants: Mapping[str, int | str]) -> str:
    """Returns the text of lemark.m, with the given values in place of those that it declares."""
    text = (SPEC_DIRECTORY / "lemark.m").read_text()
    for name, value in constants.items():
        value_text = str(value).lower() if isinstance(value, bool) else str(value)
        text, match_count = re.subn(rf"^(  {name}: )[^;]+;", rf"\g<1>{value_text};", text, flags=re.MULTILINE)
        if match_count != 1:
            raise SpecificationError(
                f"lemark.m declares the constant {name} {match_count} times, expected once"
            )
    return text
