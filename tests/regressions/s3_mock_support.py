"""An S3 bucket in memory, on loopback, with an adjustable clock and a hook inside each copy."""

import contextlib
import email.utils
import http.server
import re
import threading
import time
import urllib.parse

BUCKET_NAME = "backups"


class S3Mock(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        # The body and the modification time of each key.
        self.objects = {}
        self.clock_offset_seconds = 0
        # Called once, between the next copy's read of its source and its write of the target.
        self.copy_hook = None
        # The next request with this method, for a key in `packs/`, gets no reply.
        self.stalled_method = None
        # Explicit credentials and endpoint, so that the client contacts no other address.
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
        }


@contextlib.contextmanager
def run_s3_mock():
    with S3Mock() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def parse_key(path):
    return urllib.parse.unquote(path).lstrip("/").removeprefix(BUCKET_NAME).lstrip("/")


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def read_body(self):
        return self.rfile.read(int(self.headers.get("content-length", 0)))

    def send_reply(self, status, body=b"", headers=None):
        if self.command == self.server.stalled_method and "/packs/" in self.path:
            self.server.stalled_method, self.close_connection = None, True
            self.rfile.read()
            return
        self.send_response(status)
        for name, value in {"etag": '"0"', "content-length": len(body), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def send_listing(self, prefix):
        entries = [
            f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>"
            f"{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(modified_at))}"
            "</LastModified></Contents>"
            for key, (body, modified_at) in sorted(self.server.objects.copy().items())
            if key.startswith(prefix)
        ]
        self.send_reply(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

    def do_GET(self):
        path, _, query = self.path.partition("?")
        if prefixes := urllib.parse.parse_qs(query).get("prefix"):
            return self.send_listing(prefixes[0])
        if not (stored := self.server.objects.get(parse_key(path))):
            return self.send_reply(404)
        body, headers = stored[0], {"last-modified": email.utils.formatdate(stored[1], usegmt=True)}
        if not (match := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("range", ""))):
            return self.send_reply(200, body, headers)
        first, last = map(int, match.groups())
        headers["content-range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
        return self.send_reply(206, body[first : last + 1], headers)

    do_HEAD = do_GET

    def do_PUT(self):
        server, body = self.server, self.read_body()
        if source := self.headers.get("x-amz-copy-source"):
            if not (stored := server.objects.get(parse_key(source))):
                return self.send_reply(404)
            body, hook, server.copy_hook = stored[0], server.copy_hook, None
            if hook:
                hook()
        server.objects[parse_key(self.path)] = (body, time.time() + server.clock_offset_seconds)
        return self.send_reply(200)

    def do_POST(self):
        """Deletes the listed keys."""
        keys = re.findall("<Key>(.*?)</Key>", self.read_body().decode())
        for key in keys:
            self.server.objects.pop(key, None)
        entries = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.send_reply(200, f"<DeleteResult>{entries}</DeleteResult>".encode())
