import asyncio

from aio_keepers import connect


async def main():
    kv = connect()
    await kv.put("k", "v")
    told = await asyncio.gather(kv.get("k"), return_exceptions=True)
    assert "permission denied" in str(told)


asyncio.run(main())
