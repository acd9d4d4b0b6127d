# Requires: chromium
"""A double quote in a file name becomes `%22` when the page uploads the file.

Steps: in Chromium, attach a file named `shelf 24" wide.txt` and send it. Read the post's attachment name.
Expected: the original name, or `_` for the quote as from the command line.
With the bug: `shelf 24%22 wide.txt`, for all members and in every download.
--control uses a name without a quote.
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

    def open_feed(self, device, feed):
        url = json.loads(run_tangle(device, "web", "--no-open", "--json").stdout)["url"]
        target_id = self.call_method("Target.createTarget", url=url)["targetId"]
        self.session = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)
        self.click_element(f'a[href*="{feed}"]')
        time.sleep(1)

    def send_file(self, path):
        self.call_method("DOM.setFileInputFiles", files=[str(path)], objectId=self.find_element("input[type=file]"))
        wait_until(lambda: self.find_element(".composer .attachments button"), "setup: the page lists the file")
        self.click_element(".composer button.primary")


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    path = network.directory / ("shelf 24 wide.txt" if IS_CONTROL else 'shelf 24" wide.txt')
    path.write_text("measurements")
    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.send_file(path)
        wait_until(lambda: author.read_post_ids(feed), "the page posts the file")
    name = author.call("GET", f"/posts/{author.read_post_ids(feed)[0]}")["attachments"][0]["name"]
    require(name in (path.name, path.name.replace('"', "_")), f"name is {name!r}, expected {path.name!r}")
