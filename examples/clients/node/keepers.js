// Connects the etcd3 package to blindlog, so that each write is applied once.

import { AsyncLocalStorage } from "node:async_hooks";
import { readFileSync } from "node:fs";

import { connectivityState, InterceptingCall, status } from "@grpc/grpc-js";
import { DelegateBackoff, handleWhen, retry } from "cockatiel";
import { Etcd3, EtcdLeaseInvalidError, isRecoverableError } from "etcd3";
import { GRPCDeadlineExceededError, GRPCResourceExhastedError, GRPCUnavailableError, GRPCUnknownError } from "etcd3";
// It carries its time, so a try that comes too late is refused.
import { v7 as uuid7 } from "uuid";

// An id is remembered for ten minutes, so the tries must end well before that.
const PATIENCE_MS = 300_000;
const TRY_MS = 10_000;
const CONNECT_MS = 5000;
const SHUNNED_MS = 1000;
const RENEWAL_MS = 1000;

// The id of the call that is being tried, when to give up on it, and how long a try may take.
const current = new AsyncLocalStorage();

function isPassing(error) {
  if (/too many request|request timed out|etcdserver: no leader/.test(error.message)) return true;
  // It is the code of some broken connections, but also of any answer through etcd's proxy.
  if (error instanceof GRPCUnknownError) return !error.message.includes("etcdserver:");
  return isRecoverableError(error) && !(error instanceof GRPCResourceExhastedError);
}

const timeLeft = () => current.getStore().end - Date.now();
const pause = ({ attempt }) => Math.min(Math.random() * Math.min(50 * 2 ** attempt, 2000), timeLeft());
const retries = retry(
  handleWhen((error) => isPassing(error) && timeLeft() > 0),
  { backoff: new DelegateBackoff(pause) },
);
retries.onRetry(({ error }) => {
  // It may be too large to cross its link in that time.
  if (error instanceof GRPCDeadlineExceededError) current.getStore().eachMs *= 2;
});

async function persist(call) {
  try {
    return await current.run({ id: uuid7(), end: Date.now() + PATIENCE_MS, eachMs: TRY_MS }, () => retries.execute(call));
  } catch (error) {
    // The last try's own error may say that it had no effect, though an earlier try had.
    throw isPassing(error) ? new GRPCDeadlineExceededError("the outcome is unknown", { cause: error }) : error;
  }
}

// The caller's deadline is for all tries together.
function endOfTry(options) {
  const tries = current.getStore();
  tries.end = Math.min(tries.end, options?.deadline ?? Infinity);
  return Math.min(tries.end, Date.now() + tries.eachMs);
}

// The library picks keepers at random. This has it pass over one that was just found unreachable.
function shunning(keepers) {
  const keeper = { failedAt: -Infinity };
  keepers.push(keeper);
  const isShunned = (it) => performance.now() - it.failedAt < SHUNNED_MS;
  async function execute(call) {
    if (isShunned(keeper) && !keepers.every(isShunned)) throw new GRPCUnavailableError("no keeper is in reach");
    try {
      return await call();
    } catch (error) {
      if (error instanceof GRPCUnavailableError && !error.message.includes("etcdserver:")) keeper.failedAt = performance.now();
      throw error;
    }
  }
  return { execute };
}

// It goes after the call's own interceptors, which would replace a default one.
function intercepted(call, interceptor, options = {}) {
  const interceptors = [...(call.callOptions.interceptors ?? []), interceptor];
  return { ...call, callOptions: { ...call.callOptions, ...options, interceptors } };
}

// A stream has no deadline, and a frozen keeper gets no pings while the handshake with it lasts.
function withConnectLimit(call) {
  return intercepted(call, (options, nextCall) => {
    const stream = new InterceptingCall(nextCall(options));
    const check = () => {
      if (call.channel.getConnectivityState(false) !== connectivityState.CONNECTING) return;
      stream.cancelWithStatus(status.UNAVAILABLE, "the keeper takes no connection");
    };
    setTimeout(check, CONNECT_MS).unref();
    return stream;
  });
}

// Sends a renewal that goes unanswered to the other keepers too. The call stays, since its link may only be slow.
function withOtherKeepers(call, hosts) {
  return intercepted(call, (options, nextCall) => {
    let metadata, caller, overdue;
    let others = [];
    function stopWaiting() {
      clearTimeout(overdue);
      overdue = undefined;
      for (const other of others) other.removeAllListeners("data").cancel();
      others = [];
    }
    function repeatSoon(renewal) {
      overdue ??= setTimeout(() => ((overdue = undefined), repeat(renewal)), RENEWAL_MS).unref();
    }
    function repeat(renewal) {
      const stubs = hosts.filter((it) => !it.closed).map((it) => it.getServiceClient("Lease"));
      for (const stub of stubs.filter((it) => it.getChannel().getTarget() !== call.channel.getTarget())) {
        const other = stub.leaseKeepAlive(metadata.clone(), { isRepeat: true, deadline: Date.now() + TRY_MS });
        other.on("error", () => others.includes(other) && repeatSoon(renewal));
        other.on("data", (answer) => (stopWaiting(), caller.onReceiveMessage(answer)));
        other.write(renewal);
        others.push(other);
      }
    }
    return new InterceptingCall(nextCall(options), {
      start(given, listener, next) {
        [metadata, caller] = [given, listener];
        const pass = (it, on) => (stopWaiting(), on(it));
        next(given, { onReceiveMessage: pass, onReceiveStatus: pass });
      },
      sendMessage(renewal, next) {
        repeatSoon(renewal);
        next(renewal);
      },
    });
  });
}

// `etcd grpc-proxy` can send events for a watch that it has cancelled, and the library would then end the process.
function withoutLeftovers(call) {
  return intercepted(call, (options, nextCall) => {
    const [stream, open] = [nextCall(options), new Set()];
    function start(metadata, caller, next) {
      function onReceiveMessage(response) {
        const id = response.watch_id;
        if (response.created) open.add(id);
        const isWanted = open.has(id) || id === "-1";
        if (response.canceled) open.delete(id);
        // The caller asks for the next response only once it has had one.
        isWanted ? caller.onReceiveMessage(response) : stream.startRead();
      }
      next(metadata, { ...caller, onReceiveMessage });
    }
    return new InterceptingCall(stream, { start });
  });
}

function withId(call) {
  const [{ id }, deadline] = [current.getStore(), endOfTry(call.callOptions)];
  const start = (metadata, listener, next) => {
    if (metadata.get("blindlog-request-id").length === 0) metadata.set("blindlog-request-id", id);
    // `etcd grpc-proxy` forwards no other field.
    const ours = Object.entries(metadata.getMap()).filter(([name]) => name.startsWith("blindlog-"));
    metadata.set("token", new URLSearchParams(ours).toString());
    next(metadata, listener);
  };
  return intercepted(call, (options, nextCall) => new InterceptingCall(nextCall(options), { start }), { deadline });
}

// The library's `lease.put` drops its caller's options, and so its request id and deadline.
function withOptions(put, lease) {
  const applyLease = put.applyLease.bind(put);
  put.applyLease = () => granted(applyLease(), put.callOptions?.deadline);
  put.kv.client.exec = (...call) =>
    lease.pool.exec(...call).catch((error) => {
      if (error instanceof EtcdLeaseInvalidError) lease.emitLoss(error);
      throw error;
    });
  return put;
}

// The grant goes on if this caller's deadline ends first.
function granted(grant, deadline = Infinity) {
  const leftMs = deadline - Date.now();
  if (leftMs > PATIENCE_MS) return grant;
  return new Promise((resolve, reject) => {
    const late = setTimeout(reject, Math.max(leftMs, 0), new GRPCDeadlineExceededError("the lease is not granted yet"));
    grant.then(resolve, reject).finally(() => clearTimeout(late));
  });
}

function withLeases(space) {
  const [newLease, newSpace] = [space.lease.bind(space), space.namespace.bind(space)];
  space.namespace = (prefix) => withLeases(newSpace(prefix));
  space.lease = (...terms) => {
    const lease = newLease(...terms);
    const [put, renew] = [lease.put.bind(lease), lease.keepaliveOnce.bind(lease)];
    lease.put = (key) => withOptions(put(key), lease);
    const revoke = lease.revoke.bind(lease);
    // It too waits for the grant, but takes a failed one for a success, as `leaseID` does.
    lease.revoke = async (options) => void (await Promise.all([revoke(options), granted(lease.leaseID, options?.deadline)]));
    // A single renewal is a stream, which the library does not try again.
    lease.keepaliveOnce = async (options = lease.defaultOptions) => {
      // It has had its tries, and would give each of these the same error.
      await granted(lease.grant(), options?.deadline);
      return persist(() => renew({ ...options, deadline: endOfTry(options) }));
    };
    return lease;
  };
  return space;
}

// Reads the variables that etcdctl does.
export function connect() {
  const file = (name) => readFileSync(process.env[`ETCDCTL_${name}`]);
  const keepers = [];
  function transformed(call) {
    const { path, responseStream } = call.methodDefinition;
    if (!responseStream) return withId(call);
    if (path.endsWith("/Watch")) call = withoutLeftovers(call);
    if (path.endsWith("/LeaseKeepAlive") && !call.callOptions.isRepeat) call = withOtherKeepers(call, client.pool.hosts);
    return withConnectLimit(call);
  }
  const client = new Etcd3({
    hosts: process.env.ETCDCTL_ENDPOINTS.split(","),
    credentials: { rootCertificate: file("CACERT"), privateKey: file("KEY"), certChain: file("CERT") },
    grpcOptions: {
      callInvocationTransformer: transformed,
      // With a limit, a write whose answer is larger would be applied and yet fail.
      "grpc.max_receive_message_length": -1,
      // Only pings tell a watch that its keeper has frozen.
      "grpc.keepalive_time_ms": 10_000,
      "grpc.keepalive_timeout_ms": 5_000,
    },
    faultHandling: {
      global: { execute: persist },
      // The library's circuit breakers would end the tries during a failover.
      host: () => shunning(keepers),
    },
  });
  return withLeases(client);
}
