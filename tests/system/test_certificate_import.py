"""The operator's own certificate, on real processes."""

import ssl
import textwrap
from contextlib import closing

import pytest

from access_harness import copy_profile, issue_certificate
from api_harness import open_connection, send_request
from lab_harness import run_program


class Authority:
    """A root, an intermediate, and a server's certificate for the lab's address."""

    def __init__(self, directory):
        self.directory = directory
        self.root = issue_certificate(directory, "root")
        self.issuer = issue_certificate(directory, "issuer", self.root)
        self.server = self.issue_server("array", key_type="rsa:2048")
        self.chain = self.write_chain(self.server, self.issuer)

    def issue_server(self, name, names="IP:127.0.0.1", **options):
        return issue_certificate(self.directory, name, self.issuer, names, **options)

    def write_file(self, contents):
        path = self.directory / f"file-{len(list(self.directory.iterdir()))}"
        path.touch(0o600)
        path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return path

    def write_chain(self, *identities):
        return self.write_file("".join(identity.certificate.read_text() for identity in identities))

    def convert_file(self, *arguments):
        path = self.write_file("")
        run_program("openssl", *arguments, "-out", path)
        return path


@pytest.fixture
def authority(tmp_path):
    return Authority(tmp_path)


def trust_only(client, identity):
    (client.directory / "certificate.pem").write_text(identity.certificate.read_text())
    return client


def get_presented_name(client, slot):
    with closing(open_connection(client, slot)) as connection:
        connection.connect()
        return connection.sock.getpeercert()["subject"][0][0][1]


def test_both_controllers_present_the_import_and_earlier_profiles_keep_working(lab, authority):
    lab.create(format_level=4)
    earlier_client = copy_profile(lab, "earlier")
    browser = trust_only(copy_profile(lab, "browser"), authority.root)
    lab.run_command("certificate", "import", authority.chain, authority.server.key)
    lab.inject_fault("replace", "b")
    lab.wait_until_balanced()

    assert [get_presented_name(browser, slot) for slot in "ab"] == ["array", "array"]
    for client in (lab, earlier_client, browser):
        assert client.get_status()["state"] == "redundant"
    assert lab.run_json("audit")["entries"][-1]["request"].endswith("subject=CN=array")
    key_line = authority.server.key.read_bytes().splitlines()[3]
    for path in [*lab.directory.glob("*.log"), *lab.get_drive_directory().glob("**/*.mdb")]:
        assert key_line not in path.read_bytes(), path

    lab.run_command("certificate", "remove")
    assert send_request(earlier_client, "b", "GET", "/v1/certificate")[1]["imported"] is None
    with pytest.raises(ssl.SSLCertVerificationError):
        get_presented_name(browser, "a")


def test_profile_with_an_authority_refuses_its_certificate_for_another_server(lab, authority):
    lab.create(format_level=4)
    other = authority.issue_server("other", "DNS:other.example.com", days=5)
    lab.run_command(
        "certificate", "import", authority.write_chain(other, authority.issuer), other.key
    )
    client = trust_only(copy_profile(lab, "client"), authority.root)
    client.expect_failure("certificate is not the profile's", "volume", "list")
    warnings = trust_only(client, other).get_status()["warnings"]
    assert "certificate_expiring" in [warning["code"] for warning in warnings]


def test_import_accepts_files_as_tools_and_editors_save_them(lab, authority):
    lab.create(format_level=4)
    chain, key = authority.chain.read_text(), authority.server.key.read_text()
    write_file, convert_file = authority.write_file, authority.convert_file
    combined_path = write_file("Bag Attributes\n  friendlyName: x\n" + key + chain)
    pairs = [
        (combined_path, combined_path),
        [write_file("\ufeff" + text.replace("\n", "\r\n")) for text in (chain, key)],
        [write_file(text.encode("utf-16")) for text in (chain, key)],
        [write_file(textwrap.indent(text, "  ").rstrip()) for text in (chain, key)],
        (write_file(chain.replace("-----\n-----", "-" * 10)), authority.server.key),
        (
            convert_file("crl2pkcs7", "-nocrl", "-certfile", authority.chain),
            convert_file("rsa", "-traditional", "-in", authority.server.key),
        ),
    ]
    for pair in pairs:
        assert lab.run_json("certificate", "import", *pair)["imported"]["chain"] == chain
    der_pair = (
        convert_file("x509", "-outform", "der", "-in", authority.chain),
        convert_file("pkey", "-outform", "der", "-in", authority.server.key),
    )
    assert lab.run_json("certificate", "import", *der_pair)["imported"]["subject"] == "CN=array"


def test_import_names_the_defect_of_a_file_and_changes_nothing(lab, authority):
    lab.create(format_level=4)
    server, chain, convert_file = authority.server, authority.chain, authority.convert_file
    expired = authority.issue_server("expired", days=-1)
    weak = authority.issue_server("weak", key_type="rsa:1024")
    encryption = ("-aes128", "-passout", "pass:1234", "-in", server.key)
    bundle_flags = ("-export", "-passout", "pass:", "-in", chain, "-inkey", server.key)
    public_key_path = authority.write_file(server.key.read_text())
    public_key_path.chmod(0o644)
    cases = [
        ("does not match the certificate 'CN=array'", chain, weak.key),
        ("'CN=array' must come first", authority.write_chain(authority.issuer, server), server.key),
        ("'CN=root' has not issued", authority.write_chain(server, authority.root), server.key),
        ("'CN=expired' expired at", expired.certificate, expired.key),
        ("only 1024 bits", weak.certificate, weak.key),
        ("no certificate, but a PEM block of type 'PRIVATE KEY'", server.key, chain),
        ("number 2 is damaged", authority.write_file(chain.read_text()[:-80]), server.key),
        ("is encrypted", chain, convert_file("pkey", *encryption)),
        ("is encrypted", chain, convert_file("rsa", "-traditional", *encryption)),
        ("PKCS #12", convert_file("pkcs12", *bundle_flags), server.key),
        ("no private key", chain, authority.write_file("")),
        ("chmod 600", chain, public_key_path),
    ]
    for message, *pair in cases:
        lab.expect_failure(message, "certificate", "import", *pair)
    assert lab.run_json("audit")["entries"] == []
