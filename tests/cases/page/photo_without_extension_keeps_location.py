# Requires: chromium
"""The page sends a photo with its GPS position if the file name has no extension that the browser maps to image/*.

Steps: in Chromium, attach a JPEG with Exif GPS tags under the name IMG_0001, leave the option for originals off,
and send it. Download the attachment.
Expected: the page removes the metadata, or refuses the file as it does for HEIC.
With the bug: the attachment has the GPS tags. Names such as photo.jpg_large, photo.mpo, DSC0001.HIF and raw.CR2 do
the same.
--control names the same bytes IMG_0001.jpg.
"""

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

LATITUDE = struct.pack(">6I", 12, 1, 34, 1, 5678, 100)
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


def encode_segment(marker, payload):
    return struct.pack(">BBH", 0xFF, marker, len(payload) + 2) + payload


def build_photo():
    """Returns a gray baseline JPEG of 8 by 8 pixels whose Exif GPS directory has LATITUDE."""
    root_directory = struct.pack(">HHHIII", 1, 0x8825, 4, 1, 26, 0)
    gps_directory = struct.pack(">HHHI4sHHIII", 2, 1, 2, 2, b"N", 2, 5, 3, 56, 0)
    exif = b"Exif\0\0MM\0*\0\0\0\x08" + root_directory + gps_directory + LATITUDE
    huffman_table = b"\x01" + bytes(16)
    segments = [
        (0xE1, exif),
        (0xDB, b"\0" + b"\x01" * 64),
        (0xC0, struct.pack(">BHHBBBB", 8, 8, 8, 1, 1, 0x11, 0)),
        (0xC4, b"\x00" + huffman_table),
        (0xC4, b"\x10" + huffman_table),
        (0xDA, bytes([1, 1, 0, 0, 63, 0])),
    ]
    return b"\xff\xd8" + b"".join(encode_segment(*segment) for segment in segments) + b"\x3f\xff\xd9"


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    path = network.directory / ("IMG_0001.jpg" if IS_CONTROL else "IMG_0001")
    path.write_bytes(build_photo())
    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.send_file(path)
        wait_until(
            lambda: author.read_post_ids(feed) or browser.find_element(".composer .error:not(:empty)"),
            "the page posts or refuses the file",
        )
    post_ids = author.read_post_ids(feed)
    require(post_ids or not IS_CONTROL, "setup: the page refused the control photo")
    for post_id in post_ids:
        output_path = network.directory / "download"
        run_tangle(author, "download", post_id, "--output", output_path)
        require(LATITUDE not in output_path.read_bytes(), f"the attachment of {path.name} has the GPS latitude")
