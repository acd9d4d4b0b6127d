"""Reads a daemon's event stream."""

import contextlib
import http.client
import json
import threading
import urllib.error
import urllib.parse
import urllib.request

from harness import Device, require


def start_event_reader(device, cursor="0"):
    """Returns a list to which a thread appends (event name, post, event ID) for each event of a stream."""
    events = []
    headers = {"Authorization": f"Bearer {device.api['token']}"}
    request = urllib.request.Request(f"{device.api['url']}/v1/events?after={cursor}", headers=headers)
    response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)

    def read_events():
        name = event_id = None
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in response:
                field, _, value = line.decode().strip().partition(": ")
                if field == "event":
                    name = value
                elif field == "id":
                    event_id = value
                elif field == "data":
                    events.append((name, json.loads(value), event_id))

    threading.Thread(target=read_events, daemon=True).start()
    return events


def read_events(device: Device, query: str, idle_timeout: float = 2) -> list[dict]:
    """Returns the events of /v1/events?query that arrive before idle_timeout seconds pass without data."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=idle_timeout)
    connection.request("GET", f"/v1/events?{query}", headers={"Authorization": f"Bearer {device.api['token']}"})
    response, events, fields = connection.getresponse(), [], {}
    require(response.status == 200, f"/v1/events?{query} returned {response.status}")
    with contextlib.suppress(TimeoutError):
        for line in response:
            name, _, value = line.decode().partition(":")
            if line != b"\n":
                fields[name] = value.strip()
                continue
            if "event" in fields:
                events.append({**fields, "data": json.loads(fields["data"])})
            fields = {}
    connection.close()
    return events
