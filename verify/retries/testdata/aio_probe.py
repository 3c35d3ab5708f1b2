import asyncio

import aio_keepers


async def main():
    kv = aio_keepers.connect()
    await kv.put("k", "v")
    told = await asyncio.gather(kv.get("k"), return_exceptions=True)
    assert "permission denied" in str(told)
    aio_keepers.PATIENCE_SECONDS = 0.5
    told = await asyncio.gather(kv.delete("k"), return_exceptions=True)
    assert "the outcome is unknown" in str(told), told


asyncio.run(main())
