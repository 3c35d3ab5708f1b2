# A Proclaim without its lease made a leader permanent (LD8)

**Found by** an independent check of earlier leads.

**How it showed.** The leader's client died, and its key stayed.

**Cause.** The key was put with the request's lease, which was 0.

**Fix.** It keeps its own lease.

**Test.** `TestAnElectionsObserverGetsEachValueAndItsTrailEachCall`.

**Cost.** None.
