# Requires: chromium
"""The page sends an edit a second time, which overwrites a later edit.

Steps: in Chromium, over a link with a latency of 3 s, edit a post. Close the tab once the device has the edit, before
the response arrives. Edit the post again through the API. Open the page.
Expected: the post keeps the later text, because a queued post is sent once.
With the bug: it returns to the earlier text for all members. --control closes the tab after the response.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

IS_CONTROL = "--control" in sys.argv


def run_tangle(node, *arguments):
    command = [find_binary("tangle"), "--data-dir", str(node.data_directory), *map(str, arguments)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)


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
        return self.call_method("Runtime.evaluate", expression=expression).get("result", {}).get("value")

    def send_text(self, text):
        is_enabled = "Boolean(document.querySelector('.composer textarea:enabled'))"
        wait_until(lambda: self.evaluate_script(is_enabled), "setup: the input is enabled", 20)
        self.evaluate_script("{ const input = document.querySelector('.composer textarea'); input.select(); }")
        self.call_method("Input.insertText", text=text)
        self.click_element(".composer button.primary")

    def open_feed(self, device, feed):
        self.session = {}
        url = json.loads(run_tangle(device, "web", "--no-open", "--json").stdout)["url"]
        target_id = self.call_method("Target.createTarget", url=url)["targetId"]
        self.session = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)
        self.click_element(f'a[href*="{feed}"]')
        time.sleep(1)


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    post = author.publish_post(feed, "original text")

    def get_text():
        return author.call("GET", f"/posts/{post}")["text"]

    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.click_element("article .avatar")
        buttons = "[...document.querySelectorAll('article button')]"
        browser.evaluate_script(buttons + ".find((button) => button.innerText == 'Edit').click()")
        browser.call_method("Network.enable")
        conditions = {"offline": False, "latency": 3000, "downloadThroughput": -1, "uploadThroughput": -1}
        browser.call_method("Network.emulateNetworkConditions", **conditions)
        browser.send_text("first edit")
        wait_until(lambda: get_text() == "first edit", "setup: the device has the first edit", 20)
        time.sleep(8 if IS_CONTROL else 0)
        # Closing first would end the emulated latency, and could deliver the response.
        browser.call_method("Page.navigate", url="about:blank")
        time.sleep(1)
        browser.call_method("Page.close")
        time.sleep(2)
        author.call("PATCH", f"/posts/{post}", {"text": "second edit"})
        browser.open_feed(author, feed)
        time.sleep(3)
    require(get_text() == "second edit", f"opening the page changed the text from 'second edit' to {get_text()!r}")
