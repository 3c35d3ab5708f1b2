"""Turns docs/performance/runs.csv into docs/performance.md."""

import csv
import math
import statistics

from cluster import ROOT

RUNS = ROOT / "docs/performance/runs.csv"
RECORDS = 200_000
BUILDS = ["5e6a9b9", "391c1fb", "today", "etcd"]
CLIENTS = ["bench", "stock"]
TEXTS = ["setting", "build", "commit", "workload", "client"]

TRAFFIC = {
    "zipf": "Zipf overwrites",
    "uniform": "uniform overwrites",
    "peak": "Zipf overwrites, and a read to two writes",
    "one-connection": "Zipf overwrites on one connection",
    "watchers": "Zipf overwrites and 1,000 watchers",
    "clinic": "mostly new records, and three reads to a write",
    "import": "inserts and ten scans a second, on two connections",
    "sizes": "as many bytes, in sizes from 16 to 1 MiB",
    "transactions": "half of the records in transactions with range deletes",
    "bursts": "from idle to that rate, with a read to two writes",
    "provider-down": "provider-a down",
    "kill-leader": "the leader killed",
    "freeze-leader": "the leader frozen",
}
REALISTIC = ["clinic", "import", "sizes", "transactions", "bursts"]


def read_runs(path):
    if not path.exists():
        return []
    with path.open() as file:
        return [{name: text if name in TEXTS else float(text) for name, text in row.items()} for row in csv.DictReader(file)]


def write_runs(path, rows):
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[-1].keys(), lineterminator="\n")
        writer.writeheader()
        writer.writerows({name: it if name in TEXTS else f"{it:g}" for name, it in row.items()} for row in rows)


def holds(row, ms=50):
    return max(row["p99"], row["read_p99"]) <= ms and not row["failed"]


def pick(rows, **wanted):
    return [row for row in rows if all(row[name] == value for name, value in wanted.items())]


def number(value):
    return "∞" if value == math.inf else f"{value:,g}"


def each(rows, name):
    return "; ".join(number(row[name]) for row in rows)


def median(rows, name):
    return statistics.median(row[name] for row in rows)


def table(head, lines):
    lines = [head, ["---"] + ["--:"] * (len(head) - 1), *lines]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def rate_held(rows):
    """The highest rate at which `bench` held 50 ms in every run. A ladder that ended below a rate did not hold it."""
    rows = pick(rows, workload="zipf", client="bench")
    steps = {rate: pick(rows, offered=rate) for rate in {row["offered"] for row in rows}}
    runs = max(map(len, steps.values()), default=0)
    return max((rate for rate, step in steps.items() if len(step) == runs and all(map(holds, step))), default=0)


def ladders(rows):
    if not rows:
        return "Not measured."
    builds = {build: pick(rows, build=build, workload="zipf") for build in BUILDS if pick(rows, build=build)}
    p99 = lambda row: number(row["p99"]) + (f" ({row['failed']:g}%)" if row["failed"] else "")
    line = lambda title, cell: [title, *map(cell, builds.values())]
    lines = [
        line(f"p99 at {number(rate)} writes/s", lambda runs: "; ".join(map(p99, pick(runs, offered=rate, client="bench"))))
        for rate in sorted({row["offered"] for runs in builds.values() for row in runs})
    ]
    lines += [
        line("**within 50 ms in every run**", lambda runs: f"**{number(rate_held(runs))}**" if rate_held(runs) else "none of these"),
        line("least CPU µs a write", lambda runs: number(min(row["cpu_us"] for row in pick(runs, client="bench")))),
        line("most writes/s done", lambda runs: number(max(row["writes"] for row in runs))),
        line("stock client: p99, and at what rate", lambda runs: "; ".join(f"{p99(row)} at {row['offered'] / 1000:g}k" for row in pick(runs, client="stock"))),
    ]
    titles = [" ".join(dict.fromkeys([build, *(row["commit"] for row in runs)])) for build, runs in builds.items()]
    return table(["", *titles], lines)


def workloads(rows, columns={"writes": "writes/s", "p99": "writes' p99", "read_p99": "reads' p99", "failed": "failed %", "cpu_us": "CPU µs", "client_late": "client late"}):
    if not rows:
        return "Not measured."
    lines = []
    for workload, title in TRAFFIC.items():
        for build in reversed(BUILDS):
            for client in CLIENTS:
                if runs := pick(rows, workload=workload, build=build, client=client):
                    name = "… stock client" if client == "stock" else title if build == "today" else f"… {build}"
                    lines.append([name, *(each(runs, it) if any(row[it] for row in runs) else "0" * (it in ["failed", "client_late"]) for it in columns)])
    return table(["", *columns.values()], lines)


def aims(rows):
    """Each aim, and a function that gives its result and whether it is met, with `bench` and with the stock client."""
    of = lambda setting, build="today", **wanted: pick(rows, setting=setting, build=build, **wanted)

    def held(runs, ms=50):
        by_client = [pick(runs, client=client) for client in CLIENTS]
        counts = [f"{sum(holds(row, ms) for row in it)} of {len(it)}" for it in by_client]
        return f"{counts[0]} runs by `bench`, {counts[1]} by the stock client", *(min(holds(row, ms) for row in it) for it in by_client)

    def faster(setting, other, factor, floor):
        ours, theirs = rate_held(of(setting)), rate_held(of(setting, other))
        most = [max(row["writes"] for row in of(setting, build)) for build in ["today", other]]
        result = f"within 50 ms, {number(ours) if ours else 'no rate'} against {number(theirs) if theirs else 'no rate'}; at most, {most[0] / most[1]:.1f} times"
        return result, ours >= max(floor, factor * theirs), min(map(holds, of(setting, client="stock")))

    def cpu():
        cost = lambda build, client: median(of("peak", build, client=client), "cpu_us")
        shares = [cost("today", client) / cost("391c1fb", client) for client in CLIENTS]
        return f"{shares[0]:.2f}, and {shares[1]:.2f} with the stock client", *(share <= 0.6 for share in shares)

    def one_log():
        runs = of("all-in-memory")
        result = f"{number(max(row['writes'] for row in runs))} at most"
        return result, rate_held(runs) >= 120_000, min(map(holds, pick(runs, client="stock")))

    def overload():
        shares = [row["writes"] / (row["offered"] / 2) for row in of("wan", workload="overload")]
        return "; ".join(f"{share:.0%}" for share in shares), min(shares) > 0.9

    def failover(fault):
        runs = of("faults", workload=fault)
        worst = {name: max(row[name] for row in runs) for name in ["gap", "failed"]}
        return f"at worst {number(worst['gap'])} ms and {worst['failed']:g}%", worst["gap"] <= 2000 and worst["failed"] < 1

    def watchers():
        changes = [median(of("traffic", workload="watchers", client="bench"), it) / median(of("traffic", workload="zipf", client="bench"), it) - 1 for it in ["p50", "cpu_us"]]
        return f"median latency {changes[0]:+.0%}, CPU {changes[1]:+.0%}", max(changes) < 0.05

    realistic = lambda setting: held([row for row in of(setting) if row["workload"] in REALISTIC])
    return {
        "1.5 times the writes of 391c1fb, and 30,000 a second": lambda: faster("wan", "391c1fb", 1.5, 30_000),
        "ten times the writes of etcd": lambda: faster("lan", "etcd", 10, 0),
        "the last five kinds of traffic at 30,000": lambda: realistic("traffic"),
        "the same at 40,000, with the keepers' folders in memory": lambda: realistic("keepers-in-memory"),
        "30,000 writes/s on one connection": lambda: held(of("traffic", workload="one-connection")),
        "0.6 of the CPU of 391c1fb at the peak": cpu,
        "120,000 writes/s with all folders in memory": one_log,
        "90% of the maximum when offered twice that": overload,
        "the peak within 60 ms with provider-a down": lambda: held(of("faults", workload="provider-down"), 60),
        "a leader killed: writes resume in 2 s, and under 1% fail": lambda: failover("kill-leader"),
        "a leader frozen: the same": lambda: failover("freeze-leader"),
        "1,000 watchers cost under 5%": watchers,
    }


def verdict(judge):
    try:
        result, is_met, *is_confirmed = judge()
    except (ValueError, ZeroDivisionError):  # There are no runs to judge by.
        return ["", "not measured"]
    return [result, "**missed**" if not is_met else "met" if all(is_confirmed) else "with `bench` only"]


def write(rows):
    of = lambda setting: pick(rows, setting=setting)
    span = lambda name, some=rows: f"{number(min(row[name] for row in some))} to {number(max(row[name] for row in some))}"
    (ROOT / "docs/performance.md").write_text(f"""\
# Performance

`scripts/performance` makes this page, from [every run](performance/runs.csv). `scripts/measure` tries one load.
[The journal](../journal/real-traffic.md) says what limits each figure, and which runs met a busy host.

**The runs of 9f59fc1 and older builds are from before the fixes** for [the bugs found at 0acf3d4](../journal/bugs/README.md), even where they are headed "today".
Those fixes [cost some speed](../journal/cost-of-the-fixes.md).

All ten nodes and the load share one 32-core VM and one disk, with TLS and fsync. Each cluster is first loaded with
{RECORDS:,} records of 8 KiB, and overwritten until it reclaims space. Unless it says otherwise, it has the
`larkspur` delays, under which nothing beats 20 ms. Load is open-loop, and comes from `blindlog bench` on 300 connections or from
etcd's stock Go client (`verify/traffic`) on 30. Both check every answer, and {sum(row["wrong"] for row in rows) or "none"} were wrong.

**A cell lists every run**, each of five seconds. Times are in ms, from when a request was due. A failed request counts as
infinitely slow, and the share that failed is in brackets. CPU is that of all nodes, for each request done.
"Client late" is the p99 of how late the generator sent requests, which the latencies include; the stock client waits once 10,000 are unanswered.
The VM's speed varies by 40%: its disk alone took {span("disk_alone_mb")} MB/s of synced writes.

## Overwrites, on the disk

Each build's rate rises until it is plainly past its limit. 5e6a9b9 is the first build that was measured.

{ladders(of("wan"))}

With no delays, beside five members of etcd, which has no TLS here and never compacts:

{ladders(of("lan"))}

## Other traffic, on the disk

30,000 records saved a second. The keepers' files are kept out of the page cache. The clinic's reads are of what was just saved (half),
of popular and of cold records, and of whole patients. Latencies leave out scans, of 4 MB each, and values over 128 KiB; runs.csv has those.

{workloads(of("traffic"))}

At half that rate:

{workloads(of("half-traffic"))}

## With folders in memory

40,000 records saved a second, with the keepers' folders in memory, as if each had a disk of its own. The first row is Larkspur's peak.

{workloads(of("peak") + of("keepers-in-memory"))}

That peak through faults, for ten seconds if the leader fails. The gap is the longest time without an acknowledged write.

{workloads(of("faults"), {"p99": "writes' p99", "read_p99": "reads' p99", "failed": "failed %", "gap": "gap"})}

Overwrites with every folder in memory:

{ladders(of("all-in-memory"))}

## Aims

Unless it says otherwise, an aim needs p99 within 50 ms and no failed request, in every run.

{table(["aim", "result", ""], [[aim, *verdict(judge)] for aim, judge in aims(rows).items()])}

Not measured here: runs of minutes, a store larger than memory, and capped links. `scripts/steady-state` measures a larger store for longer,
and [shards.md](shards.md#measured) has figures from separate machines.
""")
