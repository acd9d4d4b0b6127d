# Requires: chromium
"""The page sends a photo with its GPS position if the file name has no extension that the browser maps to image/*.

Steps: in Chromium, attach a JPEG with Exif GPS tags under the name IMG_0001, leave the option for originals off,
and send it. Download the attachment.
Expected: the page removes the metadata, or refuses the file as it does for HEIC.
With the bug: the attachment has the GPS tags. Names such as photo.jpg_large, photo.mpo, DSC0001.HIF and raw.CR2 do
the same.
--control names the same bytes IMG_0001.jpg.
"""

import struct
import sys

from command_line import run_tangle
from devtools import Browser
from harness import Network, require, wait_until

LATITUDE = struct.pack(">6I", 12, 1, 34, 1, 5678, 100)
IS_CONTROL = "--control" in sys.argv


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
