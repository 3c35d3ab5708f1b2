# Six watchers that read nothing silenced the others on their connection (W5)

**How it showed.** Six Watch calls on one connection asked for 20 MB of history and read nothing. Another watch on that connection then heard nothing, and no error, for as long as the test waited.

**Who found it.** A tester of the client API.

**Cause.** Each stalled call read ahead until it held 13 MiB, so five used up the connection's 64. Stalled calls are reset after 20 s if their room is wanted, but one who waited behind its own connection did not count as wanting it.

**Fix.** It counts now (`Room::is_wanted`). And pages are read ahead only while three quarters of the connection's room, and of the keeper's, are free, so a further stalled call keeps one page for each watch.

**Tests.** `TestStalledWatchersSlowNoWatchOnTheirConnection`, with twelve stalled calls, and `room_is_wanted_by_one_who_waits_behind_its_own_connection`.

**Cost.** When several calls of one connection catch up at once, fewer pages share a confirmation of rights. Enough stalled calls still use up a connection's room, which the next part is about.

## Some dozens still did, and some hundreds silenced their whole name

**How it showed.** A hundred stalled calls on one connection, or four with many busy watches, held up its other watches until they were reset, after 20 s.
300, one on each connection, held up another watch of their name for 17 s.

**Who found it.** Testers of the fixes to the client port.

**Cause.** Each stalled call keeps a page of 1 MiB or more, which cannot be taken back once part of it has been sent. And every page, however short, first waited for 4 MiB of the same room.

**Fix.** 64 of a name's 384 MiB are now only for small pages, which end after 32 KiB. A call may hold 256 KiB of that. A watch waits for both kinds of room, and reads a page for the one that comes first
(`Watcher::first_page`). A page still has whole revisions, and says where the next begins, so its size bears on no event. Stalled calls are reset as before, also if nobody waits because small pages do.

**Tests.** `TestDozensOfStalledWatchersSlowNoWatchOnTheirConnection`, `TestHundredsOfStalledWatchersSlowNoWatchOfTheirName` and `TestAWatchBesideStalledCallsGetsEveryEventInSmallPages`.

**Cost.** A keeper's and a name's bounds are the same, but full pages have a sixth less. A connection may hold small pages on top of its 64 MiB. Keepers ask each other for one more size of page.
A small page that proves too small was begun in vain.

## A large event still waited

**How it showed.** Beside a hundred stalled calls, a revision of over 96 KiB fitted no small page, and waited 20 s for the resets.

**Fix.** A call that has taken nothing for half a second gives up its pages, if their room is wanted (`watch/parcel.rs`). It keeps a hash of each, and reads the page again when its client takes more. If the bytes then differ,
because history has gone, the call is reset. So no mistake here can send a wrong event.

**Tests.** `TestDozensOfStalledWatchersDelayNoLargeEvent` and `TestStalledCallsThatGaveUpTheirPagesGetNoWrongEvent`.

**Cost.** While room is short, a slow client's page may be read several times. A page of over 4 MiB is never given up, and its call is reset after 20 s, as before.

**Not chosen.** Cutting each page to its call's window would not help, since a revision is sent whole. An earlier reset would hit clients on slow links (CL1).
