# A watch kept its connection for ever after GOAWAY (A5)

**How it showed.** In two ways.

- Under a limit of 1,024 files, 300 clients with a watch each paused once for 2 s. Afterwards 255 could not write at that keeper, for good.
- 700 idle clients of one name each had a watch, and had made one burst of reads. Every put of that name was then refused.

**Who found it.** A tester of the fixes to the client port.

**Cause.** GOAWAY lets open calls finish, and a Watch call never does. So each client needed a second connection, for which there was no room. And a connection
[whose tables had grown](connections-that-were-once-busy.md) never gave back what it had taken from its name's room for calls.

**Fix.** The Watch calls of such a connection end with UNAVAILABLE, between two responses, and stock clients resume them on their new connection (`etcd-api/src/keepalive.rs`). That has two conditions:

- Its room is wanted: its tables are too large, or over three quarters of the room for connections is taken. Otherwise a short pause would make a quiet watch resume, from a revision that history may have left behind.
- It has just answered a ping promptly. A link that is busy with events would otherwise be reconnected after each page.

**Tests.** `TestClinicsWithWatchesAreServedAfterAPause` and `TestAWatchKeepsNoConnectionWhoseTablesAreTooLarge`. `TestAWatcherOnASlowLinkIsNotMovedAgainAndAgain` is for the slow link.

**Cost.** At a crowded keeper, a pause of 750 ms now makes a client resume its watches. As after a keeper's restart, a quiet one without `progress_notify` is cancelled if history no longer reaches back to it.
A client whose link stays full keeps its old connection, and at a full keeper its other calls wait until then.
