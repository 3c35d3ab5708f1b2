// Connects the etcd3 package to blindlog, so that each write is applied once.

import { AsyncLocalStorage } from "node:async_hooks";
import { readFileSync } from "node:fs";

import { InterceptingCall } from "@grpc/grpc-js";
import { ExponentialBackoff, handleWhen, noop, retry } from "cockatiel";
import { Etcd3, GRPCResourceExhastedError, GRPCUnknownError, isRecoverableError } from "etcd3";
// It carries its time, so a try that comes too late is refused.
import { v7 as uuid7 } from "uuid";

// An id is remembered for ten minutes, so the tries must end well before that.
const PATIENCE_MS = 300_000;
const TRY_MS = 10_000;

// The id of the call that is being tried, and when to give up on it.
const current = new AsyncLocalStorage();

function isPassing(error) {
  if (/too many request|request timed out|etcdserver: no leader/.test(error.message)) return true;
  // It is the code of some broken connections, but also of any answer through etcd's proxy.
  if (error instanceof GRPCUnknownError) return !error.message.includes("etcdserver:");
  return isRecoverableError(error) && !(error instanceof GRPCResourceExhastedError);
}

const retries = retry(
  handleWhen((error) => isPassing(error) && Date.now() < current.getStore().end),
  { backoff: new ExponentialBackoff({ initialDelay: 50, maxDelay: 2000 }) },
);

// It goes after the call's own interceptors, which would replace a default one.
function withId(call) {
  if (call.methodDefinition.responseStream) return call;
  const { id } = current.getStore();
  const start = (metadata, listener, next) => {
    metadata.set("blindlog-request-id", id);
    // `etcd grpc-proxy` forwards no other field.
    const ours = Object.entries(metadata.getMap()).filter(([name]) => name.startsWith("blindlog-"));
    metadata.set("token", new URLSearchParams(ours).toString());
    next(metadata, listener);
  };
  const addId = (options, nextCall) => new InterceptingCall(nextCall(options), { start });
  const interceptors = [...(call.callOptions.interceptors ?? []), addId];
  return { ...call, callOptions: { ...call.callOptions, interceptors } };
}

// Reads the variables that etcdctl does.
export function connect() {
  const file = (name) => readFileSync(process.env[`ETCDCTL_${name}`]);
  return new Etcd3({
    hosts: process.env.ETCDCTL_ENDPOINTS.split(","),
    credentials: { rootCertificate: file("CACERT"), privateKey: file("KEY"), certChain: file("CERT") },
    grpcOptions: {
      callInvocationTransformer: withId,
      // With a limit, a write whose answer is larger would be applied and yet fail.
      "grpc.max_receive_message_length": -1,
      // Only pings tell a watch that its keeper has frozen.
      "grpc.keepalive_time_ms": 10_000,
      "grpc.keepalive_timeout_ms": 5_000,
    },
    defaultCallOptions: ({ isStream }) => (isStream ? {} : { deadline: Date.now() + TRY_MS }),
    faultHandling: {
      global: {
        execute: (call) => current.run({ id: uuid7(), end: Date.now() + PATIENCE_MS }, () => retries.execute(call)),
      },
      // The library's circuit breakers would end the tries during a failover.
      host: () => noop,
    },
  });
}
