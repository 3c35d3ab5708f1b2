# SL9: an overloaded link on a machine that is short of CPU

**How it showed.** `TestAnOverloadedSlowLinkStillSavesWrites` runs two clusters at once on links of 50 Mbit/s, offered twice and ten times what those carry. It had two cores for the twenty nodes, both loads and the relay that caps the links.
On a VM whose 32 cores were all busy, both clusters slowed within seconds, lost their connections, and then saved almost nothing. The test demands 109 writes a second of 218.

| build | cores | runs that failed | saved a second |
|---|---|--:|--:|
| a8e91248 | 2 | 1 of 1 | 0 |
| 7187d96c | 2 | 6 of 6 | 0 to 48 in the worse cluster |
| With paced credit | 2 | 7 of 7 | 0 to 39 |
| With paced credit | 2 for the nodes, and 2 for the loads and the relay | 2 of 2 | 0 and 30 |
| 7187d96c | 4 | 0 of 2 | About 180 |
| With paced credit | 4 | 0 of 3 | About 200 |

So it is no regression. Other work shared those cores in most runs, the fourth row's too. In four runs on two cores none did, and they were still over 90% busy; the disk was then saturated by other tests.

a37a8802 gave the test four cores. An independent check called that less strict, and the fourth row seemed to show a fault of the product, so it was taken back. CI then failed on this test.

## The cause

The profile was flat, and the logs showed connections ending with `the peer does not answer`. We suspected the links' timeout, and redialling. But the links really were silent.
The relays that cap them are goroutines of the test's own process, beside a load of 2,600 puts a second. That process needs a whole core, and had to win it from twenty others.
A goroutine there that slept for 5 ms showed how late the relays ran. These runs are of 0c3252eb, with nothing else on their cores.

| cores | the test's process, at its latest | saved a second, of 218 |
|---|--:|--:|
| 2 for everything | 3.3 s | 0 |
| The same, with the nodes at `nice` 10 | 2.9 s | 0 |
| 2 for the nodes, and 2 others for the test | 0.04 s | 190 and 200 |
| 1 for the nodes, and 2 others for the test, twice | 0.06 s, until the last seconds | 54 to 110 |

So with two cores in all, the test did not stage what it judges, "links that carry 218". The earlier run with cores apart had misled us, because other work shared them.

## The test now

The twenty nodes are held to two cores, and the test's process may use two more. The load, the links and the limit of 109 are unchanged.
That alone gave the nodes 1.9 cores where they had had 1.2, and [an independent check](../promise-check-11.md) called it looser. On its advice an idle third cluster shares their cores.
They then get 1.3, and four runs of four saved 186 to 217. The table's last row is a second test, `TestAnOverloadedSlowLinkStillSavesWritesOnOneCore`.

## What is left of SL9

Two [idle clusters](../an-idle-cluster.md) already want more than one core of that VM. A refusal costs about 0.15 ms there, since the request must be decrypted and read.
On one core the keepers cannot read 2,200 a second. Puts then wait at the client for most of their ten seconds, and few are answered in time. The rate falls to under a fifth of what the links carry.
We know of no remedy but more CPU, or a client that backs off. That test is marked as an open bug.

On a quicker VM it [later passed 8 runs of 8](../repeated-runs.md), with nothing changed for it. Its mark now excuses only a rate above a tenth of the links'.

## An attempt: leaving the excess at the client

On one core of the quicker VM the test saved about 190 a second, so we raised its load to 25 times what the links carry. It then saved 108. With 16 calls at a time on each connection, and not 2,048, it saved 174. Each is one run.
A call that waits at its client costs the keeper nothing, so this is a remedy. But the peak needs 2,048 calls, and our HTTP/2 library cannot change that limit on an open connection. So it was taken back.
What is left to try is a smaller window for each call during an overload, with a refusal before the body is read.
