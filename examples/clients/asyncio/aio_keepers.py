"""Connects the etcd3aio package to blindlog, so that each write is applied once."""

import asyncio
import itertools
import os
import re
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

import grpc
from etcd3aio.kv import KVService

# An id is remembered for ten minutes, so the tries must end well before that.
PATIENCE_SECONDS, TRY_SECONDS = 300, 10
PASSING = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL"}
# With a limit, a write whose answer is larger would be applied and yet fail.
OPTIONS = [("grpc.max_receive_message_length", -1)]

Metadata = Sequence[tuple[str, str]] | None


def uuid7() -> str:
    """It carries its time, so a try that comes too late is refused. Python 3.14 has uuid.uuid7."""
    return str(uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | uuid.uuid4().int % (1 << 76)))


def with_id(metadata: Metadata) -> Metadata:
    """The token repeats blindlog's fields, since `etcd grpc-proxy` forwards no other."""
    fields = list(metadata or ())
    if "blindlog-request-id" not in dict(fields):
        fields.append(("blindlog-request-id", uuid7()))
    return [*fields, ("token", urlencode([it for it in fields if it[0].startswith("blindlog-")]))]


def is_passing(error: Any) -> bool:
    code, text = error.code().name, error.details() or ""
    if code in PASSING or re.search("too many request|request timed out|etcdserver: no leader", text):
        return True
    # It is the code of some broken connections, but also of any answer through etcd's proxy.
    return code == "UNKNOWN" and "etcdserver:" not in text


def unknown_outcome() -> Any:
    """The last try's own error may say that it had no effect, though an earlier try had."""
    none = grpc.aio.Metadata()
    return grpc.aio.AioRpcError(grpc.StatusCode.DEADLINE_EXCEEDED, none, none, "the outcome is unknown")


class Once:
    """Stands in for a channel. It gives a call an id, and sends it to one keeper after another until it is answered."""

    def __init__(self, channels: list[Any]) -> None:
        self.channels, self.turns = channels, itertools.count()

    def unary_unary(self, method: str, **codecs: object) -> Callable[..., Awaitable[Any]]:
        senders = [channel.unary_unary(method, **codecs) for channel in self.channels]

        # The library enforces a caller's timeout by itself.
        async def call(request: object, metadata: Metadata = None, **_: object) -> Any:
            metadata = with_id(metadata)
            end, pause, try_seconds = time.monotonic() + PATIENCE_SECONDS, 0.05, TRY_SECONDS
            for turn in itertools.count(next(self.turns)):
                try:
                    seconds = min(try_seconds, end - time.monotonic())
                    return await senders[turn % len(senders)](request, timeout=seconds, metadata=metadata)
                except grpc.aio.AioRpcError as error:
                    if not is_passing(error):
                        raise
                    if time.monotonic() > end:
                        raise unknown_outcome() from error
                    if error.code().name == "DEADLINE_EXCEEDED":
                        # It may be too large to cross its link in that time.
                        try_seconds *= 2
                await asyncio.sleep(pause)
                pause = min(2 * pause, 2)

        return call


def connect() -> Any:
    """Reads the variables that etcdctl does."""
    files = (Path(os.environ[f"ETCDCTL_{name}"]).read_bytes() for name in ("CACERT", "KEY", "CERT"))
    identity = grpc.ssl_channel_credentials(*files)
    keepers = os.environ["ETCDCTL_ENDPOINTS"].split(",")
    channels = [grpc.aio.secure_channel(urlsplit(keeper).netloc, identity, OPTIONS) for keeper in keepers]
    # The library's own retries would each get a new id.
    return KVService(Once(channels), max_attempts=1)
