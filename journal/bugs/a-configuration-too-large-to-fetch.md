# OP1: a configuration of about 950 kB locked out every administrator

**How it showed.** Rights were added a few at a time. One `apply` committed, and from then on every command failed with
"a message of 1049080 bytes is too large". Nothing could be revoked or replaced.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A proposal and its answer had the same limit, 1 MiB, and the answer is a little longer. Nothing bounded what could be committed.

**Fix.** `membership/size.rs` bounds a configuration by its size as JSON, history included. It is full at 1 MiB. After that a change may only
shrink it, or grow it by a small allowance for each revocation, and each node, shard or site key that changes, up to 1.5 MiB. `init`, and
a keeper that would commit the first version, check the same. A request may be as long as the largest configuration, and a keeper's
answer far longer, which also leaves room for the status of 1,024 shards. An acceptor's answer keeps its limit.

**Tests.** `TestAGrowingConfigurationLocksNobodyOut`; `a_full_configuration_can_only_revoke_replace_and_shrink` in `membership`.

**Cost.** The reserve is finite: once it is spent, some rights or comments must go before the next revocation of a new name.

## An independent attempt to break it

By reading: only an administrator can spend the reserve, revoking a name again replaces its line, and a change that shrinks the file is always
allowed. So a spent reserve delays a revocation until something is removed, and locks nobody out. It was not spent on real processes.
