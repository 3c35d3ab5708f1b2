# A rehearsal for two terabytes

## The question

Only separate machines can answer these, since 110 shards [did not serve on one](hundreds-of-nodes.md):

1. Does a load that waits for its answers reach 70% of linear from 3 to 24 shards?
2. Does a keeper's disk hold 2.27 million records of 8,000 bytes?
3. Would 110 shards on 644 machines fit 700 core-hours? That is to start, load 250 million records, count them, read a million back, and run ten minutes of the peak with faults.
