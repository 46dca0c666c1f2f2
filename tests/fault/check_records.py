"""Checks record files of `lemark bench --record`, or of a fault run, against the promises to clients."""

import argparse
import gc
import json
import sys

from fault.checks import check_history
from fault.history import History
from lemark import Verifier


def check_record_files(paths, verifier, is_exclusive):
    history = History(verifier)
    # The history has millions of containers and no cycle.
    gc.disable()
    try:
        for path in paths:
            history.add_file(path)
        return check_history(history, is_exclusive)
    finally:
        gc.enable()


def main():
    parser = argparse.ArgumentParser(prog="scripts/check_records.sh", description=__doc__)
    parser.add_argument("records", nargs="+", metavar="RECORD", help="record files of one ledger")
    parser.add_argument("--genesis", required=True, help="the ledger's genesis.toml")
    parser.add_argument("--history", help="the output of `lemark history export`")
    parser.add_argument(
        "--exclusive", action="store_true", help="nobody else has ever used the accounts in the records"
    )
    options = parser.parse_args()
    verifier = Verifier.load_files(options.genesis, options.history)
    report = check_record_files(options.records, verifier, options.exclusive)
    print(json.dumps(report, indent=2))
    return 0 if report["valid"] else 1


if __name__ == "__main__":
    sys.exit(main())
