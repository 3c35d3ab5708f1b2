"""The workloads, the two load generators that make them, and one measured run."""

import collections
import contextlib
import functools
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster import ROOT, cpu_seconds, folder_mib, peak_mib, rates_during, report_of, start_bench, start_load

RECORD_BYTES = 8192
# The mean of sizes from 16 bytes to 1 MiB, among which each doubling is equally likely.
MIXED_BYTES = 94_548
PEAK_MIX = "--mix=overwrite=2,read=1"
# So that the loaded records keep their size for the next workload.
OWN_RECORDS = ["--prefix=mixed", "--records=5000"]

# From records saved a second, to requests a second and the generators' flags.
WORKLOADS: dict[str, Callable[[int], list[Any]]] = {
    "zipf": lambda writes: [writes, "--mix=overwrite"],
    "uniform": lambda writes: [writes, "--mix=overwrite", "--skew=0"],
    "peak": lambda writes: [writes * 3 // 2, PEAK_MIX],
    "clinic": lambda writes: [writes * 4, "--mix=insert=8,overwrite=2,recent=15,read=6,cold=7,patient=2"],
    "insert": lambda writes: [writes, "--mix=insert"],
    "import1": lambda writes: [writes + 10, f"--mix=insert={writes},scan=10", "--connections=1"],
    "import4": lambda writes: [writes + 10, f"--mix=insert={writes},scan=10", "--connections=4"],
    "fhir": lambda writes: [writes * 3 // 2, PEAK_MIX, "--value-size=fhir", "--prefix=fhir"],
    "cas": lambda writes: [writes * 3 // 2, "--mix=overwrite=3,cas=1,read=2"],
    "sizes": lambda writes: [writes * RECORD_BYTES // MIXED_BYTES * 3 // 2, PEAK_MIX, "--value-size=16..1MiB", *OWN_RECORDS],
    "txn": lambda writes: [writes, "--mix=replace=1,overwrite=2,read=1"],
    "bursts": lambda writes: [100, PEAK_MIX, f"--burst-rate={writes * 3 // 2}", "--burst-every=2500ms", "--burst-for=1s"],
    "one-connection": lambda writes: [writes, "--mix=overwrite", "--connections=1"],
    "watchers": lambda writes: [writes * 3 // 2, PEAK_MIX, "--watchers=1000"],
}


def over_records(records, flags):
    return flags if any(flag.startswith("--records") for flag in flags) else [*flags, f"--records={records}"]


@functools.cache
def build_stock_client():
    binary = ROOT / "target/traffic"
    subprocess.run(["go", "build", "-o", binary, "./traffic"], cwd=ROOT / "verify", check=True)
    return binary


CLIENTS = {"bench": lambda args: [args.binary, "bench"], "stock": lambda args: [build_stock_client()]}


def load(args, cluster, records, writes=25_000):
    """A store begins to reclaim space once it has as much garbage as live records, and its first pass is
    its hardest. So this makes half as much again. etcd reclaims nothing unless it is asked, in its favour."""

    def run(*flags):
        report = report_of(*start_bench(args, cluster, *WORKLOADS["zipf"](writes), "--warm-up=0s", *flags))
        if report["wrong_answers"] or any(sweep["unanswered"] for sweep in report["sweeps"]):
            raise RuntimeError(f"the load failed: {report['sweeps']} {report['first_wrong_answers']}")
        return report

    run(f"--load={records}", "--duration=0s")
    garbage_bytes = 0
    while not args.etcd and garbage_bytes < 1.5 * records * RECORD_BYTES:
        garbage_bytes += run(f"--records={records}", "--duration=3s")["saved_bytes"]
    cluster.settle()


def measure(args, cluster, generator, rate, flags, fault=None, beside=None, cold=False, probe=collections.Counter):
    """The generator's report, and what the kernel and `probe` counted meanwhile."""
    if fault:
        fault, seconds = fault.split("@")
        threading.Timer(float(seconds), cluster.inflict, [fault]).start()
    process, files = start_load(generator, cluster, rate, *flags)
    if beside:
        modest = start_bench(args, cluster, *beside.split(), "--prefix=modest", "--connections=30")
    cpu, own_cpu, disk, probed, folders = [], [], [], [], collections.Counter()
    while process.poll() is None:
        cpu.append((time.time(), cpu_seconds(cluster.pids)))
        own_cpu.append((time.time(), cpu_seconds({"generator": process.pid})))
        disk.append((time.time(), megabytes_moved(cluster.pids)))
        probed.append((time.time(), probe()))
        folders |= folder_mib(cluster)
        if cold:
            evict_keepers(cluster)
        time.sleep(0.4)
    report = report_of(process, files)
    cores = rates_during(report, cpu)
    done = report["writes_per_second"] + report["reads_per_second"] + report.get("writes_without_effect", 0) / report["seconds"]
    return report | {
        "cores": cores,
        "cpu_microseconds": cores.get("all", 0) / max(done, 1) * 1e6,
        "generator_cores": rates_during(report, own_cpu).get("all", 0),
        "disk_mb_per_second": rates_during(report, disk),
        "probed": rates_during(report, probed),
        "beside": report_of(*modest) if beside else None,
        "peak_mib": max(map(peak_mib, cluster.pids.values())),
        "folder_mib": folders,
        "leaders": cluster.elections(),
    }


def megabytes_moved(pids):
    """To and from the disk, by role."""
    megabytes = collections.Counter()
    for node, pid in list(pids.items()):
        with contextlib.suppress(OSError):
            counts = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
            for verb in ["write", "read"]:
                megabytes[f"{node.split('-')[0]}s {verb}"] += int(counts[f"{verb}_bytes"]) / 1e6
    return megabytes


def evict_keepers(cluster):
    for file in cluster.data.glob("keeper*/**/*"):
        with contextlib.suppress(OSError), file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
