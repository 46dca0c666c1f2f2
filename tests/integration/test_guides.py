"""Runs the code blocks of each guide in order, in an empty directory."""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from support.cluster import Cluster
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, find_free_ports

EXPECTED_OUTPUT = {
    "guide-bank": [
        "Total: 1330.50 EUR",
        "SETTLED: 1250.00 EUR from bank01 to bank02",
        '"balance":"-1343.00"',
        "received INV-1001 1250.00",
        "SETTLED: 250.00 EUR from bank02 to bank01",
        "COMPLETE: 4 settled transfers of bank01",
        "250.00,EUR,-1093.00",
    ],
    "guide-auditor": ["SETTLED: 980.00 EUR", "by the key of bank01", "with your checkpoint", "ABSENT"],
    "guide-operator": [
        "SETTLED: 5.00 EUR",
        "SETTLED: 6.00 EUR",
        "SETTLED: 7.00 EUR",
        "r7",
        "DRILL: SETTLED: 8.00 EUR",
        "Production refuses it",
    ],
    "keys": ["The key file is refused", '"is_replay":true', "SETTLED: 5.00 EUR", "balance: -2600"],
    "treasury": [
        "OPEN (queued, not settled): 10000.00 EUR from bank01 to bank02",
        "SETTLED: 10000.00 EUR from bank01 to bank02",
        "bank01: 0.00 EUR",
        "APPLIED: amend_payment",
        "OPEN (queued, not settled): 25.00 EUR",
        "REJECTED DS02 (cancelled): 50000.00 EUR",
        "SETTLED: 25.00 EUR",
    ],
}


def extract_script(guide_name):
    text = (SOURCE_DIRECTORY / f"docs/{guide_name}.md").read_text()
    blocks = re.findall(r"^```(sh|python)\n(.*?)^```$", text, re.DOTALL | re.MULTILINE)
    script = "".join(
        code if language == "sh" else f"{sys.executable} <<'END'\n{code}END\n" for language, code in blocks
    )
    ports = find_free_ports(4)
    return re.sub(r"\b848([0-3])\b", lambda match: str(ports[int(match[1])]), script)


@pytest.mark.parametrize("guide_name", EXPECTED_OUTPUT)
def test_guide_commands_succeed(guide_name, tmp_path):
    environment = {
        **os.environ,
        "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}",
        "PYTHONPATH": str(SOURCE_DIRECTORY / "sdk/python"),
        "no_proxy": "127.0.0.1",
    }
    cluster, output_path = Cluster(tmp_path / "ledger"), tmp_path / "output.txt"
    with output_path.open("w") as output:
        process = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", extract_script(guide_name)],
            cwd=tmp_path,
            env=environment,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        assert process.wait(2 * TIMEOUT_SECONDS) == 0, output_path.read_text()
    finally:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        cluster.stopped_names.update(["validator", *cluster.get_replica_names()])
        cluster.tear_down()
    assert [text for text in EXPECTED_OUTPUT[guide_name] if text not in output_path.read_text()] == []
