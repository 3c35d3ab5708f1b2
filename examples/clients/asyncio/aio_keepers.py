"""Connects the etcd3aio package to blindlog, so that each write is applied once."""

import asyncio
import itertools
import os
import time
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import grpc
from etcd3aio.kv import KVService

# An id is remembered for ten minutes, so the tries must end well before that.
PATIENCE_SECONDS, TRY_SECONDS = 300, 10
PASSING = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL", "UNKNOWN"}


def uuid7() -> str:
    """It carries its time, so a try that comes too late is refused. Python 3.14 has uuid.uuid7."""
    return str(uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | uuid.uuid4().int % (1 << 76)))


class Once:
    """Stands in for a channel. It gives a call an id, and sends it to one keeper after another until it is answered."""

    def __init__(self, channels: list[Any]) -> None:
        self.channels, self.turns = channels, itertools.count()

    def unary_unary(self, method: str, **codecs: object) -> Callable[..., Awaitable[Any]]:
        senders = [channel.unary_unary(method, **codecs) for channel in self.channels]

        # The library enforces a caller's timeout by itself.
        async def call(request: object, **_: object) -> Any:
            metadata = [("blindlog-request-id", uuid7())]
            end, pause = time.monotonic() + PATIENCE_SECONDS, 0.05
            for turn in itertools.count(next(self.turns)):
                try:
                    return await senders[turn % len(senders)](request, timeout=TRY_SECONDS, metadata=metadata)
                except grpc.aio.AioRpcError as error:
                    is_passing = error.code().name in PASSING or "too many request" in error.details()
                    if not is_passing or time.monotonic() > end:
                        raise
                await asyncio.sleep(pause)
                pause = min(2 * pause, 2)

        return call


def connect() -> Any:
    """Reads the variables that etcdctl does."""
    files = (Path(os.environ[f"ETCDCTL_{name}"]).read_bytes() for name in ("CACERT", "KEY", "CERT"))
    identity = grpc.ssl_channel_credentials(*files)
    keepers = os.environ["ETCDCTL_ENDPOINTS"].split(",")
    channels = [grpc.aio.secure_channel(urlsplit(keeper).netloc, identity) for keeper in keepers]
    # The library's own retries would each get a new id.
    return KVService(Once(channels), max_attempts=1)
