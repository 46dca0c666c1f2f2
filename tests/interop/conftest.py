import os
import shutil
import subprocess
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from interop.verifier_page import VerifierPage

CHROMIUM_ARGUMENTS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=900,1000"
).split()


@pytest.fixture(scope="session")
def browser(tmp_path_factory):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in [*CHROMIUM_ARGUMENTS, f"--user-data-dir={tmp_path_factory.mktemp('chromium')}"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(options=options, service=Service(shutil.which("chromedriver"))) as driver:
        yield driver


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
