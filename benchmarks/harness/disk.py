"""The limits of the disk, by fio."""

import tempfile

from harness.common import Report, run_json_command

WRITER_COUNT = 7


def run_fio(block_size: str, file_size: str, duration: float) -> Report:
    with tempfile.TemporaryDirectory(prefix="lemark-fio-") as directory:
        report = run_json_command(
            "fio", "--name=log", f"--directory={directory}", f"--numjobs={WRITER_COUNT}", "--rw=write",
            f"--bs={block_size}", f"--size={file_size}", f"--runtime={duration:.0f}", "--direct=1",
            "--fdatasync=1", "--refill_buffers", "--group_reporting", "--output-format=json")
    return dict(report["jobs"][0]["write"])


def measure_disk(duration: float) -> Report:
    """Seven writers append to preallocated files with direct I/O, and sync after each block."""
    return {"mb_per_second": round(run_fio("4M", "2G", duration)["bw_bytes"] / 1e6),
            "syncs_per_second": round(run_fio("4k", "256M", duration)["iops"])}
