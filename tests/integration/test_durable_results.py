"""The report of `lemark submit` appears only after its receipt files are durable."""

import re
import subprocess

import pytest

from support.payments import CSV_HEADER, get_current_time
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS


def test_receipt_files_are_synced_before_the_report_is_published(cluster, tmp_path):
    tracer = ["strace", "-f", "-y", "-o", tmp_path / "calls", "--trace", "/^(fdatasync|fsync|rename.*)$"]
    if subprocess.run([*tracer, "true"]).returncode != 0:
        pytest.skip("this host does not permit ptrace")
    path, time = tmp_path / "payments.csv", get_current_time().isoformat()
    path.write_text(CSV_HEADER + "".join(f"{name},{time},bank01,bank02,1,EUR\n" for name in "ab"))
    command = [BIN_DIRECTORY / "lemark", "submit", path, "--directory", cluster.directory, "--member=bank01"]
    subprocess.run([*tracer, *command], check=True, timeout=TIMEOUT_SECONDS)
    pattern = r'/(\w\.tlog-proof(?=>)|receipts(?=>)|status\.csv(?="))'
    names = re.findall(pattern, (tmp_path / "calls").read_text())
    assert names[-4:] == ["a.tlog-proof", "b.tlog-proof", "receipts", "status.csv"]
