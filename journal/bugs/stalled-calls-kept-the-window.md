# Calls that waited for room kept their connection's window (K186)

**Who found it.** CI. `TestDozensOfStalledWatchersDelayNoLargeEvent` failed there once, and here in 2 runs of 8 beside a busy loop on each core.

**How it showed.** Beside a hundred calls that had stalled, an event of 200 KiB took 8 s, where it usually takes 20 ms. Their whole connection carried 4 MB a second. Nothing wrong was sent.

**Cause.** A call that has [given up its page](stalled-calls-on-one-connection.md#a-large-event-still-waited) waits until its client takes more, and then for room to read the page again.
Go's client widens every call's window when the link looks slow, as on a busy machine, so dozens woke at once. HTTP/2 had set aside 64 KiB of the connection's window for each, and they kept that while they waited for room.
The calls that had room then got no window, seemed to stall, and gave up their pages in turn. So a page was read again for every 64 KiB of it, each time from the back of the queue: 561 times in one run, for 109 pages.

**Fix.** A call gives the window back before it waits for room (`watch/parcel.rs`). It then sends as much as it had been given, from a copy. So each reading gets it further, and no page is kept for a window that may never come.

**More margin.** Room for pages went in order of arrival, so one event waited until every call that was catching up had been sent a page. A connection's watches that are behind now ask one at a time (`page_of_backlog`).
With windows of 16 MiB and two busy loops on each core, the event took 1.9 to 3.2 s with the first change alone, and 0.3 to 0.8 s with both, in three runs each.

**Test.** `TestStalledCallsThatReadAgainShareTheirConnectionsWindow` fixes the windows. Before the fix, none of its 150 calls had its event after 20 s. The test that CI refused then passed 30 runs of 30 beside the busy loops.

**Cost.** A call may hold a copy of 64 KiB. While a connection's room is used up, its watches that are behind share one place in the queue.

## A test of that family raced the product

`TestAWatchBesideStalledCallsGetsEveryEventInSmallPages` failed in 1 run of 6 beside a busy loop on each core. Before this fix it failed too, in 4 of 5 beside two loops. Every event arrived, but too soon: in full pages.
It was written before stalled calls gave up their pages. Now its 320 watches keep the room used up for only 2.5 s, and it begins to read after 2. It has 800 now, and ends them before it goes to the next keeper. Its checks and limits are the same.
