# After an import, a watch was resumed in a shard with other patients (TP4)

**Who found it.** An independent check of the clients. 0.2.0 has it too.

**How it showed.** A follower kept a copy and a revision for each shard of the source. At the new cluster one of its watches was not cancelled, so its copy lacked 7 to 10 of 41 records, with no error.

**Cause.** Every shard went on from the source's highest revision, which is just the one that the follower of that shard holds. But the new cluster has its own shard key.

**Fix.** It goes on from one revision more (`opening_revision`), so every such watch ends as compacted.

**Test.** `TestFromBlindlogWithShards`.
