"""The pytest fixtures of tests that start real processes."""

import os
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import reserve_ports


@contextmanager
def create_cluster_factory(tmp_path_factory):
    with ExitStack() as stack:

        def start_cluster(*options, replicas=3, members=4, settings=None):
            """`options` are further arguments of `cluster up`. `settings` maps config keys to values."""
            ports = stack.enter_context(reserve_ports(3 * replicas + 2))
            layout_options = ["--replicas", replicas, "--members", members, "--base-port", ports[0]]
            cluster = Cluster(tmp_path_factory.mktemp("cluster"))
            stack.callback(cluster.tear_down)
            cluster.start_all(*layout_options, *options, settings=settings)
            return cluster

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """Three replicas and four members, for one test."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """The same, for those tests of a module that stop nothing and assume no balances."""
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory()


@pytest.fixture
def archives(tmp_path_factory):
    """Two empty directories."""
    return [tmp_path_factory.mktemp("archive") for _ in range(2)]


@pytest.fixture
def public_data_directory():
    directory = os.environ.get("LEMARK_TEST_DATA")
    if not directory or not Path(directory).is_dir():
        pytest.skip("LEMARK_TEST_DATA does not name the directory of the public test data")
    return Path(directory)
