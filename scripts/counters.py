"""What the kernel and the nodes' metrics have counted for a cluster on this machine. Needs `ss`, from iproute2."""

import collections
import contextlib
import os
import re
import subprocess
import tomllib
import urllib.request
from pathlib import Path

from cluster import Blindlog, cpu_seconds

# From a metric's name to its count's.
METRICS = {
    "cleaned_bytes_total": "cleaned",
    "compacted_bytes_total": "compacted",
    "fsync_seconds_count": "syncs",
    "end_slot": "slots",
}


class Counters:
    """What each node has sent, received and written since it was first looked at."""

    def __init__(self, cluster: Blindlog) -> None:
        self.cluster = cluster
        nodes = tomllib.loads(cluster.config.read_text())["node"]
        self.client_addresses = {node["client"] for node in nodes if "client" in node}
        self.monitors = {node["name"]: node["monitor"] for node in nodes}
        # Closed sockets stay here, with their last counts.
        self.sockets: dict[tuple[str, ...], tuple[int, int]] = {}

    def read(self) -> collections.Counter[str]:
        """CPU seconds as `cpu_seconds` names them, and all else as "NODE WHAT"."""
        self.read_sockets()
        counts: collections.Counter[str] = cpu_seconds(self.cluster.pids)
        for (name, local, _), (sent, received) in self.sockets.items():
            counts[f"{name} sent"] += sent
            counts[f"{name} received"] += received
            counts[f"{name} answered"] += sent * (local in self.client_addresses)
        for name, pid in self.cluster.pids.items():
            io = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
            counts[f"{name} to disk"] = int(io["write_bytes"])
            counts[f"{name} to anything"] = int(io["wchar"])
            counts[f"{name} wake-ups"] = wake_ups(pid)
            for metric, _, value in self.metrics(name):
                if metric in METRICS:
                    counts[f"{name} {METRICS[metric]}"] += int(value)
        return counts

    def metrics(self, name: str) -> list[tuple[str, str, float]]:
        """Each series of a node: its name without the prefix, its labels and its value."""
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{self.monitors[name]}/metrics") as page:
            series = re.findall(r"^blindlog_(\w+)(\S*) (\S+)$", page.read().decode(), re.M)
            return [(metric, labels, float(value)) for metric, labels, value in series]
        return []

    def read_sockets(self) -> None:
        first = self.cluster.args.base_port
        ours = " or ".join(f"( {end} >= :{first} and {end} < :{first + 30} )" for end in ["sport", "dport"])
        names = {pid: name for name, pid in self.cluster.pids.items()}
        for line in subprocess.check_output(["ss", "-tinpHO", ours], text=True).splitlines():
            if name := names.get(field(line, "pid")):
                self.sockets[name, *line.split()[3:5]] = field(line, "bytes_acked"), field(line, "bytes_received")


def field(line: str, key: str) -> int:
    found = re.search(rf"\b{key}[:=](\d+)", line)
    return int(found[1]) if found else 0


def wake_ups(pid: int) -> int:
    """How often its present threads have gone to sleep."""
    total = 0
    for status in Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(OSError):
            total += int(status.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return total


def system_calls_per_second(pids: list[int], seconds: float) -> float:
    """Needs `perf`, and the right to trace. Tracing slows each call, so do not time anything meanwhile."""
    event = ["-e", "raw_syscalls:sys_enter", "-p", ",".join(map(str, pids))]
    perf = subprocess.run(["perf", "stat", "-x,", *event, "sleep", str(seconds)], capture_output=True, text=True)
    if perf.returncode:
        raise SystemExit(f"cannot count system calls (--no-system-calls leaves them out): {perf.stderr}")
    return int(perf.stderr.split(",")[0]) / seconds


def thread_micros(pids: dict[str, int]) -> collections.Counter[str]:
    """The CPU time of each thread, as "PROCESS NAME ID", and as "waiting" the time that all waited for a core."""
    micros: collections.Counter[str] = collections.Counter()
    for process, pid in pids.items():
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name = f"{process} {(task / 'comm').read_text().strip()} {task.name}"
                    ran, waited, _ = map(int, (task / "schedstat").read_text().split())
                    micros.update({name: ran // 1000, "waiting": waited // 1000})
    return micros


def machine_micros() -> collections.Counter[str]:
    """The time of all cores, by what they did."""
    user, nice, system, idle, waiting, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + hard + soft, "idle": idle + waiting, "stolen": stolen}
    return collections.Counter({state: count * 1_000_000 // os.sysconf("SC_CLK_TCK") for state, count in ticks.items()})
