"""An empty bucket that every replica of a new ledger mistypes alike equals the intended one."""

import subprocess

import pytest

from support.history import (
    SMALL_HISTORY,
    format_archives_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import run_program, wait_until
from support.s3_mock import start_s3_cluster


def test_nothing_is_evicted_to_an_empty_bucket_that_no_operator_has_confirmed(
    s3_mock, start_cluster, monkeypatch
):
    paths = ("bucket/a", "mistyped/b")
    # That is the default of lemarkd, which `lemark cluster up` overrides for storage on its own host.
    settings = SMALL_HISTORY | {"history.allow_local_archives": False}
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, paths=paths, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)

    def has_evicted():
        return get_history_metric(cluster, "r0", "evicted_segments") > 0

    wait_until(lambda: has_evicted() or "adopt-archive" in cluster.read_log("r0"), "r0 has tried to evict")
    assert not has_evicted()
    assert not s3_mock.objects

    adopt_command = ("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive")
    assert "not among" in run_program(*adopt_command, f"{s3_mock.url}/bucket/b", check=False).stderr
    for path in paths:
        run_program(*adopt_command, f"{s3_mock.url}/{path}")
    wait_until_evicted(cluster)


def test_adoption_of_a_new_bucket_does_not_block_a_new_volume(s3_mock, start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "id")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    monkeypatch.setenv("AWS_SESSION_TOKEN", s3_mock.token)
    volume, url = tmp_path / "volume", f"{s3_mock.url}/bucket/a"
    volume.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", volume], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    try:
        cluster = start_cluster(
            format_archives_option({"directory": str(volume)}, {"url": url}),
            replicas=1,
            settings=SMALL_HISTORY | {"history.allow_local_archives": False},
        )
        run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", url)
        submit_history(cluster.connect_client("bank01"), "old", batch_count=7)
        wait_until_evicted(cluster)
        cluster.stop_all()
    finally:
        subprocess.run(["umount", "--lazy", volume], check=True)
