"""A `lemark gateway` process, and the requests to it."""

import http.client
import json
import re
from urllib.parse import urlsplit

from support.programs import TIMEOUT_SECONDS


class Gateway:
    def __init__(self, cluster, member, token_path, *options, config_path=None):
        arguments = ("--member", member, "--token-file", token_path, "--port", 0, *options)
        self.process = cluster.start_command("gateway", *arguments, config_path=config_path)
        first_line = self.process.stdout.readline()
        assert first_line, self.process.stderr.read()
        self.url = re.search(r"https?://[^,]+", first_line)[0]
        self.token = token_path.read_text().strip()

    def open_connection(self):
        return http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=TIMEOUT_SECONDS)

    def send_request(self, method, path, body=None, content_type="application/json", headers=None):
        """Returns the status code and the body, which is decoded if it is JSON."""
        all_headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": content_type,
            **(headers or {}),
        }
        connection = self.open_connection()
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, (dict, list)) else body, all_headers
            )
            response = connection.getresponse()
            text = response.read().decode(errors="surrogateescape")
        finally:
            connection.close()
        return (
            response.status,
            json.loads(text) if response.getheader("Content-Type") == "application/json" else text,
        )
