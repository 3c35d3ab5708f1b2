# After an import, past reads showed half of a large delete (UP10)

**Who found it.** An independent check of the operator's tools.

**How it showed.** At a revision that the source refuses, the new cluster counted about half of 15,000 records.

**Cause.** The pieces were copied as ordinary deletes.

**Fix.** The watch announces each large delete. The import finds its last revision, advances the target to no revision within it, and compacts there. A run that resumes at just that
revision compacts too. Storing the delete's range in the target would keep more history, but needs a new step of the load.

**Test.** `TestNoPastReadShowsAPartOfAnImportedLargeDelete`. **Cost.** The history before the source's last large delete does not come along.
