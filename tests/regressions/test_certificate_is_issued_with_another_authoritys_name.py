"""`pagelayer certificate` writes only a certificate that the clients of its ca.pem accept."""

import contextlib
import ssl
import subprocess

import pytest

from harness.tools import get_binary_path

HOST = "node-3.example.com"


def run_command(*arguments, check=True):
    return subprocess.run([get_binary_path(), *arguments], capture_output=True, check=check)


def verify_certificate(prefix, authority_path):
    """Runs a TLS handshake in memory, up to the client's check of the certificate."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(f"{prefix}.pem", f"{prefix}.key")
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.load_verify_locations(authority_path)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=HOST)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for side in [client, server]:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()


@pytest.mark.parametrize(
    "authority_names",
    [["new", "old"], ["old", "new"]],
)
def test_certificate_is_valid_during_a_change_of_authority(tmp_path, authority_names):
    for name in authority_names:
        run_command("init", "--output-dir", tmp_path / name)
    authority_path, prefix = tmp_path / "new/ca.pem", tmp_path / "host"
    certificates = [(tmp_path / name / "ca.pem").read_text() for name in authority_names]
    authority_path.write_text("".join(certificates))
    arguments = ["--authority-dir", authority_path.parent, "--hosts", HOST, "--output", prefix]
    run_command("certificate", *arguments)
    verify_certificate(prefix, authority_path)

    authority_path.write_text((tmp_path / "old/ca.pem").read_text())
    assert b"belongs to" in run_command("certificate", *arguments, check=False).stderr
