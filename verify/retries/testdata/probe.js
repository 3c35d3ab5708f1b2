import assert from "node:assert";

import { connect } from "./keepers.js";

const client = connect();
await client.put("k").value("v");
await assert.rejects(client.get("k").exec(), /permission denied/);
client.close();
