"""How long a disk makes seven acceptors wait at the peak, with no cluster beside it."""

import bisect
import contextlib
import mmap
import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from roofline import PIECE_BYTES

RECORD_BYTES = 8 << 10
ACCEPTORS = 7
# An acceptor's third of 40,000 records of 8 KiB a second, in pieces.
BATCHES_PER_SECOND = 430


@contextlib.contextmanager
def piece_of_noise() -> Iterator[memoryview]:
    """From a huge page, as the nodes write."""
    with mmap.mmap(-1, 2 << 20, mmap.MAP_PRIVATE) as page:
        page.madvise(mmap.MADV_HUGEPAGE)
        page.write(os.urandom(PIECE_BYTES))
        with memoryview(page)[:PIECE_BYTES] as piece:
            yield piece


@contextlib.contextmanager
def direct_file(path: str) -> Iterator[int]:
    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    try:
        yield file
    finally:
        os.close(file)


def vote(path: str, began: float, seconds: float) -> list[float]:
    """One acceptor. Each batch syncs its fragments beside a journal record, and every other one is
    followed by a piece of compaction. Returns how long after it was due each was durable."""

    def write(file: int, data: memoryview, offset: int) -> None:
        os.pwrite(file, data, offset)
        os.fdatasync(file)

    with contextlib.ExitStack() as stack:
        piece = stack.enter_context(piece_of_noise())
        record = stack.enter_context(piece[:RECORD_BYTES])
        values, journal, survivors = (stack.enter_context(direct_file(f"{path}.{kind}")) for kind in range(3))
        journalist, compactor = (stack.enter_context(ThreadPoolExecutor(1)) for _ in range(2))
        dues = [began + batch / BATCHES_PER_SECOND for batch in range(int(seconds * BATCHES_PER_SECOND))]
        waits: list[float] = []
        while (first := len(waits)) < len(dues):
            time.sleep(max(dues[first] - time.time(), 0))
            # All that came during one sync share the next.
            group = range(first, bisect.bisect(dues, time.time(), lo=first + 1))
            recorded = journalist.submit(write, journal, record, first % 64 * RECORD_BYTES)
            for batch in group:
                os.pwrite(values, piece, batch * PIECE_BYTES)
            os.fdatasync(values)
            recorded.result()
            waits += [time.time() - dues[batch] for batch in group]
            for batch in group[first % 2 :: 2]:
                compactor.submit(os.pwrite, survivors, piece, batch // 2 * PIECE_BYTES)
        return waits


def waits_at_the_peak(folder: Path, seconds: float) -> dict[str, list[float]]:
    """The sorted waits of seven acceptors in ms: into new blocks, and then over those."""
    with tempfile.TemporaryDirectory(dir=folder) as own, ProcessPoolExecutor(ACCEPTORS) as pool:

        def waits() -> list[float]:
            began = time.time() + 0.3
            runs = [pool.submit(vote, f"{own}/{node}", began + node / 3000, seconds / 2) for node in range(ACCEPTORS)]
            return sorted(wait * 1000 for run in runs for wait in run.result())

        return {"new": waits(), "over": waits()}
