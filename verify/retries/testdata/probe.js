import assert from "node:assert";

import { InterceptingCall } from "@grpc/grpc-js";

import { connect } from "./keepers.js";

const client = connect();
function start(metadata, listener, next) {
  metadata.set("blindlog-user", "a&b");
  next(metadata, listener);
}
const nameUser = (options, nextCall) => new InterceptingCall(nextCall(options), { start });
await client.put("k").value("v").options({ interceptors: [nameUser] });
await assert.rejects(client.get("k").exec(), /permission denied/);
client.close();
