import pytest

pytest.register_assert_rewrite("support")
pytest_plugins = ["support.browser", "support.fixtures", "support.s3_mock", "support.temporary_files"]

LONG_TEST_DIRECTORIES = {"fault", "known_issues", "upgrade"}


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Starts with the long tests, so that all workers end at about the same time."""
    items.sort(key=lambda item: item.path.parent.name not in LONG_TEST_DIRECTORIES)
