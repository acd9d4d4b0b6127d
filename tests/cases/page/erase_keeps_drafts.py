# Requires: chromium browser-app
"""Erasing a browser's device leaves its drafts in the browser, with the text of a post that was being edited.

Steps: publish a post in a members-only feed, and click Edit. Erase the device, as "Erase and start over" does.
Expected: the page's storage has no text of a post.
With the bug: it has the text. --control does not click Edit.
"""

import functools
import http.server
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from browser import APP_DIRECTORY
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


class Browser:
    """Controls headless Chromium through the DevTools pipe. It resolves no host name."""

    def __init__(self, profile_directory):
        executable = shutil.which("chromium")
        require(executable, "setup: chromium is not installed")
        request_reader, self.request_writer = os.pipe()
        self.response_reader, response_writer = os.pipe()
        options = ["--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe", "--no-first-run"]
        options += ["--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        redirection = f'exec "$@" 3<&{request_reader} 4>&{response_writer}'
        command = ["bash", "-c", redirection, "-", executable, *options, f"--user-data-dir={profile_directory}"]
        self.process = subprocess.Popen(
            command, pass_fds=(request_reader, response_writer), stderr=subprocess.DEVNULL, start_new_session=True
        )
        os.close(request_reader)
        os.close(response_writer)
        self.buffer, self.request_count, self.session = b"", 0, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def call_method(self, method, **parameters):
        self.request_count += 1
        request = {"id": self.request_count, "method": method, "params": parameters, **self.session}
        os.write(self.request_writer, json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                chunk = os.read(self.response_reader, 1 << 16)
                require(chunk, "setup: chromium exited")
                self.buffer += chunk
            message, self.buffer = self.buffer.split(b"\0", 1)
            if (response := json.loads(message)).get("id") == self.request_count:
                return response.get("result", {})

    def find_element(self, selector):
        """Returns the remote object ID of the first match of selector, or None."""
        result = self.call_method("Runtime.evaluate", expression=f"document.querySelector({json.dumps(selector)})")
        return result.get("result", {}).get("objectId")

    def click_element(self, selector):
        wait_until(lambda: self.find_element(selector), f"setup: the page has {selector}", 20)
        self.call_method("Runtime.evaluate", expression=f"document.querySelector({json.dumps(selector)}).click()")

    def evaluate_script(self, expression):
        response = self.call_method("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True)
        return response.get("result", {}).get("value")

    def open_app(self):
        class Handler(http.server.SimpleHTTPRequestHandler):
            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=APP_DIRECTORY))
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        target_id = self.call_method("Target.createTarget", url=f"http://127.0.0.1:{server.server_port}/")["targetId"]
        self.session = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)
        wait_until(lambda: self.find_element(".setup"), "setup: the page offers to create an identity", 20)

    def call_api(self, *arguments):
        return self.evaluate_script(f"import('/js/api.js').then((api) => api.callApi(...{json.dumps(arguments)}))")

    def click_button(self, label):
        expression = f"[...document.querySelectorAll('button')].findLast((button) => button.innerText == {label!r})"
        wait_until(lambda: self.evaluate_script(f"Boolean({expression})"), f"setup: the page has the button {label}")
        self.evaluate_script(f"{expression}.click()")


with Network(3) as network, Browser(network.directory / "profile") as browser:
    browser.open_app()
    browser.call_api("POST", "/identity", {"name": "Author"})
    feed = browser.call_api("POST", "/feeds", {"name": "Garden"})["id"]
    browser.call_api("POST", f"/feeds/{feed}/posts", {"text": "private text"})
    browser.click_element(f'a[href*="{feed}"]')
    browser.click_element("article .avatar")
    if not IS_CONTROL:
        browser.click_button("Edit")
    browser.evaluate_script("import('/js/backend.js').then(({ backend }) => backend.eraseDevice())")
    wait_until(lambda: browser.find_element(".setup"), "setup: the device is erased", 20)
    time.sleep(2)
    storage = browser.evaluate_script((Path(__file__).parents[2] / "clients/read-page-storage.js").read_text())
    require("private text" not in storage, "the page's storage has a post's text after the erasure")
