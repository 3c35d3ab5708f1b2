import queue
import threading

import keepers

client = keepers.connect()
# So no keeper is passed over for being slow.
usual, keepers.TRY_SECONDS = keepers.TRY_SECONDS, keepers.PATIENCE_SECONDS
told = [queue.SimpleQueue() for _ in range(3)]
watches, threads = [], []
for shard, values in enumerate(told):
    client.metadata = (("blindlog-shard", str(shard)),)
    before = set(threading.enumerate())
    watches.append(client.add_watch_callback("k", lambda it, values=values: values.put(it.events[0])))
    threads.append([it for it in set(threading.enumerate()) - before if it.name.startswith("etcd3_watch")])
    event = values.get()
    assert event.value == str(shard).encode(), "a watch got another shard"
    assert event.version == 1, "a watch went back to the keeper that had failed"
assert len(set(watches)) == len(told)
# A call without watches is closed when other metadata is used.
client.cancel_watch(watches[1])
client.add_watch_callback("k", lambda _: None)
threads[1][0].join()
assert threads[0][0].is_alive()

keepers.TRY_SECONDS = usual
assert [it.TTL for it in client.refresh_lease(1)] == [600]
# The other keeper refuses this one once.
assert [it.TTL for it in client.refresh_lease(3)] == [600]
