# Ten machines, with links that grow

## The questions

One machine cannot answer these, since `dev --wan` delays messages above TCP, and a killed process keeps its page cache.

1. With real windows and queues, how much do ten machines save, against a8e91248 and against plain TCP? Which stripes and congestion control should links use?
2. Is anything refused when one provider loses 1% of its packets?
3. Do format v9 and its commit rule outlive power cuts and partitions, also during cleaning?
4. How near to linear are forty machines with shards?
5. What does a store of 250 million keys cost? Our own machine has no room for it, so that takes one VM.
