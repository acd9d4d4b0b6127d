"""Runs a script in Chromium against the browser device. A tab is an iframe, whose removal ends its worker."""

from __future__ import annotations

import http.server
import json
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

APP_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve() / "browser-app"
PAGE_PRELUDE = """
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const log = (text) => fetch("/log", { method: "POST", body: JSON.stringify({ text }) });
async function openTab() {
  const frame = document.body.appendChild(document.createElement("iframe"));
  await new Promise((resolve) => Object.assign(frame, { onload: resolve, src: "/empty" }));
  const device = await frame.contentWindow.eval('import("/device/index.js").then((module) => module.openDevice())');
  const request = async (method, path, body) => {
    const response = await device.fetch("/v1" + path, { method, body: body && JSON.stringify(body) });
    return { status: response.status, body: await response.json() };
  };
  const call = (method, path, body, timeoutMs = 60000) =>
    Promise.race([request(method, path, body), sleep(timeoutMs).then(() => ({ error: "timeout" }))]).catch(
      (error) => ({ error: error.message }),
    );
  return { call, device, window: frame.contentWindow, close: () => (frame.remove(), sleep(1000)) };
}
"""

# Maps the path and the content of a file of the app to the content that is served. None is answered with a 503.
FileFilter = Callable[[str, bytes], bytes | None]


def start_server(script: str, filter_file: FileFilter, messages: queue.Queue[Any]) -> http.server.HTTPServer:
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_content(self, content: bytes, content_type: str, status: int = 200) -> None:
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(content)))
            self.send_header("Cache-Control", "no-store")
            self.end_headers()
            self.wfile.write(content)

        def do_GET(self) -> None:
            if self.path == "/":
                page = f'<body><script type="module">{script}</script>'
                return self.send_content(page.encode(), "text/html; charset=utf-8")
            if not self.path.startswith("/device/") or ".." in self.path:
                return self.send_content(b"", "text/html")
            content = filter_file(self.path, (APP_DIRECTORY / self.path[1:]).read_bytes())
            if content is None:
                return self.send_content(b"unavailable", "text/plain", 503)
            return self.send_content(content, "application/wasm" if self.path.endswith(".wasm") else "text/javascript")

        def do_POST(self) -> None:
            messages.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_content(b"", "text/plain")

        def log_message(self, *_: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    # A worker that ends during a download resets its connection.
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def run_browser_test(test: str, filter_file: FileFilter = lambda _, content: content) -> Any:
    """Returns the result of the function runTest of the JavaScript `test`. Exits with 2 if that throws."""
    script = f"""const IS_CONTROL = {json.dumps("--control" in sys.argv)}; {PAGE_PRELUDE} {test}
    runTest().then((result) => ({{ result }}), (error) => ({{ error: error.stack }}))
      .then((message) => fetch("/log", {{ method: "POST", body: JSON.stringify(message) }}));"""
    messages: queue.Queue[Any] = queue.Queue()
    server = start_server(script, filter_file, messages)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile_directory:
        options = ["--headless", "--no-first-run", "--disable-gpu", "--no-proxy-server", "--disable-component-update"]
        options += ["--disable-background-networking", f"--user-data-dir={profile_directory}"]
        options += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--disable-features=MediaRouter"]
        options += ["--no-sandbox"] if os.geteuid() == 0 else []
        command = ["chromium", *options, f"http://127.0.0.1:{server.server_port}/"]
        browser = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True
        )
        try:
            while "text" in (message := messages.get(timeout=240)):
                print(message["text"], flush=True)
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
            browser.wait()
    if "error" in message:
        print(message["error"], file=sys.stderr)
        sys.exit(2)
    return message["result"]
