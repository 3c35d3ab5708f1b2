# The examples went on trying at a closed client (UG3)

**Who found it.** An independent check of the clients.

**How it showed.** After `client.Close()`, a put of the Go example still hung after 20 s. The plain client fails in about a second.

**Cause.** A closed connection gives CANCELLED in Go and UNAVAILABLE in Java, and both codes counted as passing.

**Fix.** Go's tries end once the connection is shut down, and Java's once the channel says so. The outcome is told as unknown. Java's part is by reading only: a new call of a closed jetcd client failed at once before too.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.
