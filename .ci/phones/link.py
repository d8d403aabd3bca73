"""A mobile link between two network namespaces. It moves IP packets, so real TCP sees its queue, delay and loss."""

import fcntl
import os
import queue
import random
import struct
import subprocess
import threading
import time
from dataclasses import dataclass, field

PHONE_NAMESPACE = "phone"
SERVER_ADDRESS = "10.9.0.1"
PHONE_ADDRESS = "10.9.0.2"
# It is routed to the link, and nothing answers. Resolvers prefer it, because it is nearest to the phone's address.
DEAD_ADDRESS = "10.9.0.3"

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
TCP_PROTOCOL, TCP_SYN = 6, 0x02


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


@dataclass
class Conditions:
    """The link's settings, and what it has seen under them. All of a phone's connections share the uplink."""

    uplink_kbit_per_second: float = float("inf")
    round_trip_seconds: float = 0.0
    loss_fraction: float = 0.0
    queue_bytes: int = 1 << 20
    # The first connection is dropped, without a reset, once the phone has sent this many bytes.
    drop_after_bytes: float = float("inf")
    seed: int = 1

    # All that the phone's interface has sent, with IP headers, retransmissions and what the queue dropped.
    sent_bytes: int = 0
    # For each connection's port, its first sequence number and the TLS bytes that it has sent, each counted once.
    streams: dict[bytes, tuple[int, int]] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.generators = {is_uplink: random.Random(2 * self.seed + is_uplink) for is_uplink in (False, True)}

    def record_packet(self, packet: bytes) -> None:
        self.sent_bytes += len(packet)
        port, sequence_number = struct.unpack_from("!2s2xI", packet, 20)
        if packet[33] == TCP_SYN:
            self.streams.setdefault(port, (sequence_number, 0))
        elif port in self.streams and (payload_bytes := len(packet) - 20 - 4 * (packet[32] >> 4)):
            start, length = self.streams[port]
            self.streams[port] = (start, max(length, (sequence_number - start) % 2**32 + payload_bytes - 1))

    def count_stream_bytes(self) -> int:
        return sum(length for _, length in self.streams.values())


class Link:
    def __init__(self) -> None:
        self.conditions = Conditions()
        server, phone = open_tunnel("server"), open_tunnel("phone")
        run_ip(f"netns add {PHONE_NAMESPACE}")
        # Each session is to meet the path anew.
        run_ip(f"netns exec {PHONE_NAMESPACE} sysctl --quiet net.ipv4.tcp_no_metrics_save=1")
        subprocess.run(["sysctl", "--quiet", "net.ipv4.tcp_no_metrics_save=1"], check=True)
        run_ip(f"link set phone netns {PHONE_NAMESPACE}")
        for prefix, name, address in [
            ("", "server", SERVER_ADDRESS),
            (f"-n {PHONE_NAMESPACE}", "phone", PHONE_ADDRESS),
        ]:
            run_ip(f"{prefix} address add {address}/24 dev {name}")
            run_ip(f"{prefix} link set {name} up")
        for source, destination in [(phone, server), (server, phone)]:
            packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
            threading.Thread(target=self.queue_packets, args=(source, packets, source == phone), daemon=True).start()
            threading.Thread(target=self.deliver_packets, args=(packets, destination), daemon=True).start()

    def set_conditions(self, conditions: Conditions) -> Conditions:
        self.conditions = conditions
        return conditions

    def queue_packets(self, source: int, packets: queue.SimpleQueue[tuple[float, bytes]], is_uplink: bool) -> None:
        idle_at = 0.0
        while packet := os.read(source, 1 << 16):
            conditions, now = self.conditions, time.monotonic()
            if packet[0] != 0x45 or packet[9] != TCP_PROTOCOL:
                continue
            phone_port = packet[20:22] if is_uplink else packet[22:24]
            idle_at = max(idle_at, now)
            if is_uplink:
                conditions.record_packet(packet)
                bytes_per_second = conditions.uplink_kbit_per_second * 125
                if idle_at - now > conditions.queue_bytes / bytes_per_second:
                    continue
                idle_at += len(packet) / bytes_per_second
            is_dropped = (
                conditions.sent_bytes > conditions.drop_after_bytes and phone_port in list(conditions.streams)[:1]
            )
            if not is_dropped and conditions.generators[is_uplink].random() >= conditions.loss_fraction:
                packets.put((idle_at + conditions.round_trip_seconds / 2, packet))

    def deliver_packets(self, packets: queue.SimpleQueue[tuple[float, bytes]], destination: int) -> None:
        while True:
            arrival_time, packet = packets.get()
            time.sleep(max(0.0, arrival_time - time.monotonic()))
            os.write(destination, packet)
