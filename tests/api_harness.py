"""A client of the management API that shares no code with the product."""

import http.client
import json
import ssl
import tomllib
from contextlib import closing


def load_profile(lab):
    return tomllib.loads((lab.directory / "profile.toml").read_text())


def read_token(lab):
    return (lab.directory / load_profile(lab)["token_file"]).read_text().strip()


def open_connection(lab, slot):
    """Returns a connection that checks the certificate's names."""
    profile = load_profile(lab)
    context = ssl.create_default_context(cafile=lab.directory / profile["certificate_file"])
    address = profile["controller"][slot]["management_address"]
    return http.client.HTTPSConnection(address, context=context, timeout=60)


def send_request(lab, slot, method, path, body=None, headers=None):
    """Returns the HTTP status and the reply. A body is a document if it is JSON, else bytes."""
    headers = {"Authorization": f"Bearer {read_token(lab)}"} | (headers or {})
    with closing(open_connection(lab, slot)) as connection:
        connection.request(
            method, path, json.dumps(body) if isinstance(body, dict) else body, headers
        )
        response = connection.getresponse()
        is_json = response.getheader("Content-Type") == "application/json"
        return response.status, json.load(response) if is_json else response.read()
