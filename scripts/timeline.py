"""Times each phase of the writes that a leader takes from its own clients, with `perf`'s probes on the unchanged program.

Needs root and x86-64. Arguments are read from registers, which another compiler may assign differently:
then no write matches its answer, and `writes_of` returns none.
"""

import bisect
import collections
import contextlib
import itertools
import os
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ACCEPTORS = range(1, 8)
QUORUM = 5
STAGES = ["synced", "released", "committed", "applied"]
# Setting the probes may hold the leader up, so the first writes are left out.
SETTLING_SECONDS = 0.5
GROUP = f"blindlog{os.getpid()}"
# From a probe's name to a part of its function's symbol, and its arguments.
PROBES = {
    "arrive": ("6Writes6arrive17", ["%si:u64"]),
    "answer": ("6Writes14handle_outcome17", ["%cx:u64"]),
    "propose": ("9SlotTimes7propose17", ["%si:u64"]),
    "advance": ("9SlotTimes7advance17", [f"+{8 * field}(%si):u64" for field in range(len(STAGES))]),
    "send": ("11send_shares17", ["%si:u8", "+16(%dx):u64"]),  # the acceptor, and how many shares
    "vote": ("9Inflights11acknowledge17", ["%di:u64", "%si:u64"]),
}

Event = tuple[float, str, list[int]]


@dataclass
class Write:
    """Times are seconds of the monotonic clock."""

    arrived: float
    answered: float
    slot: dict[str, float]  # when its slot was "proposed", reached each stage, and had its "sent N" and "vote N"
    doubt: float  # how much later the last slot that can have held it was proposed

    def voters(self) -> list[int]:
        return sorted(ACCEPTORS, key=lambda it: self.slot[f"vote {it}"])

    def phases(self) -> dict[str, float]:
        """In ms. The numbered ones add up to the whole."""
        slot, voters = self.slot, self.voters()
        fifth = voters[QUORUM - 1]
        path = {
            "1 until proposed": slot["proposed"],
            "2 until a standby has it": slot["released"],
            "3 until the fifth voter's share leaves": slot[f"sent {fifth}"],
            "4 until its vote": slot[f"vote {fifth}"],
            "5 until committed": slot["committed"],
            "6 until answered": self.answered,
        }
        spans = {name: end - start for name, start, end in zip(path, [self.arrived, *path.values()], path.values(), strict=False)}
        spans |= {"the whole": self.answered - self.arrived, "1 may be longer by": self.doubt}
        spans |= {f"proposal to {stage}": slot[stage] - slot["proposed"] for stage in STAGES}
        spans |= {f"proposal to {count} votes": slot[f"vote {it}"] - slot["proposed"] for count, it in enumerate(voters, 1)}
        spans |= {f"acceptor-{it} is kept waiting": slot[f"sent {it}"] - slot["released"] for it in ACCEPTORS}
        spans |= {f"acceptor-{it} answers": slot[f"vote {it}"] - slot[f"sent {it}"] for it in ACCEPTORS}
        return {name: seconds * 1000 for name, seconds in spans.items()}


def perf(*arguments: object) -> str:
    ran = subprocess.run(["perf", *map(str, arguments)], capture_output=True, text=True)
    if ran.returncode:
        raise RuntimeError(f"perf {arguments[0]} failed: {ran.stderr}")
    return ran.stdout


@contextlib.contextmanager
def probes(binary: Path) -> Iterator[None]:
    """They cost nothing until `record` is called."""
    symbols = [line.split() for line in subprocess.check_output(["nm", "--defined-only", binary], text=True).splitlines()]
    functions = [name for _, kind, name in symbols if kind in "tT"]
    additions = []
    for probe, (part, arguments) in PROBES.items():
        (symbol,) = (name for name in functions if part in name)
        additions.append(f"--add={GROUP}:{probe}={symbol} {' '.join(arguments)}")
    perf("probe", "--exec", binary, "--no-demangle", *additions)
    try:
        yield
    finally:
        perf("probe", "--del", f"{GROUP}:*")


def record(thread_id: str, seconds: float) -> list[Event]:
    """Of the leader's `keeper` thread, which calls all those functions."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        data = f"{folder}/perf.data"
        perf(
            "record",
            "-BN",
            "--no-bpf-event",
            "-kmono",
            "--per-thread",
            "-m32M",
            f"-e{GROUP}:*",
            f"-t{thread_id}",
            f"-o{data}",
            "sleep",
            seconds,
        )
        lines = perf("script", "-i", data, "--show-lost-events", "-Ftime,event,trace")
    if "LOST" in lines:
        return []
    return [
        (float(time[:-1]), probe.split(":")[1], [int(it.partition("=")[2]) for it in arguments])
        for time, probe, _, *arguments in map(str.split, lines.splitlines())
    ]


def acceptors_by_address(events: list[Event]) -> dict[int, int]:
    """Their `Inflights` lie in one vector, so at even steps. Standbys have some too."""
    addresses = sorted({arguments[0] for _, probe, arguments in events if probe == "vote"})
    for first, second in itertools.pairwise(addresses):
        row = {first + (it - 1) * (second - first): it for it in ACCEPTORS}
        if row.keys() <= set(addresses):
            return row
    return {}


def first_slots_sent(events: list[Event]) -> dict[int, int]:
    """Each acceptor is sent consecutive slots, never past the released ones, and at some time all of those."""
    counts: collections.Counter[int] = collections.Counter()
    firsts: dict[int, int] = {}
    for _, probe, arguments in events:
        if probe == "send":
            counts[arguments[0]] += arguments[1]
        elif probe == "advance":
            released = arguments[STAGES.index("released")]
            firsts = {it: min(firsts.get(it, released), released - count) for it, count in counts.items()}
    return firsts


def slots_of(events: list[Event]) -> list[dict[str, float]]:
    """In order, those that the events follow from the proposal to the last vote."""
    acceptors, sent_ends = acceptors_by_address(events), first_slots_sent(events)
    slots: dict[int, dict[str, float]] = {}
    awaited: dict[str, collections.deque[int]] = {
        step: collections.deque() for step in [*STAGES, *(f"{verb} {it}" for verb in ["sent", "vote"] for it in ACCEPTORS)]
    }

    def reach(step: str, end: int, time: float) -> None:
        while awaited[step] and awaited[step][0] < end:
            slots[awaited[step].popleft()][step] = time

    for time, probe, arguments in events:
        if probe == "propose":
            slots[arguments[0]] = {"proposed": time}
            for queue in awaited.values():
                queue.append(arguments[0])
        elif probe == "advance":
            for stage, end in zip(STAGES, arguments, strict=True):
                reach(stage, end, time)
        elif probe == "send" and arguments[0] in sent_ends:
            sent_ends[arguments[0]] += arguments[1]
            reach(f"sent {arguments[0]}", sent_ends[arguments[0]], time)
        elif probe == "vote" and arguments[0] in acceptors:
            reach(f"vote {acceptors[arguments[0]]}", arguments[1], time)
    return [slot for slot in slots.values() if len(slot) > len(awaited)]


def writes_of(events: list[Event]) -> list[Write]:
    """Quickest first. A write's slot is the one whose commit came last before its answer.
    Of several that commit together, it is taken to be the first that was proposed after the write arrived."""
    slots, arrivals, writes = slots_of(events), {}, []
    proposals, commits = ([slot[step] for slot in slots] for step in ["proposed", "committed"])
    for time, probe, arguments in events:
        if probe == "arrive" and time > events[0][0] + SETTLING_SECONDS:
            arrivals[arguments[0]] = time
        elif probe == "answer" and (arrived := arrivals.pop(arguments[0], None)):
            end = bisect.bisect(commits, time)
            if 0 < end < len(slots):
                first = max(bisect.bisect_left(commits, commits[end - 1]), bisect.bisect(proposals, arrived))
                if first < end:
                    writes.append(Write(arrived, time, slots[first], proposals[end - 1] - proposals[first]))
    return sorted(writes, key=lambda it: it.answered - it.arrived)
