# An abandoned import ended a client's lease (TI5)

**Who found it.** An independent check of the operator's tools.

**How it showed.** A client was granted a lease in the new cluster. An import was begun and abandoned, and the lease was gone.

**Cause.** A cluster with leases but no record counted as empty, and clearing a load deletes all leases.

**Fix.** Such a cluster is in use. To spare its leases instead would leave a load free to take one over by its id.

**Test.** `a_store_is_not_loaded_while_a_client_holds_a_lease`.

**Cost.** `import` and `restore` are refused until those leases have ended.

**TL5.** A second check found that the fix missed a cluster in which a load had been abandoned before. The same test now has that case.
