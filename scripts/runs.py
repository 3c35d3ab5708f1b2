"""The figures that `scripts/performance` measures, and their form in docs/performance/runs.txt.

A line "# PART ..." begins the rows of one cluster. Each row is a `Row`, with spaces between its fields.
"""

import dataclasses
import math
from dataclasses import dataclass
from typing import Any

LIMIT_MS = 50


@dataclass
class Row:
    """Rates are in thousands of records a second, and times in ms. A percentile that falls on a failed request is infinite."""

    load: str  # with "/go" for the stock client
    offered: float
    done: float
    p50: float
    p99: float
    read_p99: float
    failed_percent: float
    cpu_us: float  # of all nodes, for each record
    client_late: float
    busy_percent: float  # of the leader's busiest stage that works in order
    keeper_mib: float
    acceptor_mib: float

    @classmethod
    def of(cls, load: str, offered: float, report: dict[str, Any], keeper_mib: int, acceptor_mib: int) -> "Row":
        def ms(kind: str, name: str = "p99_ms") -> float:
            return math.inf if report[kind][name] is None else math.ceil(report[kind][name])

        answered = report["writes_per_second"] * report["seconds"] + report["writes_without_effect"]
        done = offered * answered / report["writes"]["requests"]
        failed = sum(report["failures"].values()) / (report["offered_per_second"] * report["seconds"])
        return cls(
            load=load,
            offered=offered,
            done=round(done, 1),
            p50=ms("writes", "p50_ms"),
            p99=ms("writes"),
            read_p99=ms("reads"),
            failed_percent=math.ceil(failed * 1000) / 10,
            cpu_us=round(report["cores"]["all"] / max(done, 0.1) * 1000),
            client_late=ms("generator_lateness"),
            busy_percent=round(100 * max(report["probed"].values(), default=0)),
            keeper_mib=keeper_mib,
            acceptor_mib=acceptor_mib,
        )

    def __str__(self) -> str:
        load, *figures = dataclasses.astuple(self)
        return " ".join([load, *(f"{figure:g}" for figure in figures)])

    def holds(self) -> bool:
        return max(self.p99, self.read_p99) <= LIMIT_MS and not self.failed_percent


@dataclass
class Run:
    """One cluster's life. `notes` are the words that follow the part's name."""

    part: str
    notes: list[str]
    rows: list[Row]


def parse(text: str) -> list[Run]:
    runs = []
    for first, *rest in map(str.split, text.splitlines()):
        if first == "#":
            runs.append(Run(rest[0], rest[1:], []))
        else:
            runs[-1].rows.append(Row(first, *map(float, rest)))
    return runs
