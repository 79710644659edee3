"""Further clients of a lab's array, and a certificate authority that uses the openssl program."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from lab_harness import Lab, run_program


def copy_profile(lab, name, token_path=None):
    """Returns another client of the lab's array."""
    client = Lab(lab.directory.with_name(name))
    client.directory.mkdir()
    for file_name in ("profile.toml", "certificate.pem"):
        shutil.copy(lab.directory / file_name, client.directory)
    shutil.copy(token_path or lab.directory / "token", client.directory / "token")
    return client


def create_client(lab, name, *flags):
    token_path = lab.directory.with_name(f"{name}.token")
    lab.run_command("token", "create", name, "--output", token_path, *flags)
    assert token_path.stat().st_mode & 0o077 == 0
    return copy_profile(lab, name, token_path)


@dataclass
class Identity:
    certificate: Path
    key: Path


def issue_certificate(directory, name, issuer=None, names=None, key_type="ed25519", days=30):
    """Returns a server's identity if it has alternative names, and else an authority's."""
    identity = Identity(directory / f"{name}.crt", directory / f"{name}.key")
    request_path, extension_path = directory / f"{name}.csr", directory / f"{name}.ext"
    extension_path.write_text(
        f"subjectAltName={names}\n" if names else "basicConstraints=critical,CA:TRUE\n"
    )
    key_flags = ("-newkey", key_type, "-noenc", "-keyout", identity.key)
    run_program("openssl", "req", *key_flags, "-subj", f"/CN={name}", "-out", request_path)
    signer = ("-CA", issuer.certificate, "-CAkey", issuer.key) if issuer else ("-key", identity.key)
    files = ("-in", request_path, "-extfile", extension_path, "-out", identity.certificate)
    run_program("openssl", "x509", "-req", "-days", str(days), *signer, *files)
    return identity
