"""Answer each "ping" in a feed with "pong", exactly once, also across restarts.

export TANGLE_TOKEN=$(tangle app add ping-bot --feed Garden)
python3 bot.py DATA_DIR/api.json Garden cursor.txt
"""

import json
import os
import sys
import time
from collections.abc import Iterable, Iterator
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import ProxyHandler, Request, build_opener

# The daemon sends a keep-alive comment every 15 s.
READ_TIMEOUT_S = 60
RETRY_DELAY_S = 1


def call_api(api_file: Path, path: str, body: object = None, idempotency_key: str | None = None) -> HTTPResponse:
    """Send a GET, or a POST of `body`. The URL is read each time, since a restart can change the port."""
    url = json.loads(api_file.read_text())["url"] + path
    headers = {"Authorization": f"Bearer {os.environ['TANGLE_TOKEN']}", "Content-Type": "application/json"}
    if idempotency_key:
        headers["Idempotency-Key"] = idempotency_key
    request = Request(url, None if body is None else json.dumps(body).encode(), headers)
    response: HTTPResponse = build_opener(ProxyHandler({})).open(request, timeout=READ_TIMEOUT_S)
    return response


def parse_events(lines: Iterable[bytes]) -> Iterator[dict[str, str]]:
    """Yield the fields of each complete server-sent event."""
    fields: dict[str, str] = {}
    for line in lines:
        if line == b"\n":
            yield fields
            fields = {}
        elif line.endswith(b"\n"):
            name, _, value = line.decode().partition(":")
            fields[name] = value.strip()


def save_cursor(cursor_file: Path, cursor: str, pending_ids: Iterable[str] = ()) -> None:
    """Replace the file atomically, so that a crash leaves the old state or the new one."""
    temporary_file = cursor_file.with_name(cursor_file.name + ".tmp")
    temporary_file.write_text(" ".join([cursor, *pending_ids]))
    temporary_file.replace(cursor_file)


def handle_post(api_file: Path, feed: str, post: dict[str, str], pending_ids: set[str]) -> None:
    """Answer a ping. A post whose text is yet to arrive stays in `pending_ids`."""
    if post["state"] in ("missing", "awaiting_key"):
        pending_ids.add(post["id"])
        return
    if post["text"].strip() == "ping":
        # After a crash before save_cursor the event comes again, and the key prevents a second reply.
        call_api(api_file, f"/v1/feeds/{feed}/posts", {"text": "pong", "reply_to": post["id"]}, post["id"]).close()
    pending_ids.discard(post["id"])


def wait_for_history(api_file: Path, feed: str) -> None:
    """Wait until the feed's earlier posts have been downloaded, since they arrive as events too."""
    while True:
        with call_api(api_file, "/v1/status") as status, call_api(api_file, f"/v1/feeds/{feed}") as summary:
            if not json.load(status)["has_network"] or json.load(summary)["is_current"]:
                return
        print("waiting until the feed is current", file=sys.stderr)
        time.sleep(RETRY_DELAY_S)


def follow_feed(api_file: Path, feed: str, cursor_file: Path) -> None:
    """Handle events until the connection ends. The first run starts with the next post."""
    if not cursor_file.exists():
        wait_for_history(api_file, feed)
        with call_api(api_file, f"/v1/feeds/{feed}/posts?limit=1") as response:
            save_cursor(cursor_file, json.load(response)["event_cursor"])
    cursor, *stored_ids = cursor_file.read_text().split()
    pending_ids = set(stored_ids)
    with call_api(api_file, f"/v1/events?feed={feed}&after={cursor}") as stream:
        print("following", flush=True)
        for event in parse_events(stream):
            if "event" not in event:
                continue
            post = json.loads(event["data"])
            if event["event"] == "post" or post["id"] in pending_ids:
                handle_post(api_file, feed, post, pending_ids)
            elif event["event"] == "key":
                for post_id in sorted(pending_ids):
                    with call_api(api_file, f"/v1/posts/{post_id}") as response:
                        handle_post(api_file, feed, json.load(response), pending_ids)
            save_cursor(cursor_file, event["id"], pending_ids)


def main() -> None:
    """Follow the feed, and reconnect after any failure but a refusal."""
    try:
        api_file, feed, cursor_file = sys.argv[1:]
    except ValueError:
        sys.exit(__doc__)
    while True:
        try:
            follow_feed(Path(api_file), quote(feed, safe=""), Path(cursor_file))
        except (OSError, HTTPException) as error:
            if isinstance(error, HTTPError) and error.code < 500 and error.code != 429:
                sys.exit(json.load(error)["detail"])
            print(f"reconnecting: {error}", file=sys.stderr)
        time.sleep(RETRY_DELAY_S)


if __name__ == "__main__":
    main()
