"""Samples what the nodes' threads do: with `perf` while they run, and from /proc while they do not."""

import collections
import contextlib
import re
import tempfile
import time
from pathlib import Path

from timeline import perf

PAUSE_SECONDS = 0.01
# By the first pattern that a sample's stack in the kernel matches.
WORK = {"network": re.compile(r"sock_|tcp_|net_rx"), "files": re.compile(r"vfs_(iter_)?(write|fsync|fallocate)|ext4_|shmem_")}

# A thread's node and name.
Thread = tuple[str, str]


def threads_of(pids: dict[str, int]) -> dict[Path, Thread]:
    threads = {}
    for node, pid in pids.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                threads[task] = node, (task / "comm").read_text().strip()
    return threads


def work(threads: dict[Path, Thread], seconds: float) -> dict[Thread, collections.Counter[str]]:
    """Samples of running threads, as "computing", "network" or "files". TLS is computing."""
    by_id, pids = {task.name: thread for task, thread in threads.items()}, {task.parts[2] for task in threads}
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        data, sampling = f"{folder}/perf.data", ["-ecpu-clock", "-F199", "-g", "--kernel-callchains", "--per-thread", "-m32"]
        perf("record", "-BN", "--no-bpf-event", *sampling, f"-p{','.join(pids)}", f"-o{data}", "sleep", seconds)
        stacks = perf("script", "-i", data, "--no-inline", "-Ftid,ip,sym").strip().split("\n\n")
    samples: dict[Thread, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for stack in filter(None, stacks):
        if thread := by_id.get(stack.split()[0]):
            samples[thread][next((kind for kind, pattern in WORK.items() if pattern.search(stack)), "computing")] += 1
    return samples


def state_of(task: Path) -> str:
    """A thread that runs or waits for a core is "runnable". One that sleeps in a call such as a sync is "blocked"."""
    state = (task / "stat").read_bytes().rpartition(b") ")[2][:1]
    if state == b"D":
        return f"blocked in {(task / 'wchan').read_text()}"
    return "runnable" if state == b"R" else "asleep"


def states(threads: dict[Path, Thread], seconds: float) -> list[tuple[float, collections.Counter[tuple[Thread, str]]]]:
    """How many threads were in each state, by the monotonic clock."""
    samples, end = [], time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        counts: collections.Counter[tuple[Thread, str]] = collections.Counter()
        for task, thread in threads.items():
            with contextlib.suppress(OSError):
                counts[thread, state_of(task)] += 1
        samples.append(((now + time.monotonic()) / 2, counts))
        time.sleep(PAUSE_SECONDS)
    return samples


def scheduled(threads: dict[Path, Thread]) -> dict[Path, list[float]]:
    """The seconds for which each has run, and waited for a core."""
    seconds = {}
    for task in threads:
        with contextlib.suppress(OSError):
            seconds[task] = [int(it) / 1e9 for it in (task / "schedstat").read_text().split()[:2]]
    return seconds
