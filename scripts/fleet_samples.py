"""Samples one host of a fleet: its CPU, disk and network, its node's own metrics, and a ping to another host."""

import collections
import contextlib
import json
import math
import os
import re
import select
import socket
import struct
import time
import urllib.request
from pathlib import Path

SAMPLE_SECONDS = 5
PING_SECONDS = 0.2
# Each bucket of pings is this much wider than the one before.
PING_STEP = 1.25
SAMPLES_MAX = 400
DISK_TEST_BYTES = 256 << 20
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC = re.compile(r'^blindlog_(leader_wait_seconds_total|slot_stage_seconds_\w+)\{.*?(?:reason|stage)="(\w+)".*\} (\S+)$', re.M)
METRIC_NAMES = {"leader_wait_seconds_total": "wait", "slot_stage_seconds_sum": "stage", "slot_stage_seconds_count": "slots"}

# Counts that only rise, unless what counts them restarts. Times are in milliseconds, and sizes in KiB.
Counts = dict[str, int]
Address = tuple[str, int]


def sample(data: Path, own: Address, peer: Address, metrics: str | None) -> None:
    """Adds a line to a file every few seconds, for ever. Meanwhile it pings `peer`, and echoes others' pings."""
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(own)
    pings: collections.Counter[str] = collections.Counter()
    ping_at = sample_at = time.monotonic()
    while True:
        if select.select([udp], [], [], max(0, ping_at - time.monotonic()))[0]:
            packet, sender = udp.recvfrom(9)
            if packet[:1] == b"?":
                with contextlib.suppress(OSError):
                    udp.sendto(b"!" + packet[1:], sender)
            elif len(packet) == 9:
                milliseconds = 1000 * (time.monotonic() - struct.unpack("d", packet[1:])[0])
                pings[f"ping {math.ceil(math.log(max(milliseconds, 0.5), PING_STEP))}"] += 1
        elif time.monotonic() >= sample_at:
            sample_at = time.monotonic() + SAMPLE_SECONDS
            with contextlib.suppress(OSError), open(data / "samples", "a") as file:
                print(json.dumps([time.time(), of_machine(data) | of_node(data, metrics) | pings]), file=file)
        else:
            ping_at = time.monotonic() + PING_SECONDS
            pings["pings"] += 1
            with contextlib.suppress(OSError):
                udp.sendto(b"?" + struct.pack("d", time.monotonic()), peer)


def of_machine(data: Path) -> Counts:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    counts = {f"cpu {state}": 10 * int(it) for state, it in zip(CPU_STATES, ticks, strict=True)}
    device = os.stat(data).st_dev
    with contextlib.suppress(OSError):
        disk = [int(it) for it in Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()]
        counts |= {"disk read": disk[2] // 2, "disk written": disk[6] // 2, "disk busy": disk[9]}
    # The busiest interface, since a tunnel's bytes pass through two. What it receives may also be sent over loopback.
    lines = [line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    interfaces = [numbers.split() for name, _, numbers in lines if name.strip() != "lo"]
    return counts | {name: max(int(it[at]) for it in interfaces) >> 10 for name, at in [("received", 0), ("sent", 8)]}


def of_node(data: Path, metrics: str | None) -> Counts:
    counts: collections.Counter[str] = collections.Counter()
    with contextlib.suppress(OSError):
        process = Path(f"/proc/{(data / 'node.pid').read_text()}/stat").read_text().rpartition(")")[2].split()
        counts.update({"node cpu": 10 * (int(process[11]) + int(process[12])), "memory": int(process[21]) * 4})
        if metrics:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(metrics, timeout=1) as page:
                for metric, label, value in METRIC.findall(page.read().decode()):
                    if name := METRIC_NAMES.get(metric):
                        counts[f"{name} {label}"] += round(float(value) * (1 if name == "slots" else 1000))
    return dict(counts)


def thinned(data: Path) -> list[tuple[float, Counts]]:
    """A few hundred intervals: when each ended, and how much each count rose in it. `memory` is its peak."""
    samples = []
    for line in (data / "samples").read_text().splitlines() if (data / "samples").exists() else []:
        with contextlib.suppress(ValueError):  # A full disk or a power cut tears a line.
            samples.append(json.loads(line))
    intervals: list[tuple[float, Counts]] = [(at, {}) for at, _ in samples[:1]]
    step, last = math.ceil(len(samples) / SAMPLES_MAX) or 1, dict(samples[0][1] if samples else {})
    for first in range(1, len(samples), step):
        rises: collections.Counter[str] = collections.Counter()
        for _, counts in (group := samples[first : first + step]):
            rises.update({key: max(0, it - last.get(key, 0)) for key, it in counts.items()})
            last |= counts
        rises["memory"] = max(counts.get("memory", 0) for _, counts in group)
        intervals.append((round(group[-1][0], 1), dict(+rises)))
    return intervals


def disk_speed(folder: Path) -> float:
    """Bytes a second of one sequential write and its sync."""
    path, block, began = folder / "disk-test", os.urandom(1 << 20), time.monotonic()
    with open(path, "wb", buffering=0) as file:
        for _ in range(DISK_TEST_BYTES // len(block)):
            file.write(block)
        os.fsync(file.fileno())
    speed = DISK_TEST_BYTES / (time.monotonic() - began)
    path.unlink()
    return speed
