# The Node example's single renewals had too few tries, or too many (TW5)

**Who found it.** An independent check of [the fix for renewals](node-streams-at-a-frozen-keeper.md), as two leads. A later one reproduced the first.

**How it showed.** `keepaliveOnce` of a lease from `namespace()` had no deadline and no second try, and so hung at a keeper that did not answer. After a grant that had timed out, it went on trying for five minutes, and opened a stream each time.

**Cause.** The example wrapped only the client's own `lease`. And the library gives every renewal the stored error of the grant, which looked like a passing one.

**Fix.** Namespaces are wrapped too, at any depth. A renewal waits for the grant before its tries begin.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`, which failed for each.
