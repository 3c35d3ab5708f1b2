import queue
import threading

from keepers import connect

client = connect()
told: list[queue.SimpleQueue[bytes]] = [queue.SimpleQueue() for _ in range(3)]
watches, threads = [], []
for shard, values in enumerate(told):
    client.metadata = (("blindlog-shard", str(shard)),)
    before = set(threading.enumerate())
    watches.append(client.add_watch_callback("k", lambda it, values=values: values.put(it.events[0].value)))
    threads.append([it for it in set(threading.enumerate()) - before if it.name.startswith("etcd3_watch")])
    assert values.get() == str(shard).encode(), "a watch got another shard"
assert len(set(watches)) == len(told)
# A call without watches is closed when other metadata is used.
client.cancel_watch(watches[1])
client.add_watch_callback("k", lambda _: None)
threads[1][0].join()
assert threads[0][0].is_alive()

assert [it.TTL for it in client.refresh_lease(1)] == [600]
