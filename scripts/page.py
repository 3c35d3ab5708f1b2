"""Turns the runs of `scripts/performance` into docs/performance.md."""

from runs import Run

ETCD_VERSION = "v3.7.5"
SECONDS = 4
HOLD_SECONDS = 600
RECORDS = 200_000
PEAK_RECORDS = 700_000
# Thousands of records a second, and a title. Those that make the store grow come last.
TRAFFIC = {
    "peak": (40, "Zipf overwrites, and a read to two writes"),
    "watchers": (40, "The same with 1,000 watchers"),
    "cas": (40, "A quarter are compare-and-swaps on 100 keys"),
    "fhir": (40, "FHIR sizes, with a median of 836 bytes"),
    "sizes": (40, "As many bytes, in sizes from 16 bytes to 1 MiB"),
    "txn": (40, "Half are in transactions with range deletes"),
    "clinic": (25, "25,000 a second, mostly new, with three reads each"),
    "import4": (40, "An import on four connections, and ten scans of 4 MB a second"),
    "import1": (40, "The same on one connection"),
}


def text(runs: list[Run]) -> str:
    raise NotImplementedError
