# After a keeper had left, the others answered under each other's ids

**How it showed.** The first of four keepers was drained and removed. Until the others restarted, `etcdctl endpoint status` named the wrong leader. No record was affected.

**Who found it.** A tester of the clients.

**Cause.** A member's id is its place in the file. The member list and Status read the present file, and each response's header had the place at the keeper's start.

**Fix.** The header reads the present file too. So ids still change when an earlier keeper leaves, but all at once.

**Test.** `TestKeepersAnswerUnderTheirOwnIdsOnceAnotherHasLeft`. **Cost.** A look at the list of keepers for each response.
