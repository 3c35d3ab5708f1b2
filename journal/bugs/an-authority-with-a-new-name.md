# An authority with a new name was taken for the old one (TC4, TF2)

**Who found it.** An independent check of the operator's tools.

**How it showed.** An outside CA was issued again with its key and a new name. `cert retire-authorities` succeeded at once, and every node that restarted was locked out.

**Cause.** Authorities were compared by their keys, but a certificate names its issuer. For the same reason, new certificates were issued under the first name that had the key.

**Fix.** Nodes also report their authority's name, and the last certificate of a key issues.

**A wrong first fix** put the name into the id that nodes already report. An independent check of it showed that every node of 0.2.0 then counted as behind (TF2). Such a node is now judged by the key alone.

**Test.** `a_ca_with_the_same_key_and_a_new_name_is_another_authority`, and `a_node_that_tells_no_name_is_judged_by_the_key`.
