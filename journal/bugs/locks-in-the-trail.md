# The trail lacked Lock calls, and had calls that nobody made (US9)

**Found by** an independent check of plain use.

**How it showed.** A Lock that waited for 20 s showed as a dozen calls of `Txn`.

**Cause.** Each step and each poll was recorded as a request of its own.

**Fix.** A call is recorded under its name, with its key. A waiter that leaves the queue adds that delete.

**Test.** `TestAnElectionsObserverGetsEachValueAndItsTrailEachCall`.

**Cost.** None.
