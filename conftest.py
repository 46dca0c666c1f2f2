import pytest

pytest.register_assert_rewrite("support")
pytest_plugins = ["support.browser", "support.fixtures", "support.s3_mock", "support.temporary_files"]
