// Saves readings from eight monitors until its input ends, and prints each one's key and revision.

import { setTimeout } from "node:timers/promises";

import { connect } from "./keepers.js";

const client = connect();
process.stdin.resume();

async function feed(_, monitor) {
  for (let reading = 0; reading === 0 || !process.stdin.readableEnded; reading++) {
    const key = `feed/node/${monitor}.${reading}`;
    console.log(key, (await client.put(key).value("72")).header.revision);
    await setTimeout(10);
  }
}

await Promise.all(Array.from({ length: 8 }, feed));
client.close();
