import pytest

from support.cluster import Cluster


@pytest.fixture
def new_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.tear_down()
