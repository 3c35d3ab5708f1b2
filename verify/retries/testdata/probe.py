import grpc
from etcd3 import etcdrpc
from keepers import connect

client = connect()
client.metadata = (("blindlog-user", "a&b"),)
client.put("k", "v")
client.lease(15)
assert [it.TTL for it in client.refresh_lease(7)] == [15]
client.watch("k")
try:
    told = client.get("k")
except grpc.RpcError as error:
    told = error.details()
assert "permission denied" in told
try:
    told = client.kvstub.DeleteRange(etcdrpc.DeleteRangeRequest(key=b"k"), 2)
except grpc.RpcError as error:
    told = error.details()
assert told == "the outcome is unknown", told
client.metadata = (("blindlog-request-id", "own"),)
client.compact(1)
