"""A gateway whose every JSON response is checked against docs/openapi.yaml."""

import re

import jsonschema
import yaml

from support.gateway import Gateway
from support.programs import SOURCE_DIRECTORY

OPENAPI = yaml.safe_load((SOURCE_DIRECTORY / "docs/openapi.yaml").read_text())


class CheckedGateway(Gateway):
    def send_request(self, method, path, *arguments, **options):
        status, body = super().send_request(method, path, *arguments, **options)
        if status >= 300:
            schema = {"$ref": "#/components/schemas/Error"}
        else:
            (operations,) = (
                value
                for pattern, value in OPENAPI["paths"].items()
                if re.fullmatch(re.sub("{.*?}", "[^/]+", pattern), path.partition("?")[0])
            )
            content = operations[method.lower()]["responses"][str(status)]["content"]
            schema = {"type": "string"} if isinstance(body, str) else content["application/json"]["schema"]
        jsonschema.validate(body, {**schema, "components": OPENAPI["components"]})
        return status, body

    def read_resource(self, path):
        status, body = self.send_request("GET", path)
        assert status == 200, body
        return body

    def post_transfers(self, body, query="", **options):
        status, answer = self.send_request("POST", f"/v1/transfers{query}", body, **options)
        assert status == 200, answer
        return answer
