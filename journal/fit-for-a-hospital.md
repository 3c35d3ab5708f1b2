# An auditor's feed, slow requests and containers

**Problem.** A trial as a hospital would make it ended in "piloted, and not approved". Reading the trail took `admin`, nothing fed it elsewhere, a put of 2 s left no line in any log, and `serve` wrote beside its configuration.

| question | chosen | the others |
|---|---|---|
| What is the feed's cursor? | A page number for each shard, and the digest of the page before | A time. A crashed keeper stores its events late, with their old times, so a feed by time would skip them. |
| How does the feed read? | As a backup does, by copying pages, and sifts them itself | An ordinary search records an event whenever it finds one, so it would follow its own calls for ever. A new kind of search would have changed the protocol. |
| What is the trail's rate? | 256 sampled pages of the last day, from the index | The change in its size is zero once it is full. A counter would start again with each process. |
| How are clients counted? | Five counters for each name, striped by thread, and summed at a scrape | A Prometheus vector costs a hash and a shared lock for each request. |
| What does a fast request pay for the slow line? | Two more readings of the clock, and one comparison | Marks inside the keeper would split `shard_ms` further, but cost each write on the ordered thread. The line gives the keeper's present bottleneck instead. The cost was not measured: the machine was crowded. |
| What is `--data-dir`? | The parent of `data/`, `disk-keys/` and `begun/` | The node's own folder, as in etcd. The disk key would then lie inside what it encrypts, and wiping the folder would remove the note that the log has begun. |

`plan`'s cores come from the profile of 0d697c23 at 40,000 writes a second: 330 µs a write over all nodes, and 170 µs a read. They allow for cores that are 60% busy. They will overstate the need as the write path gets cheaper, and should be measured again at the release.

The monitor port used to promise that it shows no client's name. Metrics by client end that, and the changelog says so.

**Not run.** No container engine was at hand, so the image is still unbuilt. A real API server (1.34) took the manifests with strict validation, and refused them with a misspelt field. The dashboard's queries ran against Prometheus 2.34, but it was not opened in Grafana.

**Tried by hand,** on a crowded machine. After a load of 2,000 requests a second, `audit` and `audit --follow` each printed 22,970 lines. That run also showed that acceptors' free space was filtered out of `status`, which no test had noticed. One does now.
