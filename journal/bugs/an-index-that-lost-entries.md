# The recipe for an index lost entries (LD6)

**Who found it.** An independent check of the manual.

**How it showed.** One writer moved a patient to another ward, and a second moved the patient back. The first then deleted the second's entry.

**Cause.** The recipe's last step had no guard.

**Fix.** The record keeps its entry's revision, and the entry is deleted only at that revision.

**Test.** `TestTheIndexLosesNoEntryHoweverTwoWritersInterleave` runs every order of two writers' steps.
