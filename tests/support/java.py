"""Builds sdk/java offline from Debian's packages, and calls it through tests/java/Driver.java."""

import fcntl
import json
import shutil
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest

from support.programs import SOURCE_DIRECTORY, TIMEOUT_SECONDS

SDK_DIRECTORY = SOURCE_DIRECTORY / "sdk/java"
DRIVER_PATH = SOURCE_DIRECTORY / "tests/java/Driver.java"
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build/java"
CLASS_PATH = ":".join(
    [
        f"{BUILD_DIRECTORY}/classes",
        f"{BUILD_DIRECTORY}/sdk/target/lemark.jar",
        *(f"/usr/share/java/jackson-{name}.jar" for name in ("databind", "core", "annotations")),
    ]
)


def build_library():
    """Builds the library, its example and the driver once per version of them. A warning is an error."""
    paths = [SDK_DIRECTORY / "pom.xml", DRIVER_PATH, Path(__file__), *sorted(SDK_DIRECTORY.rglob("*.java"))]
    stamp_path = BUILD_DIRECTORY / sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()
    BUILD_DIRECTORY.parent.mkdir(exist_ok=True)
    with open(BUILD_DIRECTORY.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if stamp_path.exists():
            return
        shutil.rmtree(BUILD_DIRECTORY, ignore_errors=True)
        shutil.copytree(SDK_DIRECTORY, BUILD_DIRECTORY / "sdk", ignore=shutil.ignore_patterns("target"))
        sources = [DRIVER_PATH, *SDK_DIRECTORY.glob("example/*.java")]
        repository_option = f"-Dmaven.repo.local={BUILD_DIRECTORY}/repository"
        for command in (
            ["cp", "-as", "/usr/share/maven-repo", "repository"],
            [*"mvn -q -o -B -Plint -f sdk package".split(), repository_option],
            ["mkdir", "classes"],
            ["javac", "-Xlint:all", "-Werror", "-cp", CLASS_PATH, "-d", "classes", *sources],
        ):
            subprocess.run(command, cwd=BUILD_DIRECTORY, check=True)
        stamp_path.touch()


class JavaError(Exception):
    """An exception that the library documents. `response` has its fields."""

    def __init__(self, response):
        super().__init__(response["error"])
        self.response = response


class JavaDriver:
    def __init__(self, *java_options):
        build_library()
        command = ["java", "-ea", "-XX:+UseSerialGC", "-Xmx1g", *java_options, "-cp", CLASS_PATH, "Driver"]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        with self.process:
            self.process.kill()

    def start_call(self, method, **arguments):
        print(json.dumps({"method": method, **arguments}, default=str), file=self.process.stdin, flush=True)

    def finish_call(self):
        line = self.process.stdout.readline()
        assert line, "the driver has ended with an unexpected exception"
        if "error" in (response := json.loads(line)):
            raise JavaError(response)
        return response["result"]

    def call_method(self, method, **arguments):
        self.start_call(method, **arguments)
        return self.finish_call()

    def connect_client(self, cluster, member, token, *urls, **changes):
        timeouts = dict.fromkeys(("timeout_ms", "attempt_timeout_ms"), 1000 * TIMEOUT_SECONDS)
        arguments = {"genesis": cluster.genesis_path, "member": member, "token": token, "urls": urls}
        self.call_method("connect", **arguments | timeouts | changes)

    def verify_receipt(self, genesis_path, path, history_path=None):
        return self.call_method("verify_receipt", genesis=genesis_path, receipt=path, history=history_path)

    def get_verdict(self, genesis_path, path, history_path):
        try:
            return self.verify_receipt(genesis_path, path, history_path)["verdict"]
        except JavaError as error:
            assert str(error).startswith("lemark.verifier."), error
            return "invalid"


@pytest.fixture
def java():
    with JavaDriver() as driver:
        yield driver
