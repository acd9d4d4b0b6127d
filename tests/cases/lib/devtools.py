"""Operates the page in Chromium, on a daemon or as the browser app."""

import functools
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from browser import APP_DIRECTORY
from command_line import run_tangle
from harness import require, wait_until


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

    def open_tab(self, url):
        self.session = {}
        target_id = self.call_method("Target.createTarget", url=url)["targetId"]
        self.session = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)

    def open_app(self):
        self.open_tab(f"{start_app_server()}/")
        wait_until(lambda: self.find_element(".setup"), "setup: the page offers to create an identity", 20)

    def open_feed(self, device, feed):
        self.open_tab(json.loads(run_tangle(device, "web", "--no-open", "--json").stdout)["url"])
        self.click_element(f'a[href*="{feed}"]')
        time.sleep(1)

    def read_page_storage(self):
        return self.evaluate_script((Path(__file__).parents[2] / "clients/read-page-storage.js").read_text())

    def get_page_text(self):
        return self.evaluate_script("document.body?.innerText") or ""

    def call_api(self, *arguments):
        return self.evaluate_script(f"import('/js/api.js').then((api) => api.callApi(...{json.dumps(arguments)}))")

    def click_button(self, label, timeout=20):
        expression = f"[...document.querySelectorAll('button')].findLast((button) => button.innerText == {label!r})"
        wait_until(lambda: self.evaluate_script(f"Boolean({expression})"), f"setup: the page has {label}", timeout)
        self.evaluate_script(f"{expression}.click()")

    def pair_device(self, feed):
        """Confirms the pairing form of the current tab, and selects feed."""
        self.click_button("Link this device")
        is_paired = "!location.hash && !document.querySelector('.setup')"
        wait_until(lambda: self.evaluate_script(is_paired), "setup: the pairing succeeds", 20)
        self.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: self.find_element(".composer textarea"), "setup: the page shows the feed", 20)

    def send_text(self, text):
        wait_until(lambda: self.find_element(".composer textarea:enabled"), "setup: the input is enabled", 20)
        self.evaluate_script("document.querySelector('.composer textarea').select()")
        self.call_method("Input.insertText", text=text)
        self.click_element(".composer button.primary")

    def attach_file(self, path):
        self.call_method("DOM.setFileInputFiles", files=[str(path)], objectId=self.find_element("input[type=file]"))
        wait_until(lambda: self.find_element(".composer .attachments button"), "setup: the page lists the file")

    def send_file(self, path):
        self.attach_file(path)
        self.click_element(".composer button.primary")


def start_app_server():
    """Serves the browser app, and returns its origin."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=APP_DIRECTORY))
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def create_pairing_link(origin, inviter):
    return f"{origin}/#" + inviter.call("POST", "/devices/invites", {"level": "standard"})["ticket"]
