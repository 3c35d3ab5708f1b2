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

**The cause is not isolated.** A profile is flat: 29% for the test's own process, 18% for the threads for clients, 15% for links, 13% for jobs and 10% for the keeper's thread.
The logs show connections ending with `the peer does not answer` again and again. Redialling, and the trials that a slow leader asks for, both take more CPU, and may keep that up.

**The test is unchanged,** so it can fail on a slow or busy machine. a37a8802 gave it four cores, and marked a copy on two as an open bug.
An independent check pointed out that this also gives the nodes more CPU, and so is less strict. It was taken back.
