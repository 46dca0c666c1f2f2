"""Runs cvc5 on obligations. Its limit counts solver steps, so results do not depend on load."""

import subprocess
import tempfile
from collections.abc import Iterable

from generator.syntax import SpecificationError

from proof.obligations import Obligation, format_declarations

RESOURCE_LIMIT = 400_000
# Tried in turn. The second also matches triggers in parts of the formula that the first finds irrelevant.
DECISION_MODES = ("justification", "internal")


def run_solver(query: str, *options: str) -> list[str]:
    """Returns the words of the output, of which the first is sat, unsat or unknown."""
    with tempfile.NamedTemporaryFile("w", suffix=".smt2") as file:
        print(query, file=file, flush=True)
        result = subprocess.run(["cvc5", *options, file.name], capture_output=True, text=True)
    words = result.stdout.split()
    if not words or words[0] not in ("sat", "unsat", "unknown"):
        raise SpecificationError(f"cvc5 failed: {result.stdout[:1000]}{result.stderr[:1000]}")
    return words


def format_query(prelude: str, obligation: Obligation, hypothesis_names: Iterable[str]) -> str:
    lines = [prelude, *format_declarations(obligation.symbols)]
    lines += [f"(assert (! {obligation.hypotheses[name].text} :named {name}))" for name in hypothesis_names]
    lines += [f"(assert {fact.text})" for fact in obligation.facts]
    return "\n".join([*lines, f"(assert (not {obligation.goal.text}))", "(check-sat)", ""])


def find_proof(
    query: str, resource_limit: int = RESOURCE_LIMIT, needs_core: bool = False
) -> list[str] | None:
    """Returns None unless the query is unsatisfiable. With `needs_core`, lists the hypotheses used."""
    options = ["--user-pat=strict", "--no-cbqi", "--no-cegqi", f"--rlimit-per={resource_limit}"]
    if needs_core:
        query += "(get-unsat-core)"
        options.append("--produce-unsat-cores")
    for mode in DECISION_MODES:
        result, *core = run_solver(query, *options, f"--decision={mode}")
        if result == "unsat":
            return core[1:-1]
    return None
