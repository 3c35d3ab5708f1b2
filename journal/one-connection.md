# Thirty thousand writes on one connection

**Problem.** A stock client is one connection, a connection allowed 256 calls, and each takes 25 ms: 10,400 writes/s.
The 256 also bounded memory, since each call may send a window of 128 KiB before the keeper has room for it.

Figures are from a 32-core VM that other work kept at a load of 20 to 60, with the `larkspur` delays and the stock Go client, in runs
of 3 or 4 s. Compare only within a table.

## More calls, and no more memory than is counted

| option | verdict |
|---|---|
| Many calls with small windows | A value of 1 MiB would take 64 round trips. `h2` cannot widen one stream's window. |
| Narrow all windows while calls wait | By reading `h2`: a stream whose window goes negative with credit unsent gets no update, and hangs. Not built. |
| Let the connection's window be the bound | The client spreads it over all its calls, so none completes. |
| **2,048 calls, and count what the waiting ones hold** | Chosen. |

What waiting calls hold is now charged to 1 GiB for the whole keeper. Before, it was 32 MiB for each connection and had no total. Only a call that
would have to wait is refused when that is full, so a client within its own 15 MiB never notices. Three other bounds had silently rested on the 256: responses
of writes, responses of forwarded reads, and streams of watches. Each now has its own.

The throttle refused a connection that held a fifth of its room, which an import now does. So a connection with 128 calls inside waits for one of them.

With all folders in memory, one connection carried 30,000 writes/s with a p99 of 33 and 35 ms, and 40,000 flat out. Imports with 8,000 and 12,000 calls on four
connections had none refused.

**The limit.** The margin is thin on a shared disk: 1,900 calls at 50 ms are 38,000 a second, so a stall takes several times its length to make up. There we saw
29,700 a second with a p99 of 79 ms at best, and mostly 23,000 to 28,000.

**A client that is short of cores can fall behind for good.** Once the Go client has more calls than a connection allows, it seems to pass each free stream from goroutine to goroutine,
one wake-up at a time. With the machine's load above 30, five runs of seven of this command did 11,000 to 21,000 a second, wherever the folders were, and the servers were mostly idle:

    scripts/measure --wan --client stock --rates 30000 -- --connections=1 --mix=overwrite=1 --records=20000

The other two kept up, with a p99 of 43 and 93 ms. Nothing failed, and no answer was wrong. With no limit on streams, two runs did 27,500 and 19,900, the second at a load of 105. So more streams would probably
help, but every open stream can hold 128 KiB of a response that its client does not read, and `h2` does not say how much it holds. We left it at 2,048.

## Imports beside other clients

Four connections import flat out, two at each standby, with all ten nodes on the disk. Another client saves 500 records a second, in 25 ms when it is alone.

| window for imports | values of 1 MiB: done/s | the other's p50, p99 | of 8 KB: done/s | the other's p50, p99 |
|---|--:|--:|--:|--:|
| none, twice | 345, 380 | 71, 231; 64, 167 | 43,400; 44,500 | 149, 249; 137, 276 |
| by the delay of modest writers at the same keeper (650e4a9) | 333 | 48, 88 | 45,400 | 150, 206 |
| by the delay of any write (c19d0a8), twice | 291, 315 | 45, 72; 47, 74 | 37,300; 35,000 | 53, 80; 50, 85 |

The first costs a lone import nothing, but the import at the *other* standby saw no modest writer, and took all that was given up. The second needs no
word from other keepers. But near the disk's limit it also held back one connection at a steady 30,000 (p99 of 579 and 1,838 ms against 79, though one run without it had 1,196).
So it is kept for writes over 64 KiB only, in `etcd-api/bulk.rs`. An import of small records still delays others as in the first row. They are not refused.
Ending that needs a fair queue at the leader, ahead of a short window.

## CPU

A call costs the clients' threads 25 µs on one connection, and cost 92 µs when 25,000 a second came on thirty. The profile is flat: what costs is waking with cold caches, for one call at a time.

| thirty connections, four threads | µs a write | p50, ms |
|---|--:|--:|
| turns 0.5 ms apart | 92 | 27.7 |
| 1 ms | 74 | 28.6 |
| 2 ms | 58 | 29.3 |
| 1 ms, and two threads | 54 | 28.2 |

Connections have since come to share as few threads as the load needs, which gave 53 µs. Turns a twentieth of a call's time apart, and a task of 3.5 KB instead of 4.8, then gave 42 µs for the same median.
A fixed 2 ms would be a large part of a write on a fast network. A record is also copied once less, and read from the socket 32 KiB at a time; we could not tell either from the noise.
