"""Turns the runs of `scripts/performance` into docs/performance.md."""

from collections.abc import Callable

from load import RECORD_BYTES
from runs import LIMIT_MS, Row, Run

ETCD_VERSION = "v3.7.5"
SECONDS = 3
HOLD_SECONDS = 600
RECORDS = 200_000
PEAK_RECORDS = 700_000
# A workload, thousands of records a second, and a title. Those that make the store grow come last.
TRAFFIC = [
    ("peak", 40, "Zipf overwrites, and a read to two writes"),
    ("watchers", 40, "The same with 1,000 watchers"),
    ("cas", 40, "A quarter are compare-and-swaps on 100 keys"),
    ("fhir", 40, "FHIR sizes, with a median of 836 bytes"),
    ("sizes", 40, "As many bytes, in sizes from 16 bytes to 1 MiB"),
    ("txn", 40, "Half are in transactions with range deletes"),
    ("clinic", 25, "25,000 a second, mostly new, with three reads each"),
    ("import4", 40, "An import on four connections, and ten scans of 4 MB a second"),
    ("import1", 20, "20,000 a second on one connection, with those scans"),
    ("import1", 40, "40,000 on one connection"),
]
LADDERS = {
    "memory": "Every folder in memory",
    "disk": "All ten on one disk",
    "lan": "The same, with no delays",
    "etcd": f"etcd {ETCD_VERSION} on that disk, with no delays",
}
# Three keepers store all of a record, and seven acceptors a third each.
STORED_BYTES = RECORD_BYTES * (3 + 7 / 3)
Figure = Callable[[Row], float]


def rows_of(runs: list[Run], part: str, load: str) -> list[Row]:
    return [row for run in runs if run.part == part for row in run.rows if row.load == load]


def each(rows: list[Row], figure: Figure) -> str:
    return "; ".join(f"{figure(row):,g}".replace("inf", "∞") for row in rows)


def span(figures: list[float]) -> str:
    return " to ".join(dict.fromkeys(f"{it:,.0f}" for it in [min(figures), max(figures)])).replace("inf", "∞")


def tails(rows: list[Row]) -> str:
    failed = [f" ({row.failed_percent:g}%)" * bool(row.failed_percent) for row in rows]
    return "; ".join(each([row], lambda it: it.p99) + note for row, note in zip(rows, failed, strict=True))


def held(rows: list[Row]) -> str:
    return f"{sum(map(Row.holds, rows))} of {len(rows)}"


def table(titles: list[str], lines: list[list[str]]) -> str:
    rule = ["---", *["--:"] * (len(titles) - 1)]
    return "\n".join(f"| {' | '.join(line)} |" for line in [titles, rule, *lines])


def traffic(runs: list[Run]) -> str:
    def line(title: str, rows: list[Row], stock: list[Row]) -> list[str]:
        figures = [
            each(rows, lambda it: it.done),
            span([row.p50 for row in rows]),
            tails(rows),
            each(rows, lambda it: it.read_p99),
            held(rows),
        ]
        return [title, *figures, span([row.cpu_us for row in rows]), tails(stock), each(stock, lambda it: it.client_late)]

    lines = [line(f"**The peak, for {HOLD_SECONDS} s**", rows_of(runs, "peak", "hold"), [])]
    for load, thousands, title in TRAFFIC:
        own, stock = ([row for row in rows_of(runs, "peak", it) if row.offered == thousands] for it in [load, f"{load}/go"])
        lines.append(line(title, own, stock))
    on_disk = rows_of(runs, "keeper-on-disk", "peak")
    lines.append(line(f"The peak over {RECORDS:,} records, with the first leader's folder on the disk too", on_disk, []))
    return table(
        ["", "thousands saved", "median", "p99", "reads' p99", "holds", "CPU, µs", "Go client's p99", "it was late by"], lines
    )


def ladders(runs: list[Run]) -> str:
    def line(title: str, offered: str, rows: list[Row]) -> list[str]:
        spans = [span([row.p50 for row in rows]), tails(rows), held(rows), span([row.cpu_us for row in rows])]
        return [title, offered, each(rows, lambda it: it.done), *spans]

    lines = []
    for part, title in LADDERS.items():
        rows = rows_of(runs, part, "zipf")
        for step, offered in enumerate(sorted({row.offered for row in rows})):
            lines.append(line("" if step else title, f"{offered:g}", [row for row in rows if row.offered == offered]))
        for load, what in {"burst": "for 2 s after a pause", "insert": "all new"}.items():
            if rows := rows_of(runs, part, load):
                lines.append(line("", f"{rows[0].offered:g}, {what}", rows))
    return table(["", "thousands offered", "saved", "median", "p99", "holds", "CPU, µs"], lines)


def text(runs: list[Run]) -> str:
    machines = [run.notes for run in runs if run.part == "machine"]
    commit, cores = machines[0][:2]
    memory_commit = next(run.notes[0] for run in runs if run.part == "memory")
    floor_us, new_mb, over_mb = ([float(notes[at]) for notes in machines] for at in [2, 3, 4])
    new_wait, over_wait = ([float(run.notes[at]) for run in runs if run.part == "floor"] for at in [0, 1])
    peak, memory = rows_of(runs, "peak", "hold") + rows_of(runs, "peak", "peak"), rows_of(runs, "memory", "zipf")
    mixed = [row for run in runs if run.part == "peak" for row in run.rows]

    def most_mib(rows: list[Row]) -> str:
        return f"{max(row.keeper_mib for row in rows):,g} and {max(row.acceptor_mib for row in rows):,g} MiB"

    def thousands_at(megabytes: list[float]) -> str:
        return span([it * 1000 / STORED_BYTES for it in megabytes])

    return f"""\
# Performance

## Latency against load

![Writes' p99 against the load, for 0.4.0, its optimized build, 0.3.0 and etcd](performance/curve.svg)

All ten nodes and the clients share one 32-core VM, with every folder in memory, TLS and the `larkspur` delays. The load is Zipf overwrites of 200,000 records of 8 KiB, for 4 s at each rate, and every answer is checked.
The [optimized build](installing.md#for-the-most-speed) was trained on this load among others, and made its own load. etcd has five members, no delays and no TLS.
`scripts/curve` measures and draws it, and [its runs](performance/curve.txt) also give the medians and the CPU.

## How the other figures were measured

`scripts/performance` made the tables below from [every run](performance/runs.txt). **They predate 0.4.0: the runs with every folder in memory are of {memory_commit}, and all others of {commit}.**
`scripts/measure` tries one load, and `scripts/cost` says where its time goes.
[The journal](../journal/other-traffic.md) says what limits each load, and has runs on other VMs. Figures that involve the disk differ widely between VMs and between runs.

All ten nodes and the clients share one {cores}-core VM and one disk, with TLS, syncs, the tuning of `blindlog dev` and the `larkspur` delays.
Each cluster is first loaded with records of 8 KiB, and overwritten until it reclaims space. Load is open-loop. Every answer is checked, and none was wrong.

A cell lists every run, of {SECONDS} s each, or their range. Times are in ms from when a request was due, and are the writes' unless stated. A failed request is infinitely slow,
and the share that failed is in brackets. A run **holds** if none failed, and p99 is within {LIMIT_MS} ms for writes and for reads. CPU is that of all nodes, for each record saved.

## Larkspur's peak, and other traffic

40,000 records are offered a second, over {PEAK_RECORDS:,}. The seven acceptors share the disk. The keepers' folders are in memory, as if each had a fast disk of its own.
`blindlog bench` uses 300 connections. The last two columns repeat each load with etcd's stock Go client on 30 (`verify/traffic`), and give the p99 of how late that sent its requests.

{traffic(runs)}

The largest keeper and acceptor took {most_mib(peak)} at the peak, and {most_mib(mixed)} over all these loads.

## The limit

Zipf overwrites of {RECORDS:,} records, at rising rates until one is plainly too much. etcd has five members, so that it too survives two crashes. It has no TLS here, and never compacts.

{ladders(runs)}

## The hardware's limits

| | alone | allows |
|---|---|---|
| The delays | 20 ms to a standby and six acceptors | No quicker write |
| The disk, with ten threads that sync each write, for a second | {span(new_mb)} MB/s to new files, and {span(over_mb)} over old ones | {thousands_at(new_mb)} thousand new records a second on ten nodes. Cleaning adds reads and writes. |
| The disk, written as seven acceptors write it at the peak, over as many blocks | p99 {span(new_wait)} ms into new blocks, and {span(over_wait)} over old ones | Each write waits for that too. |
| The CPU | {span(floor_us)} µs a record for AES, TCP and files | The rest of the CPU columns is the program's own. |
| One core | | In memory, the busiest stage that works in order was at most {max(row.busy_percent for row in memory):g}% busy. |

[Separate machines](separate-machines.md) has figures for real links and larger stores.
"""
