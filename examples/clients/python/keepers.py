"""Connects the etcd3 package to blindlog, so that each write is applied once."""

import itertools
import os
import queue
import re
import threading
import time
import uuid
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import urlencode, urlsplit

import etcd3
import grpc
from etcd3 import etcdrpc

# An id is remembered for ten minutes, so the tries must end well before that.
PATIENCE_SECONDS, TRY_SECONDS = 300, 10
RENEWAL_SECONDS = 1
PASSING = {"UNAVAILABLE", "DEADLINE_EXCEEDED", "CANCELLED", "INTERNAL"}
OPTIONS = [
    # With a limit, a write whose answer is larger would be applied and yet fail.
    ("grpc.max_receive_message_length", -1),
    # Only pings tell a watch that its keeper has frozen.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 5_000),
    ("grpc.http2.ping_timeout_ms", 5_000),
    ("grpc.http2.max_pings_without_data", 0),
]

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


def renew(stubs: list[Any], renewals: list[Any], seconds: float, metadata: Metadata) -> Any:
    """After each second of silence, every keeper without a call gets one. A call stays, since it may only be slow."""
    calls: dict[Any, Any] = {}
    outcomes: queue.SimpleQueue[tuple[Any, Any]] = queue.SimpleQueue()
    end = time.monotonic() + seconds

    def read(stub: Any, call: Any) -> None:
        try:
            outcomes.put((stub, list(call)))
        except Exception as error:
            outcomes.put((stub, error))

    def send(stub: Any) -> None:
        calls[stub] = stub.LeaseKeepAlive(iter(renewals), end - time.monotonic(), metadata=metadata)
        threading.Thread(target=read, args=(stub, calls[stub]), daemon=True).start()

    try:
        send(stubs[0])
        while True:
            try:
                stub, outcome = outcomes.get(timeout=RENEWAL_SECONDS)
            except queue.Empty:
                for stub in stubs:
                    if stub not in calls:
                        send(stub)
                continue
            del calls[stub]
            if isinstance(outcome, list):
                return outcome
            if not (calls and isinstance(outcome, grpc.RpcError) and is_passing(outcome)):
                raise outcome
    finally:
        for call in calls.values():
            call.cancel()


class Once:
    """Stands in for a stub. It gives a call an id, and sends it to one keeper after another until it is answered."""

    def __init__(self, stubs: list[Any]) -> None:
        self.stubs, self.turns = stubs, itertools.count()

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def call(request: Any, timeout: float | None = None, metadata: Metadata = None, **_: object) -> Any:
            metadata = with_id(metadata)
            renewals = list(request) if method == "LeaseKeepAlive" else None
            end, pause = time.monotonic() + min(timeout or PATIENCE_SECONDS, PATIENCE_SECONDS), 0.05
            try_seconds = TRY_SECONDS
            for turn in itertools.count(next(self.turns)):
                first = turn % len(self.stubs)
                try:
                    seconds = min(try_seconds, end - time.monotonic())
                    if renewals is not None:
                        return renew(self.stubs[first:] + self.stubs[:first], renewals, seconds, metadata)
                    return getattr(self.stubs[first], method)(request, seconds, metadata=metadata)
                except grpc.RpcError as error:
                    if not is_passing(error):
                        raise
                    if time.monotonic() + pause > end:
                        raise unknown_outcome() from error
                    if error.code().name == "DEADLINE_EXCEEDED":
                        # It may be too large to cross its link in that time.
                        try_seconds *= 2
                time.sleep(pause)
                pause = min(2 * pause, 2)

        return call


class Watches:
    """Stands in for the Watch stub. It makes each call at a keeper that has just answered."""

    def __init__(self, owner: "Watchers", metadata: Metadata) -> None:
        self.owner, self.metadata, self.is_closed = owner, metadata, False
        self.call: Any = None
        self.turns = itertools.count(owner.last_turn)

    def Watch(self, requests: object, **_: object) -> Any:
        for turn in self.turns:
            channel = self.owner.clients[turn % len(self.owner.clients)].channel
            if self.is_closed:
                # Nothing else ends the library's thread.
                raise SystemExit
            try:
                etcdrpc.ClusterStub(channel).MemberList(etcdrpc.MemberListRequest(), TRY_SECONDS)
            except grpc.RpcError as error:
                time.sleep(0.2)
                if is_passing(error):
                    continue
            self.owner.last_turn = turn
            self.call = etcdrpc.WatchStub(channel).Watch(requests, metadata=self.metadata)
            if self.is_closed:
                self.call.cancel()
            return self.call

    def close(self) -> None:
        self.is_closed = True
        if self.call is not None:
            self.call.cancel()


class Watchers:
    """Stands in for the watcher. Metadata such as `blindlog-shard` holds for a whole call, so each has its own."""

    def __init__(self, clients: list[Any]) -> None:
        self.clients, self.lock, self.numbers = clients, threading.Lock(), itertools.count()
        self.open: dict[int, tuple[Watches, Any]] = {}
        # A new call starts at the keeper that answered last.
        self.last_turn = 0

    def add_callback(self, *arguments: object, **options: object) -> int:
        metadata = sorted(it for it in self.clients[0].metadata or () if it[0] != "blindlog-request-id")
        with self.lock:
            number = None
            for other, (stub, watcher) in list(self.open.items()):
                if stub.metadata == metadata:
                    number = other
                elif not watcher._callbacks:
                    del self.open[other]
                    stub.close()
            if number is None:
                number, stub = next(self.numbers), Watches(self, metadata)
                self.open[number] = stub, etcd3.watch.Watcher(stub, timeout=PATIENCE_SECONDS)
            # Two calls may use the same id.
            return number * 2**64 + int(self.open[number][1].add_callback(*arguments, **options))

    def cancel(self, watch: int) -> None:
        number, watch_id = divmod(watch, 2**64)
        if found := self.open.get(number):
            found[1].cancel(watch_id)


def connect() -> Any:
    """Reads the variables that etcdctl does. A watch whose keeper fails gets an error: make it again."""
    clients = [
        etcd3.client(
            host=keeper.hostname,
            port=keeper.port,
            ca_cert=os.environ["ETCDCTL_CACERT"],
            cert_cert=os.environ["ETCDCTL_CERT"],
            cert_key=os.environ["ETCDCTL_KEY"],
            timeout=PATIENCE_SECONDS,
            grpc_options=OPTIONS,
        )
        for keeper in map(urlsplit, os.environ["ETCDCTL_ENDPOINTS"].split(","))
    ]
    for stub in "kvstub", "leasestub", "clusterstub", "maintenancestub":
        setattr(clients[0], stub, Once([getattr(client, stub) for client in clients]))
    clients[0].watcher = Watchers(clients)
    return clients[0]
