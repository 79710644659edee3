"""Checks docs/openapi.yaml against a running controller."""

import re
from dataclasses import dataclass
from functools import reduce
from urllib.parse import urlencode

import jsonschema
import yaml

from api_harness import send_request
from lab_harness import CURRENT_IMAGE, SOURCE_DIRECTORY

DESCRIPTION = yaml.safe_load((SOURCE_DIRECTORY / "docs/openapi.yaml").read_text())


def expand_node(node):
    """Resolves references, and makes each object schema refuse members that it does not list."""
    if isinstance(node, list):
        return [expand_node(item) for item in node]
    if not isinstance(node, dict):
        return node
    result = {key: expand_node(value) for key, value in node.items() if key != "$ref"}
    if "$ref" in node:
        result |= expand_node(reduce(dict.get, node["$ref"].split("/")[1:], DESCRIPTION))
    return {"additionalProperties": False} | result if "properties" in result else result


def require_members(schema):
    """Makes every member required that is not marked x-optional."""
    if not isinstance(schema, dict):
        return schema
    result = {key: require_members(value) for key, value in schema.items()}
    if members := schema.get("properties"):
        result["required"] = [name for name in members if "x-optional" not in members[name]]
    return result


@dataclass
class Operation:
    method: str
    path: str
    definition: dict
    parameters: list

    def get_json_body(self):
        return self.definition.get("requestBody", {}).get("content", {}).get("application/json", {})

    def get_examples(self, location):
        return {
            parameter["name"]: str(parameter["example"]).lower()
            for parameter in self.parameters
            if parameter["in"] == location and "example" in parameter
        }

    def send_example(self, lab, body=None, headers=None):
        """Returns the HTTP status and the reply, which it validates."""
        query = urlencode(self.get_examples("query"))
        path = self.path.format(**self.get_examples("path")) + (f"?{query}" if query else "")
        body = body or self.get_json_body().get("example")
        status, reply = send_request(lab, "a", self.method, path, body, headers)
        responses = self.definition["responses"]
        content = (responses.get(str(status)) or responses["default"]).get("content", {})
        assert ("application/json" in content) != isinstance(reply, bytes), self.path
        if "application/json" in content:
            schema = require_members(content["application/json"]["schema"])
            errors = jsonschema.Draft202012Validator(schema).iter_errors(reply)
            assert not [f"{self.path}: {error.json_path}: {error.message}" for error in errors]
        return status, reply


OPERATIONS = [
    Operation(method.upper(), path, value, item.get("parameters", []) + value.get("parameters", []))
    for path, item in expand_node(DESCRIPTION["paths"]).items()
    for method, value in item.items()
    if method != "parameters"
]


def test_description_lists_exactly_the_routes_of_the_server(lab):
    lab.create()
    _, reply = send_request(lab, "a", "GET", "/v1/routes")
    assert {(route["method"], route["path"]) for route in reply["routes"]} == {
        (operation.method, re.sub(r"{\w+}", "*", operation.path)) for operation in OPERATIONS
    }


def test_each_example_gets_the_described_reply(lab):
    lab.create()
    for operation in sorted(OPERATIONS, key=lambda operation: operation.method == "DELETE"):
        body = operation.get_json_body()
        if "example" in body:
            jsonschema.validate(body["example"], body["schema"])
        status, reply = operation.send_example(lab)
        assert status == operation.definition.get("x-example-status", 200), (operation.path, reply)
        if operation.path == "/v1/upgrade/check":
            assert operation.send_example(lab, CURRENT_IMAGE.read_bytes())[0] == 200


def test_server_knows_each_described_field(lab):
    lab.create()
    for operation in OPERATIONS:
        if names := operation.get_json_body().get("schema", {}).get("properties"):
            # The server names the first unknown field in alphabetical order.
            _, reply = operation.send_example(lab, dict.fromkeys([*names, "zzz"], ""))
            assert reply["error"]["message"] == "unknown field 'zzz'", operation.path


def test_only_routes_described_as_public_work_without_a_token(lab):
    lab.create()
    for operation in OPERATIONS:
        status, _ = operation.send_example(lab, headers={"Authorization": ""})
        assert (status != 401) == (operation.definition.get("security") == []), operation.path
