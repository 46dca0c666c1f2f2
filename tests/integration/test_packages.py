"""The Debian packages and the CMake package run the main job outside the checkout."""

import gzip
import os
import re
import subprocess
from functools import partial

import pytest

from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY

BUILD_DIRECTORY = BIN_DIRECTORY.parent


def run_process(*command, **options):
    return subprocess.run(
        [str(part) for part in command], check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


@pytest.fixture
def package_root(tmp_path):
    """The Debian packages, unpacked."""
    run_process("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    for package_path in tmp_path.glob("*.deb"):
        run_process("dpkg-deb", "--extract", package_path, tmp_path / "root")
    return tmp_path / "root"


def list_completions(package_root, *words):
    script = """source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                _lemark_complete_word "$1" "${!#}"; echo "${COMPREPLY[@]}" """
    completion_path = package_root / "usr/share/bash-completion/completions/lemark"
    return run_process("bash", "-c", script, completion_path, package_root / "usr/bin/lemark", *words).split()


def check_documentation(package_root):
    link_paths = [
        page.parent / target
        for page in package_root.glob("usr/share/doc/lemark/**/*.md")
        for target in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())
    ]
    assert link_paths and [path for path in link_paths if not path.exists()] == []
    for program, text in (("lemark", ".SS lemark governance propose"), ("lemarkd", r"\-\-config")):
        page_path = package_root / f"usr/share/man/man1/{program}.1.gz"
        assert text in gzip.decompress(page_path.read_bytes()).decode()
    assert list_completions(package_root, "governance", "s") == ["sign", "submit", "show"]
    assert list_completions(package_root, "gateway", "--port", "1", "--tok") == ["--token-file"]


def test_debian_packages_run_the_main_job(package_root, tmp_path):
    (package_path,) = tmp_path.glob("lemark_*.deb")
    assert "libnghttp2" in run_process("dpkg-deb", "--field", package_path, "Depends")
    for path in run_process("dpkg-deb", "--info", package_path, "conffiles").split():
        assert (package_root / path.lstrip("/")).is_file()
    assert len(list(package_root.glob("lib/systemd/system/lemark*.service"))) == 4
    check_documentation(package_root)

    example_build = tmp_path / "example"
    prefix_option = f"-DCMAKE_PREFIX_PATH={package_root}/usr"
    run_process(
        "cmake",
        "-G",
        "Ninja",
        "-S",
        SOURCE_DIRECTORY / "examples/cpp_client",
        "-B",
        example_build,
        prefix_option,
    )
    run_process("cmake", "--build", example_build)

    run_lemark = partial(run_process, package_root / "usr/bin/lemark", cwd=tmp_path)
    run_lemark("cluster", "up", "--directory", "D", "--replicas", 3, "--members", 2)
    try:
        arguments = ["D/genesis.toml", "D/keys/bank01.pem", "bank01", "bank02", "invoice-1"]
        (tmp_path / "receipt").write_text(
            run_process(example_build / "pay_invoice", *arguments, cwd=tmp_path)
        )
    finally:
        run_lemark("cluster", "down", "--directory", "D")
    assert "SETTLED: 12.50 EUR" in run_lemark("receipt", "verify", "receipt", "--genesis", "D/genesis.toml")
    run_lemark("trace", "validate", "D/traces")
    assert "12.50 EUR" in run_process(
        *(package_root / "usr/bin/lemark-verify", "receipt", "--genesis", "D/genesis.toml"),
        cwd=tmp_path,
        env={"PYTHONPATH": package_root / "usr/lib/python3/dist-packages"},
    )


def test_replica_program_has_no_hook_for_the_adversary():
    assert "intercept_message" in run_process("nm", BIN_DIRECTORY / "lemark-adversary")
    assert not re.findall("(?i)intercept|adversary", run_process("nm", BIN_DIRECTORY / "lemarkd"))


def test_cmake_install_stays_inside_its_prefix(tmp_path):
    run_process(
        "cmake",
        "--install",
        BUILD_DIRECTORY,
        "--prefix",
        "/opt/lemark",
        env={**os.environ, "DESTDIR": tmp_path},
    )
    assert [path.name for path in tmp_path.iterdir()] == ["opt"]
    assert run_process(tmp_path / "opt/lemark/bin/lemarkd", "--version").strip()
    assert list(tmp_path.glob("opt/lemark/lib*/**/lemarkConfig.cmake"))
