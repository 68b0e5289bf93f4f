"""The status page in Chromium: `make test-browser`. Screenshots go to target/screenshots."""

import base64
import contextlib
import json
import os
import shutil
import urllib.request

import pyarrow as pa
import pytest

from harness import REPOSITORY_ROOT, wait_until
from harness.membership import reserve_address
from harness.processes import ProcessGroup
from harness.tools import send_get_request

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1200,1150",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


class Browser:
    """A WebDriver session."""

    def __init__(self, driver_url):
        self.url = driver_url
        options = {"binary": shutil.which("chromium"), "args": CHROMIUM_FLAGS}
        capabilities = {"alwaysMatch": {"goog:chromeOptions": options}}
        session = self.send_command("session", {"capabilities": capabilities})
        self.url += f"/session/{session['sessionId']}"

    def send_command(self, path, parameters=None):
        body = None if parameters is None else json.dumps(parameters).encode()
        with urllib.request.urlopen(f"{self.url}/{path}", body) as response:
            return json.load(response)["value"]

    def send_element_command(self, selector, command, parameters=None):
        element = self.send_command("element", {"using": "css selector", "value": selector})
        return self.send_command(f"element/{next(iter(element.values()))}/{command}", parameters)

    def wait_for_text(self, selector, text):
        script = {"script": "return document.querySelector(arguments[0]).innerText"}
        script["args"] = [selector]
        wait_until(lambda: text in self.send_command("execute/sync", script), f"{text!r} is shown")

    def save_screenshot(self, name):
        path = REPOSITORY_ROOT / f"target/screenshots/{name}.png"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(base64.b64decode(self.send_command("screenshot")))


@pytest.fixture
def browser():
    port = reserve_address().split(":")[1]
    with contextlib.closing(ProcessGroup()) as group:
        group.spawn_process("chromedriver", ["chromedriver", f"--port={port}"])
        wait_until(lambda: "started" in group.read_log("chromedriver"), "ChromeDriver listens")
        yield Browser(f"http://127.0.0.1:{port}")


def test_status_page(start_cluster, browser):
    cluster = start_cluster(mounts=2)
    cluster.ingest("events", pa.table({"id": range(2_000_000)}))
    cluster.run_cli("snapshot", "tag", cluster.seal(), "month-end")
    cluster.run_cli("clone", "latest", "branch")
    endpoints = cluster.endpoints
    file_url = f"{endpoints.http_uris[0]}/v1/files/freight/latest/snapshot_id"
    assert send_get_request(file_url, endpoints.token)[0] == 200
    page_url = cluster.get_process("metadata-0")["metrics_uri"].removesuffix("metrics")

    browser.send_command("url", {"url": page_url})
    browser.send_element_command("#token", "value", {"text": "wrong\n"})
    browser.wait_for_text("#error", "unknown token")
    browser.save_screenshot("login")
    browser.send_element_command("#token", "value", {"text": f"{endpoints.token}\n"})
    with cluster.connect_reader() as connection:
        connection.execute("SELECT sum(id) FROM events").fetchall()
        cluster.ingest("events", pa.table({"id": range(500_000)}))
        cluster.seal()
        browser.wait_for_text("#problems", "healthy")
        browser.wait_for_text("#nodes", "gateway-1")
        browser.wait_for_text("#mounts", "%")
        for holder in ["mount-0", "tag month-end", "token writer (HTTP, gateway-0)"]:
            browser.wait_for_text("#pins", holder)
        browser.save_screenshot("healthy")

    browser.send_command("url", {"url": f"{page_url}?database=<b>bold</b>"})
    browser.wait_for_text("#error", "<b>bold</b>")
    browser.send_command("url", {"url": page_url})
    cluster.kill_process("storage-1")
    browser.wait_for_text("#problems", "storage-1 is down")
    browser.save_screenshot("degraded")

    browser.send_element_command("#databases option:not(:checked)", "click", {})
    browser.wait_for_text("#problems", "No gateway is active")
    cluster.kill_process("metadata-0")
    browser.wait_for_text("#error", "Cannot read the status")
    browser.send_command("window/rect", {"width": 420, "height": 900})
    browser.save_screenshot("unreachable")
