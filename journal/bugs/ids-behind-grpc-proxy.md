# Behind `etcd grpc-proxy`, a retry was applied twice (TB1)

**Who found it.** An independent check of the clients.

**How it showed.** A put with an id was sent again through the proxy, and overwrote a newer value.

**Cause.** The proxy makes a new call, and copies only `token` into it (`grpcproxy/util.go`).

**Fix.** A keeper also reads our metadata from `token` (`etcd-api/src/token.rs`), and every example always repeats it there. The examples also tell etcd's answers by their text, since the proxy does not keep their codes.

**Test.** `TestAnIDPassesTheProxyInTheToken` with the real proxy, and `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** Some 60 bytes for each call of the examples.

**What is left.** A program that sends only the plain field still loses it there. No keeper can mend that, even one that [knows the proxy](shards-behind-grpc-proxy.md). A put that is tried twice under one id, and two equal puts without any, reach it as the same bytes, and the second of those must be applied. Refusing every write without a `token` there would shut out every stock client. `TestAPutWithOnlyThePlainIDIsAppliedOnceBehindTheProxy` shows it, and is expected to fail.
