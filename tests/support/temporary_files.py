"""Frees the temporary directories of each test that does not fail. All tests together write about 16 GB."""

import shutil

import pytest

failed_test_ids = set()
directories_by_test_id = {}


@pytest.fixture(autouse=True)
def record_temporary_directories(request, tmp_path_factory):
    """Fixtures of a wider scope are set up earlier, so their directories are not recorded."""
    base_directory = tmp_path_factory.getbasetemp()
    earlier_paths = set(base_directory.iterdir())
    yield
    new_paths = set(base_directory.iterdir()) - earlier_paths
    directories_by_test_id[request.node.nodeid] = [
        path for path in new_paths if path.is_dir() and not path.is_symlink()
    ]


def pytest_runtest_logreport(report):
    if report.failed:
        failed_test_ids.add(report.nodeid)
    if report.when == "teardown" and report.nodeid not in failed_test_ids:
        for directory in directories_by_test_id.pop(report.nodeid, []):
            shutil.rmtree(directory, ignore_errors=True)
            # The empty directory keeps mktemp from giving its path to a later test.
            directory.mkdir(exist_ok=True)
