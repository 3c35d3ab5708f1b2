import assert from "node:assert";
import { once } from "node:events";

import { InterceptingCall } from "@grpc/grpc-js";

import { connect } from "./keepers.js";

const client = connect();
const start = (metadata, listener, next) => (metadata.set("blindlog-request-id", "own"), next(metadata, listener));
const options = { interceptors: [(it, nextCall) => new InterceptingCall(nextCall(it), { start })] };
const lease = client.namespace("").lease(600, { autoKeepAlive: false });
assert.equal(String((await lease.put("k").value("v").options(options).exec()).prev_kv.value), "own");
await assert.rejects(lease.put("late").value("v").exec(), /lease not found/);
assert(lease.revoked());

// The second watch's event comes after one for the first, which was cancelled.
const compacted = once(client.watch().key("k").startRevision("1").watcher(), "error");
const live = client.watch().key("k").watcher();
live.once("connected", () => live.on("disconnected", assert.fail));
await Promise.all([compacted, once(live, "put")]);
live.removeAllListeners("disconnected");

await once(client.lease(600), "keepaliveSucceeded");
const methods = [];
const noting = (it, nextCall) => (methods.push(it.method_definition.path), new InterceptingCall(nextCall(it)));
await client.lease(600, { autoKeepAlive: false, interceptors: [noting] }).keepaliveOnce();
assert(methods.includes("/etcdserverpb.Lease/LeaseKeepAlive"));
// The other keeper refuses this one once.
await client.lease(603, { autoKeepAlive: false }).keepaliveOnce();

// These are never granted. They come last, since their tries go on, and their errors close channels.
await assert.rejects(client.lease(60).keepaliveOnce({ deadline: Date.now() + 100 }), /not granted yet/);
await assert.rejects(client.lease(60).put("k").options({ deadline: Date.now() + 100 }).exec(), /not granted yet/);
await assert.rejects(client.lease(60).revoke({ deadline: Date.now() + 100 }), /not granted yet/);
process.exit(0);
