"""Sums up the files of a fleet's hosts, as Markdown: where the time of each phase went."""

import collections
import json
import lzma
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from fleet_samples import PING_STEP

Json = dict[str, Any]
Counts = dict[str, float]

CPU_COLUMNS = {
    "computing": ["user", "nice"],
    "in the kernel": ["system"],
    "interrupts": ["irq", "softirq"],
    "waiting for the disk": ["iowait"],
    "stolen": ["steal"],
    "idle": ["idle"],
}
SLOWEST_SHARDS = 5


def essence(reports: list[Json]) -> Json:
    """What is kept of the reports of `blindlog bench` for one shard. A load that was resumed has several."""
    kept = {
        "records": sum(sweep["records"] for it in reports for sweep in it["sweeps"]),
        "wrong_answers": sum(it["wrong_answers"] for it in reports),
        "first_wrong_answers": [wrong for it in reports for wrong in it["first_wrong_answers"]][:3],
        "value_bytes": reports[-1]["value_bytes_mean"] if reports else 0,
    }
    if reports and "timeline" in (run := reports[-1]):
        names = ["writes_per_second", "reads_per_second", "writes", "reads", "failures", "generator_lateness"]
        kept |= {name: run[name] for name in [*names, "longest_write_gap_ms"]}
        kept |= {"began": run["started_unix_seconds"], "ended": run["started_unix_seconds"] + run["seconds"]}
        kept["timeline"] = [
            [it["writes_acknowledged"], it["reads_answered"], it["writes"]["failed"] + it["reads"]["failed"]]
            for it in run["timeline"]
        ]
    return kept


def show(layout: Json, out: Path) -> None:
    found = [json.loads(lzma.decompress(path.read_bytes())) for path in out.rglob("host-*.json.xz")]
    hosts = {it["index"]: layout["hosts"][it["index"]] | it for it in found}
    print(f"{len(layout['shards'])} shards. {len(hosts)} of {len(layout['hosts'])} hosts have reported.", end=" ")
    print(f"Nodes that have ended: {', '.join(it['name'] for it in hosts.values() if it['has_ended']) or 'none'}.", end=" ")
    print(f"The fullest disk has {min(it['free_bytes'] for it in found) / 1e9:.1f} GB free.")
    phases = collections.defaultdict(list)
    for result in sorted((result for it in found for result in it["results"]), key=lambda it: it["began"]):
        phases[result["phase"]].append(result)
    for name, results in phases.items():
        print(f"\n## {name}\n")
        show_phase(layout, hosts, results)


def show_phase(layout: Json, hosts: dict[int, Json], results: list[Json]) -> None:
    began, is_timed = min(it["began"] for it in results), any("timeline" in it for it in results)
    half, most, last = (quantile((it["ended"] for it in results), it) - began for it in (0.5, 0.9, 1))
    failed = [it for it in results if it["exit_code"]]
    print(f"{len(results)} runs, of which {len(failed)} failed. Wrong answers: {sum(it['wrong_answers'] for it in results)}.")
    for result in failed[:SLOWEST_SHARDS]:
        print(f"- Shard {result['shard']}: {result['last_line']} {' '.join(result['first_wrong_answers'])}")
    counts = {index: between(host, began, began + most) for index, host in hosts.items()}
    if is_timed:
        results = [it for it in results if "timeline" in it]
        show_requests(results)
    else:
        records = sum(it["records"] for it in results)
        size = sum(it["records"] * it["value_bytes"] for it in results)
        print(f"\n{records:,} records ({size / 1e9:.1f} GB) in {last:.0f} s: {records / last:,.0f} a second.", end=" ")
        print(f"Half of the runs had ended after {half:.0f} s, and 90% after {most:.0f}. The long tail is {last - most:.0f} s.")
        keepers = [it for it in hosts.values() if it["role"] == "keeper"]
        busy = [last * (1 - cpu_share(between(it, began, began + last), ["idle", "iowait", "steal"])) for it in keepers]
        disk = quantile((it["disk"]["bytes_per_second"] for it in keepers), 0.5)
        print(
            f"\nLimits: spread evenly and with none stolen, the CPU that the keepers used is {sum(busy) / len(busy):.0f} s each."
        )
        seconds = size / len(layout["shards"]) / disk
        print(f"One shard's part of those bytes takes {seconds:.0f} s at the {disk / 1e6:.0f} MB/s that the median disk writes.")
    show_machines({role: [counts[i] for i, it in hosts.items() if it["role"] == role] for role in roles(hosts)}, most)
    total = sum_of(counts.values())
    print(f"\nLeaders waited for: {waits(total)}.", end=" ")
    stages = {
        key[6:]: it / total[f"slots {key[6:]}"]
        for key, it in total.items()
        if total.get(key.replace("stage ", "slots ")) and key.startswith("stage ")
    }
    print(f"Mean ms from proposal: {', '.join(f'{key} {it:.1f}' for key, it in sorted(stages.items(), key=lambda it: it[1]))}.")
    show_slowest(layout, hosts, results, is_timed)


def show_requests(results: list[Json]) -> None:
    rows = []
    for kind in "writes", "reads":
        row = [kind, f"{sum(it[f'{kind}_per_second'] for it in results):,.0f}", str(sum(it[kind]["failed"] for it in results))]
        for percentile in "p50_ms", "p99_ms":
            values = [latency(it[kind][percentile]) for it in results]
            row.append("; ".join(f"{quantile(values, it):.1f}" for it in (0.5, 0.9, 1)))
        rows.append(row)
    table(["", "a second", "failed", "p50 ms: the median shard; 90%; the worst", "p99 ms: the same"], rows)
    seconds: dict[int, list[int]] = collections.defaultdict(list)
    for result in results:
        for second, (writes, _, _) in enumerate(result["timeline"], round(result["began"])):
            seconds[second].append(writes)
    shared = [sum(it) for it in seconds.values() if len(it) == len(results)]
    gap = max(it["longest_write_gap_ms"] for it in results)
    lateness = quantile((latency(it["generator_lateness"]["p99_ms"]) for it in results), 0.5)
    print(f"\nAll ran together for {len(shared)} s, and the worst of those seconds saved {min(shared, default=0):,} writes.")
    print(f"A shard's longest gap was {gap:.0f} ms. The median loader started 1% of its requests {lateness:.1f} ms late.")
    for reason, count in collections.Counter(sum_of(it["failures"] for it in results)).most_common(5):
        print(f"- {count:.0f} x {reason}")


def show_machines(by_role: dict[str, list[Counts]], seconds: float) -> None:
    rows = []
    for role, each in by_role.items():
        total = sum_of(each)
        time_ms = total.get("time", 0) or math.inf
        row = [f"{len(each)} {role}s", *(f"{100 * cpu_share(total, it):.0f}" for it in CPU_COLUMNS.values())]
        row += [f"{100 * max(cpu_share(it, ['steal']) for it in each):.0f}", f"{total.get('node cpu', 0) / time_ms:.2f}"]
        row.append(f"{100 * total.get('disk busy', 0) / time_ms:.0f}")
        row.append("; ".join(f"{total.get(it, 0) * 1.024 / time_ms:.1f}" for it in ("disk written", "disk read", "sent")))
        rows.append([*row, f"{max(it.get('memory', 0) for it in each) / 1024:.0f}", pings(total)])
    titles = [f"the first {seconds:.0f} s", *(f"{it}, %" for it in CPU_COLUMNS), "most stolen, %", "the node, cores"]
    table([*titles, "disk busy, %", "MB/s written; read; sent", "most memory, MiB", "ping ms: p50; p99; lost"], rows)


def show_slowest(layout: Json, hosts: dict[int, Json], results: list[Json], is_timed: bool) -> None:
    def slowness(result: Json) -> float:
        return latency(result["writes"]["p99_ms"]) if is_timed else float(result["ended"] - result["began"])

    ranked, rows = sorted(results, key=slowness, reverse=True), []
    for label, result in [*(("", it) for it in ranked[:SLOWEST_SHARDS]), (" (the median)", ranked[len(ranked) // 2])]:
        members = [hosts[it] for it in layout["shards"][result["shard"]] if it in hosts]
        counts = [between(it, result["began"], result["ended"]) for it in members]
        keepers = [it for host, it in zip(members, counts, strict=True) if host["role"] == "keeper"]
        work = f"{result['writes_per_second']:,.0f}" if is_timed else f"{result['records']:,}"
        row = [f"{result['shard']}{label}", f"{slowness(result):.0f}", work]
        row += ["; ".join(f"{100 * cpu_share(it, [state]):.0f}" for it in keepers) for state in ("steal", "idle")]
        row.append(f"{100 * max((cpu_share(it, ['steal']) for it in counts[len(keepers) :]), default=0):.0f}")
        faults = result["writes"]["failed"] + result["reads"]["failed"] if is_timed else result["seconds_with_retries"]
        rows.append([*row, str(faults), waits(sum_of(keepers))])
    what = ["writes' p99, ms", "writes/s"] if is_timed else ["seconds", "records"]
    causes = ["its keepers: stolen, %", "idle, %", "most stolen of an acceptor, %"]
    table(["the slowest shards", *what, *causes, "failed" if is_timed else "seconds with retries", "its leader waited for"], rows)


def between(host: Json, start: float, end: float) -> Counts:
    """How much each count rose. An interval that lies partly within counts in part."""
    rises: Counts = collections.defaultdict(float)
    for (opened, _), (closed, counts) in zip(host["samples"], host["samples"][1:], strict=False):
        if (overlap := min(closed, end) - max(opened, start)) > 0:
            rises["time"] += 1000 * overlap
            for key, count in counts.items():
                rises[key] = max(rises[key], count) if key == "memory" else rises[key] + count * overlap / (closed - opened)
    return dict(rises)


def cpu_share(counts: Counts, states: list[str]) -> float:
    whole = sum(it for key, it in counts.items() if key.startswith("cpu "))
    return sum(counts.get(f"cpu {it}", 0) for it in states) / whole if whole else math.nan


def waits(counts: Counts) -> str:
    times = collections.Counter({key[5:]: it for key, it in counts.items() if key.startswith("wait ")})
    return ", ".join(f"{key} {it / times.total():.0%}" for key, it in times.most_common() if it > 0.01 * times.total())


def pings(counts: Counts) -> str:
    """Each is the upper edge of its bucket."""
    buckets = sorted((PING_STEP ** int(key[5:]), it) for key, it in counts.items() if key.startswith("ping "))
    answered = sum(it for _, it in buckets)

    def edge_of(share: float) -> float:
        return next(edge for at, (edge, _) in enumerate(buckets) if sum(it for _, it in buckets[: at + 1]) >= share * answered)

    return f"{edge_of(0.5):.1f}; {edge_of(0.99):.1f}; {max(0, 1 - answered / counts['pings']):.0%}" if buckets else ""


def roles(hosts: dict[int, Json]) -> list[str]:
    return [role for role in ("keeper", "acceptor", "loader") if any(it["role"] == role for it in hosts.values())]


def sum_of(each: Iterable[Counts]) -> Counts:
    total: Counts = collections.defaultdict(float)
    for counts in each:
        for key, count in counts.items():
            total[key] += count
    return dict(total)


def latency(milliseconds: float | None) -> float:
    """A percentile that falls on a failed request is null."""
    return math.inf if milliseconds is None else milliseconds


def quantile(values: Iterable[float], share: float) -> float:
    ranked = sorted(values)
    return ranked[math.ceil(share * len(ranked)) - 1]


def table(titles: list[str], rows: list[list[str]]) -> None:
    print()
    for row in [titles, ["---"] * len(titles), *rows]:
        print(f"| {' | '.join(row)} |")
