import re
from pathlib import Path

from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

WEB_DIRECTORY = Path(__file__).parents[2] / "web"


class VerifierPage:
    """web/verifier.html, opened as a local file."""

    def __init__(self, driver):
        self.driver = driver
        driver.get((WEB_DIRECTORY / "verifier.html").as_uri())

    def add_files(self, *paths):
        """Skips paths that are None. Returns the text of the new result."""
        self.driver.execute_script("document.getElementById('result').replaceChildren()")
        self.driver.find_element(By.ID, "files").send_keys("\n".join(str(path) for path in paths if path))
        return self.wait_for_result()

    def wait_for_result(self):
        return WebDriverWait(self.driver, 60, 0.01).until(
            lambda driver: driver.find_element(By.ID, "result").text
        )

    def paste_text(self, text):
        """Copies `text` to the clipboard, and pastes it with the keyboard. Returns the new result."""
        self.driver.execute_script(
            """document.addEventListener("copy", (event) => {
              event.clipboardData.setData("text/plain", arguments[0]);
              event.preventDefault();
            }, { once: true });""",
            text,
        )
        ActionChains(self.driver).key_down(Keys.CONTROL).send_keys("cv").key_up(Keys.CONTROL).perform()
        return self.wait_for_result()

    @staticmethod
    def parse_verdict(heading):
        return "invalid" if heading == "Not verified" else re.split("[:,]", heading)[0].lower()

    def get_verdicts(self):
        return [
            self.parse_verdict(heading.text)
            for heading in self.driver.find_elements(By.CSS_SELECTOR, "#result h2")
        ]

    def get_verdict(self):
        (verdict,) = self.get_verdicts()
        return verdict
