import assert from "node:assert";
import { once } from "node:events";
import { createServer } from "node:net";

import { InterceptingCall } from "@grpc/grpc-js";

import { connect } from "./keepers.js";

const client = connect();
function withField(name, value) {
  function start(metadata, listener, next) {
    metadata.set(name, value);
    next(metadata, listener);
  }
  return { interceptors: [(options, nextCall) => new InterceptingCall(nextCall(options), { start })] };
}
await client.put("k").value("v").options(withField("blindlog-user", "a&b"));
await client.kv.compact({ revision: 1 }, withField("blindlog-request-id", "own"));
await assert.rejects(client.get("k").exec(), /permission denied/);
const lease = client.namespace("a/").namespace("b/").lease(15, { autoKeepAlive: false });
assert.equal((await lease.keepaliveOnce()).TTL, "15");
// No delete is ever answered. The tries must end with the caller's deadline, and not after five minutes.
const deadline = new Date(Date.now() + 500);
const late = setTimeout(() => assert.fail("a call went on past its deadline"), 30_000);
await assert.rejects(client.delete().key("k").options({ deadline }).exec(), /the outcome is unknown/);
// The error of a grant is final, though its kind may pass.
const ungranted = client.lease(15, { autoKeepAlive: false, deadline });
await assert.rejects(ungranted.keepaliveOnce(), /the outcome is unknown/);
clearTimeout(late);
client.close();

// This keeper takes connections, and never finishes a handshake.
const frozen = createServer().listen(0, "127.0.0.1");
await once(frozen, "listening");
process.env.ETCDCTL_ENDPOINTS = `https://127.0.0.1:${frozen.address().port}`;
setTimeout(() => assert.fail("a watch waits for a frozen keeper"), 60_000);
const alone = connect();
await once(alone.watch().key("k").watcher(), "disconnected");
await new Promise(setImmediate);
// With no other keeper, it is not passed over.
await alone.watchClient.watch();
process.exit(0);
