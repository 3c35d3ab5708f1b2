# K169: metadata of over 64 KiB gets a bare HTTP 431

**Who found it.** [A check of ordinary infrastructure](../ordinary-infrastructure.md#ends-of-connections).

**How it shows.** A call may have 32 KiB of metadata, and up to 64 KiB its refusal says so. Beyond that, a client that ignores the limit in HTTP/2's settings gets status 431 and no reason. The call has no effect.

**Cause.** The `h2` crate answers before the keeper sees the call, and has no hook for it.

**Why it stays.** A higher limit only moves it, and lets each connection take more memory.

**Test.** `TestMetadataOfOver64KiBIsRefusedWithItsReason` is expected to fail. Its first call, of 60,000 bytes, is the control.
