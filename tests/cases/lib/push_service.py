"""A Web Push service on loopback, which records its requests."""

import http.server
import threading
from typing import Any

# The base point of P-256 and its scalar 1.
PUBLIC_KEY = "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU"
PRIVATE_KEY = "A" * 42 + "E"


class PushService(http.server.ThreadingHTTPServer):
    def __init__(self, port: int = 0) -> None:
        super().__init__(("127.0.0.1", port), PushHandler)
        self.origin, self.paths, self.next_statuses = f"http://127.0.0.1:{self.server_port}", [], []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def create_subscription(self, path: str) -> dict[str, Any]:
        return {
            "endpoint": f"{self.origin}{path}",
            "keys": {"p256dh": PUBLIC_KEY, "auth": "A" * 22},
            "vapid_keys": {"public_key": PUBLIC_KEY, "private_key": PRIVATE_KEY},
        }


class PushHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.paths.append(self.path)
        self.send_response(self.server.next_statuses.pop() if self.server.next_statuses else 201)
        self.send_header("Location", f"{self.server.origin}/redirected")
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_GET(self) -> None:
        self.do_POST()

    def log_message(self, *_: object) -> None:
        pass
