"""Saves readings from eight monitors until its input ends, and prints each one's key and revision."""

import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from keepers import connect

client, ended = connect(), threading.Event()


def feed(monitor: int) -> None:
    for reading in itertools.count():
        key = f"feed/python/{monitor}.{reading}"
        print(f"{key} {client.put(key, '72').header.revision}\n", end="", flush=True)
        if ended.wait(0.01):
            return


with ThreadPoolExecutor(8) as threads:
    feeds = threads.map(feed, range(8))
    sys.stdin.read()
    ended.set()
    list(feeds)
