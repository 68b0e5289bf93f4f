"""The writer that fences a cancelled write needs no second read of `ca_file`."""

import pagelayer


def test_fencing_writer_has_the_same_authority(tmp_path, monkeypatch):
    """Neither writer connects."""
    (tmp_path / "ca.pem").write_text("the authority")
    monkeypatch.chdir(tmp_path)
    writer = pagelayer.Writer("grpc+tls://127.0.0.1:1", "token", ca_file="ca.pem")
    monkeypatch.chdir(tmp_path.parent)
    assert "the authority" in writer._create_writer()._options.values()
