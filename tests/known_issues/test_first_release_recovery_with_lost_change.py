"""After a recovery by release 1.0.0, a branch with a lost change has the numbers of the recovered one."""

import pytest

from support.audit import run_audit
from support.first_release_recovery import create_branched_archives

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both branches have configuration 1")
def test_archive_with_a_discarded_change_passes_the_audit(tmp_path, archives, monkeypatch):
    with create_branched_archives(tmp_path, archives, monkeypatch, 3, has_lost_change=True) as (cluster, _):
        assert run_audit(cluster, archives[0])["problems"] == []
