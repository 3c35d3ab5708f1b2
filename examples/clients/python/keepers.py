"""Connects the etcd3 package to blindlog, so that each write is applied once."""

import itertools
import os
import time
import uuid
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import etcd3
import grpc

# An id is remembered for ten minutes, so the tries must end well before that.
PATIENCE_SECONDS, TRY_SECONDS = 300, 10
PASSING = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL", "UNKNOWN"}


def uuid7() -> str:
    """It carries its time, so a try that comes too late is refused. Python 3.14 has uuid.uuid7."""
    return str(uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | uuid.uuid4().int % (1 << 76)))


class Once:
    """Stands in for the KV stub. It gives a call an id, and sends it to one keeper after another until it is answered."""

    def __init__(self, stubs: list[Any]) -> None:
        self.stubs, self.turns = stubs, itertools.count()

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def call(request: object, timeout: float | None = None, **_: object) -> Any:
            metadata = [("blindlog-request-id", uuid7())]
            end, pause = time.monotonic() + min(timeout or PATIENCE_SECONDS, PATIENCE_SECONDS), 0.05
            for turn in itertools.count(next(self.turns)):
                send = getattr(self.stubs[turn % len(self.stubs)], method)
                try:
                    return send(request, min(TRY_SECONDS, end - time.monotonic()), metadata=metadata)
                except grpc.RpcError as error:
                    is_passing = error.code().name in PASSING or "too many request" in error.details()
                    if not is_passing or time.monotonic() + pause > end:
                        raise
                time.sleep(pause)
                pause = min(2 * pause, 2)

        return call


def connect() -> Any:
    """Reads the variables that etcdctl does. Watches go to the first keeper."""
    clients = [
        etcd3.client(
            host=keeper.hostname,
            port=keeper.port,
            ca_cert=os.environ["ETCDCTL_CACERT"],
            cert_cert=os.environ["ETCDCTL_CERT"],
            cert_key=os.environ["ETCDCTL_KEY"],
            timeout=PATIENCE_SECONDS,
        )
        for keeper in map(urlsplit, os.environ["ETCDCTL_ENDPOINTS"].split(","))
    ]
    clients[0].kvstub = Once([client.kvstub for client in clients])
    return clients[0]
