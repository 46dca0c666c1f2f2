"""A private server of Debian's PostgreSQL, on a Unix socket. scripts/test.sh unpacks its packages."""

import json
import os
import pwd
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from support.programs import SOURCE_DIRECTORY, TIMEOUT_SECONDS

PACKAGE_ROOT = SOURCE_DIRECTORY / "build/postgresql-15"
PSQL_PATH = SOURCE_DIRECTORY / "build/postgresql-client-15/usr/lib/postgresql/15/bin/psql"


class PostgresServer:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.url = f"postgresql://test@/postgres?host={directory}"
        self.command_prefix: list[str] = []
        assert PSQL_PATH.exists(), f"scripts/test.sh has not unpacked {PSQL_PATH}"
        root = PACKAGE_ROOT
        if os.geteuid() == 0:
            # The server refuses to run as root, and no other user may be able to read the checkout.
            user = pwd.getpwnam("nobody")
            # With its own `user` option, subprocess calls fork, which can deadlock in gRPC's handler.
            self.command_prefix = [
                "setpriv",
                f"--reuid={user.pw_uid}",
                f"--regid={user.pw_gid}",
                "--clear-groups",
            ]
            os.chown(directory, user.pw_uid, user.pw_gid)
            root = directory / "programs"
            shutil.copytree(
                PACKAGE_ROOT, root, symlinks=True, ignore=shutil.ignore_patterns("bitcode", "locale")
            )
            subprocess.run(["chmod", "-R", "a+rX", root], check=True)
        self.bin_directory = root / "usr/lib/postgresql/15/bin"

    def run_program(self, name: str, *arguments: str) -> None:
        result = subprocess.run(
            [*self.command_prefix, self.bin_directory / name, "-D", self.directory / "data", *arguments],
            cwd=self.directory,
            env={"LC_ALL": "C", "PATH": os.defpath},
            capture_output=True,
            text=True,
            timeout=2 * TIMEOUT_SECONDS,
        )
        assert result.returncode == 0, result.stdout + result.stderr

    def start_server(self) -> None:
        settings = f"-c listen_addresses= -c unix_socket_directories={self.directory} -c jit=off"
        self.run_program("pg_ctl", "start", "-t", str(TIMEOUT_SECONDS), "-l", "server.log", "-o", settings)

    def crash_server(self) -> None:
        self.run_program("pg_ctl", "stop", "-t", str(TIMEOUT_SECONDS), "-m", "immediate")

    def run_sql(self, sql: str) -> str:
        command = [str(PSQL_PATH), self.url, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", sql]
        result = subprocess.run(command, capture_output=True, encoding="utf-8", timeout=TIMEOUT_SECONDS)
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    def fetch_rows(self, query: str) -> list[dict[str, Any]]:
        rows: list[dict[str, Any]] = json.loads(self.run_sql(f"SELECT json_agg(q) FROM ({query}) q") or "[]")
        return rows


@contextmanager
def run_postgres_server() -> Iterator[PostgresServer]:
    # Only the user of the tests can enter pytest's directories.
    with tempfile.TemporaryDirectory(prefix="lemark-postgres-") as directory:
        server = PostgresServer(Path(directory))
        server.run_program("initdb", "--username=test", "--auth=trust", "--encoding=UTF8", "--no-sync")
        server.start_server()
        try:
            yield server
        finally:
            if (server.directory / "data/postmaster.pid").exists():
                server.crash_server()


@pytest.fixture(scope="module")
def postgres() -> Iterator[PostgresServer]:
    """The tests of a module share it, so each uses its own schemas."""
    with run_postgres_server() as server:
        yield server
