"""Saves readings from eight monitors until its input ends, and prints each one's key and revision."""

import asyncio
import itertools
import sys

from aio_keepers import connect


async def main() -> None:
    kv, ended = connect(), asyncio.create_task(asyncio.to_thread(sys.stdin.read))

    async def feed(monitor: int) -> None:
        for reading in itertools.count():
            key = f"feed/asyncio/{monitor}.{reading}"
            print(key, (await kv.put(key, "72")).header.revision, flush=True)
            await asyncio.sleep(0.01)
            if ended.done():
                return

    await asyncio.gather(*map(feed, range(8)))


asyncio.run(main())
