"""Proves the promises of spec/lemark.m for any number of replicas, terms and entries."""

import argparse
import os
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path

from generator.configuration import load_specification
from generator.syntax import SpecificationError

from proof.hints import format_hinted_query, is_proved, load_hints, save_hints, search_hint
from proof.obligations import Obligation, Proof


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/prove.sh", description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression for obligations")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="solver processes")
    parser.add_argument(
        "--update-hints", action="store_true", help="search for the hypotheses of each obligation that fails"
    )
    parser.add_argument("--dump-directory", type=Path, help="write each query that fails here, as SMT-LIB")
    return parser.parse_args()


def run_proof(arguments: argparse.Namespace) -> bool:
    start_time = time.monotonic()
    proof, hints = Proof(load_specification({})), load_hints()
    prelude = proof.format_prelude()

    def prove_obligation(obligation: Obligation) -> bool:
        title = obligation.get_title()
        if is_proved(prelude, obligation, hints.get(title, [])):
            return True
        if arguments.update_hints and (hint := search_hint(prelude, obligation)) is not None:
            hints[title] = hint
            return True
        print(f"not proved: {title}", flush=True)
        if arguments.dump_directory:
            path = arguments.dump_directory / (re.sub(r"\W+", "_", title) + ".smt2")
            path.write_text(format_hinted_query(prelude, obligation, hints.get(title, [])))
        return False

    obligations = list(chain.from_iterable(map(proof.list_obligations, proof.list_step_names())))
    pattern = re.compile(arguments.pattern)
    selected = [obligation for obligation in obligations if pattern.search(obligation.get_title())]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        proved_count = sum(executor.map(prove_obligation, selected))
    if arguments.update_hints:
        save_hints({title: hints.get(title, []) for title in map(Obligation.get_title, obligations)})
    print(f"Proved {proved_count} of {len(selected)} obligations in {time.monotonic() - start_time:.0f} s")
    return proved_count == len(selected) > 0


try:
    sys.exit(not run_proof(parse_arguments()))
except SpecificationError as error:
    sys.exit(f"spec/lemark.m (followed by ghost.m, invariant.m and lemmas.m): {error}")
