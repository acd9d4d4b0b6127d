# Requires: chromium browser-app
"""The 24 words become invalid if the only tab is frozen while the person records them in another app.

Steps: enter a name and an invite. While the words are shown, the tab is frozen and resumed. Confirm the words.
Expected: the identity exists.
With the bug: the confirmation fails with `phrase_expired`. --control does not freeze the tab.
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
    owner = network.create_person("Owner")
    invite = owner.call("POST", f"/feeds/{owner.create_feed('Garden')}/invites", {"role": "writer"})["ticket"]
    browser.open_app()
    for index, text in enumerate(["Newcomer", invite]):
        browser.evaluate_script(f"document.querySelectorAll('.setup :is(input, textarea)')[{index}].value = {text!r}")
    browser.click_button("Join")
    wait_until(lambda: browser.find_element(".phrase"), "setup: the page shows the words", 20)
    if not IS_CONTROL:
        for state in ("frozen", "active"):
            browser.call_method("Page.setWebLifecycleState", state=state)
            time.sleep(2)
    browser.click_button("I have written them down")
    time.sleep(3)
    dialog_text = browser.evaluate_script("document.querySelector('dialog[open] .error')?.innerText")
    require((browser.call_api("GET", "/status") or {}).get("identity"), f"no identity exists: {dialog_text}")
