#!/usr/bin/env python3
"""Measures one relay's share of the city on Mosquitto, NATS and tangle in turn, and prints one JSON line for each.

10,000 encrypted connections have 30 subscriptions each, and 25 messages a second reach 200 subscribers each. The
server has the last core of this process, and one client thread the others. Run it on three cores, so that `tangle-
lab` starts one such thread too. The brokers verify, store and replicate nothing, and send no heartbeats. They need
`mosquitto`, `nats-server` and `openssl` on the PATH.
"""

from __future__ import annotations

import argparse
import json
import os
import random
import resource
import select
import socket
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

CONNECTION_COUNT = 10_000
SUBSCRIPTION_COUNT = 30
TOPIC_COUNT = 1_500
MESSAGES_PER_S = 25
DURATION_S = 20
DRAIN_DURATION_S = 2
START_TIMEOUT_S = 10
# A message has the size of a post with 200 bytes of text. The client counts the markers.
MARKER = b"\xfe\xfd\xfc\xfb"
PAYLOAD = MARKER.ljust(330, b"x")


def encode_mqtt_packet(kind: int, body: bytes) -> bytes:
    length = [len(body)] if len(body) < 128 else [len(body) & 127 | 128, len(body) >> 7]
    return bytes([kind, *length]) + body


def encode_mqtt_string(text: str) -> bytes:
    return len(text).to_bytes(2, "big") + text.encode()


class Mosquitto:
    program = "mosquitto"
    sends_greeting = False
    ping_response = b"\xd0\x00"

    def create_config(self, port: int, certificate: Path, key: Path) -> str:
        return (
            "user root\nlog_type error\nset_tcp_nodelay true\nallow_anonymous true\n"
            f"listener {port} 127.0.0.1\ncertfile {certificate}\nkeyfile {key}\n"
        )

    def encode_subscriptions(self, index: int, topics: list[int]) -> bytes:
        connect = encode_mqtt_string("MQTT") + b"\x04\x02\x00\x00" + encode_mqtt_string(f"c{index}")
        filters = b"".join(encode_mqtt_string(f"f{topic}") + b"\x00" for topic in topics)
        return encode_mqtt_packet(0x10, connect) + encode_mqtt_packet(0x82, b"\x00\x01" + filters) + b"\xc0\x00"

    def encode_message(self, topic: int) -> bytes:
        return encode_mqtt_packet(0x30, encode_mqtt_string(f"f{topic}") + PAYLOAD)


class Nats:
    program = "nats-server"
    sends_greeting = True
    ping_response = b"PONG\r\n"

    def create_config(self, port: int, certificate: Path, key: Path) -> str:
        return f'listen: 127.0.0.1:{port}\nping_max: 100\ntls {{cert_file: "{certificate}", key_file: "{key}"}}\n'

    def encode_subscriptions(self, index: int, topics: list[int]) -> bytes:
        subscriptions = "".join(f"SUB f{topic} {topic}\r\n" for topic in topics)
        return f'CONNECT {{"verbose":false,"name":"c{index}"}}\r\n{subscriptions}PING\r\n'.encode()

    def encode_message(self, topic: int) -> bytes:
        return f"PUB f{topic} {len(PAYLOAD)}\r\n".encode() + PAYLOAD + b"\r\n"


Broker = Mosquitto | Nats


def open_connection(broker: Broker, context: ssl.SSLContext, port: int, request: bytes) -> ssl.SSLSocket:
    """Sends `request`, which ends with a ping, and waits for the answer."""
    stream = socket.create_connection(("127.0.0.1", port))
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if broker.sends_greeting:
        stream.recv(4096)
    connection = context.wrap_socket(stream)
    connection.sendall(request)
    response = b""
    while broker.ping_response not in response:
        chunk = connection.recv(4096)
        if not chunk:
            raise ConnectionError(f"{broker.program} closed the connection after {response!r}")
        response += chunk
    return connection


def wait_until_listening(port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            socket.create_connection(("127.0.0.1", port)).close()
            return
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def read_peak_rss_mb(pid: int) -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) * 1024 / 1e6


def run_load(broker: Broker, port: int, pid: int, seed: int) -> dict[str, float]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    generator, poller = random.Random(seed), select.epoll()
    connections: dict[int, ssl.SSLSocket] = {}
    subscriber_counts = [0] * TOPIC_COUNT
    for index in range(CONNECTION_COUNT):
        topics = generator.sample(range(TOPIC_COUNT), SUBSCRIPTION_COUNT)
        for topic in topics:
            subscriber_counts[topic] += 1
        connection = open_connection(broker, context, port, broker.encode_subscriptions(index, topics))
        connection.setblocking(False)
        connections[connection.fileno()] = connection
        poller.register(connection, select.EPOLLIN)
    publisher = open_connection(broker, context, port, broker.encode_subscriptions(CONNECTION_COUNT, [TOPIC_COUNT]))
    # The work of the last connections must not count.
    time.sleep(4)

    start_cpu_s, start_time = read_cpu_seconds(pid), time.monotonic()
    sent_count = expected_count = delivery_count = 0
    while (elapsed_s := time.monotonic() - start_time) < DURATION_S + DRAIN_DURATION_S:
        if sent_count < min(elapsed_s, DURATION_S) * MESSAGES_PER_S:
            topic = generator.randrange(TOPIC_COUNT)
            publisher.sendall(broker.encode_message(topic))
            sent_count, expected_count = sent_count + 1, expected_count + subscriber_counts[topic]
        for descriptor, _ in poller.poll(0.005):
            try:
                delivery_count += connections[descriptor].recv(65536).count(MARKER)
            except ssl.SSLWantReadError:
                continue
    if delivery_count != expected_count:
        raise RuntimeError(f"{broker.program} delivered {delivery_count} of {expected_count} messages")
    cpu_s = read_cpu_seconds(pid) - start_cpu_s
    return {"deliveries_per_cpu_s": delivery_count / cpu_s, "peak_rss_mb": read_peak_rss_mb(pid)}


def measure_broker(broker: Broker, seed: int) -> dict[str, float]:
    cores = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory:
        key, certificate, config = (Path(directory) / name for name in ("key.pem", "certificate.pem", "config"))
        openssl = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        subprocess.run(
            [*openssl, "-subj", "/CN=localhost", "-keyout", key, "-out", certificate], check=True, capture_output=True
        )
        config.write_text(broker.create_config(port, certificate, key))
        server = subprocess.Popen(
            ["taskset", "-c", str(cores[-1]), broker.program, "-c", config], stderr=subprocess.DEVNULL
        )
        try:
            os.sched_setaffinity(0, cores[:-1])
            wait_until_listening(port)
            return run_load(broker, port, server.pid, seed)
        finally:
            os.sched_setaffinity(0, cores)
            server.kill()
            server.wait()


def measure_tangle(lab_program: Path, seed: int) -> dict[str, float]:
    arguments = ["--json", "--background-share=0.9", f"--duration-s={DURATION_S}", f"--seed={seed}"]
    result = subprocess.run([lab_program, "bench", "share", *arguments], check=True, stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    return {name: report[name] for name in ("deliveries_per_cpu_s", "peak_rss_mb", "writes_per_s")}


def print_result(program: str, result: dict[str, float]) -> None:
    print(json.dumps({"program": program, **{name: round(value) for name, value in result.items()}}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "lab_programs", nargs="*", type=Path, metavar="TANGLE_LAB", help="one for each build to measure"
    )
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) != 3:
        parser.error("this process must have exactly three cores; start it with `taskset -c 0-2`")
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    brokers: list[Broker] = [Nats(), Mosquitto()]
    for broker in brokers:
        print_result(broker.program, measure_broker(broker, arguments.seed))
    for lab_program in arguments.lab_programs:
        print_result(str(lab_program), measure_tangle(lab_program, arguments.seed))


if __name__ == "__main__":
    main()
