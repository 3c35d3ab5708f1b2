# Observe skipped proclamations (AP11, US6)

**Found by** independent checks of the clients and of plain use.

**How it showed.** Of 200 values, an observer got 159 to 197.

**Cause.** After a change it read the present leader, and not the change.

**Fix.** It follows the election's events, and reads the next leader at the revision where the last one went.

**Test.** `TestAnElectionsObserverGetsEachValueAndItsTrailEachCall`.

**Cost.** An observer reads pages of events, as a watch does.
