# The Node example replaced its caller's request id (TP8)

**Who found it.** An independent check of the fixes to the clients.

**How it showed.** A program sent a write again under an id of its own, and it was applied twice.

**Cause.** [An earlier fix](the-node-example-lost-its-id.md) set the example's id after the caller's metadata. The other examples sent both ids, so their write was refused.

**Fix.** Each example adds an id only to a call that has none.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`, for Go, Python and Node. The two other libraries take no metadata for a single call.
