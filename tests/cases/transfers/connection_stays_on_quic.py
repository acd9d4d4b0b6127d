"""A device's TCP join can overtake its handshake confirmation. The connection then stays on QUIC for its lifetime.

Without a valid session ticket (each start of the daemon, each restart of the relay), the relay registers the join
token only when the client's first data record arrives on QUIC. The client sends that record and the TCP join
together. If the join is decoded first, the relay closes the socket, and the client never dials again. The
background heartbeats (105 s and 300 s) assume a TCP mapping, so a NAT then drops every live post.

Steps:
1. Start three relays, each behind a forwarder that acts as a NAT: it drops the relay's datagrams to a flow that has
been idle for 30 s. It delays the devices' datagrams by 20 ms, so that the join wins the race in every run.
2. Restart the reader's daemon, so that it connects with early data and without a ticket.
3. Set `is_background`, and wait 34 s.
4. The writer, in the foreground, publishes a post.

Expected: the reader's connection has moved to TCP, and the post arrives within 10 s.
With the bug: the relay has closed the TCP socket, the post does not arrive, and the reader reports `is_current`.

`--control` delays the join record by 100 ms, so that it follows the confirmation.
"""

import re
import select
import socket
import sys
import threading
import time

from harness import Network, allocate_port, wait_until

IS_CONTROL = "--control" in sys.argv
UDP_IDLE_TIMEOUT_S = 30
JOIN_RECORD_HEADER = b"\xa0\x20"
PREAMBLE_BYTES = 8


class Forwarder:
    def __init__(self, port: int, relay_port: int) -> None:
        self.relay_address = ("127.0.0.1", relay_port)
        self.listener = socket.create_server(("127.0.0.1", port))
        self.udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.udp_socket.bind(("127.0.0.1", port))
        self.join_count = self.refused_join_count = self.dropped_datagram_count = 0
        for target in (self.accept_streams, self.forward_datagrams):
            threading.Thread(target=target, daemon=True).start()

    def accept_streams(self) -> None:
        while True:
            threading.Thread(target=self.forward_stream, args=(self.listener.accept()[0],), daemon=True).start()

    def forward_stream(self, client: socket.socket) -> None:
        is_join, is_first_read, relay_byte_count = False, True, 0
        try:
            with client, socket.create_connection(self.relay_address) as relay:
                while True:
                    for source in select.select([client, relay], [], [])[0]:
                        data = source.recv(65536)
                        if not data:
                            self.refused_join_count += is_join and source is relay and relay_byte_count == 0
                            return
                        if source is client and is_first_read:
                            is_first_read, is_join = False, data[PREAMBLE_BYTES:].startswith(JOIN_RECORD_HEADER)
                            self.join_count += is_join
                            # A repeated first flight must lose the race, so that the connection starts on QUIC.
                            time.sleep(0.001 if is_join and not IS_CONTROL else 0.1)
                        relay_byte_count += len(data) * (source is relay)
                        (relay if source is client else client).sendall(data)
        except OSError:
            pass

    def forward_datagrams(self) -> None:
        sockets_by_client, clients_by_socket, last_use_times, delayed_datagrams = {}, {}, {}, []
        while True:
            for source in select.select([self.udp_socket, *clients_by_socket], [], [], 0.001)[0]:
                try:
                    data, client = source.recvfrom(65536)
                except OSError:
                    continue
                now = time.monotonic()
                if source is self.udp_socket:
                    if client not in sockets_by_client:
                        sockets_by_client[client] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
                        sockets_by_client[client].connect(self.relay_address)
                        clients_by_socket[sockets_by_client[client]] = client
                    last_use_times[client] = now
                    delayed_datagrams.append((now + 0.02, sockets_by_client[client], data))
                elif now - last_use_times[clients_by_socket[source]] > UDP_IDLE_TIMEOUT_S:
                    self.dropped_datagram_count += 1
                else:
                    last_use_times[clients_by_socket[source]] = now
                    self.udp_socket.sendto(data, clients_by_socket[source])
            while delayed_datagrams and delayed_datagrams[0][0] <= time.monotonic():
                _, destination, data = delayed_datagrams.pop(0)
                try:
                    destination.send(data)
                except OSError:
                    pass


def move_relay_behind_forwarder(network: Network, index: int) -> Forwarder:
    config_path = network.directory / "config" / f"relay-{index}.toml"
    config = config_path.read_text()
    port = int(re.findall(r'^address = "127\.0\.0\.1:(\d+)"', config, re.MULTILINE)[index])
    relay_port = allocate_port()
    network.relays[index].kill()
    config_path.write_text(f'listen_address = "127.0.0.1:{relay_port}"\n{config}')
    network.relays[index].start()
    return Forwarder(port, relay_port)


with Network(3) as network:
    forwarders = [move_relay_behind_forwarder(network, index) for index in range(3)]
    writer, reader = network.create_person("writer"), network.create_person("reader")
    feed = writer.create_feed("news", is_public=True)
    reader.follow_feed(feed)
    first_post = writer.publish_post(feed, "first", wait_saved=True)
    wait_until(lambda: reader.get_feed(feed)["post_count"] and first_post in reader.read_post_ids(feed), "first post")

    wait_until(lambda: reader.get_status()["unsaved_count"] == 0, "the reader's posts are saved", 30)
    reader.kill()
    for forwarder in forwarders:
        forwarder.join_count = forwarder.refused_join_count = 0
    reader.start()
    wait_until(lambda: reader.get_status()["is_current"], "the reader is current")
    time.sleep(2)
    join_count = sum(forwarder.join_count for forwarder in forwarders)
    print(f"joins: {join_count}, closed by the relay: {sum(forwarder.refused_join_count for forwarder in forwarders)}")
    reader.call("PUT", "/network", {"is_online": True, "is_background": True})
    time.sleep(UDP_IDLE_TIMEOUT_S + 4)

    post, start_time = writer.publish_post(feed, "second"), time.monotonic()
    while post not in reader.read_post_ids(feed) and time.monotonic() - start_time < 10:
        time.sleep(0.05)
    has_arrived = post in reader.read_post_ids(feed)
    print(
        f"post arrived: {has_arrived} after {time.monotonic() - start_time:.2f} s; "
        f"is_current: {reader.get_status()['is_current']}; "
        f"dropped datagrams: {sum(forwarder.dropped_datagram_count for forwarder in forwarders)}"
    )
    sys.exit(0 if has_arrived else 1)
