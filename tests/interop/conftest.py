import os
import subprocess
from pathlib import Path

import pytest

from interop.verifier_page import VerifierPage


@pytest.fixture
def page(browser):
    return VerifierPage(browser)


@pytest.fixture(scope="session")
def go_verifier(tmp_path_factory):
    program = tmp_path_factory.mktemp("go") / "verify_receipt"
    environment = {**os.environ, "GO111MODULE": "off", "GOPROXY": "off", "GOPATH": "/usr/share/gocode"}
    subprocess.run(
        ["go", "build", "-o", program, Path(__file__).with_name("verify_receipt.go")],
        env=environment,
        check=True,
    )
    return program
