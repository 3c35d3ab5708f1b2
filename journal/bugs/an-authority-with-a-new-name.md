# An authority with a new name was taken for the old one (TC4)

**Who found it.** An independent check of the operator's tools.

**How it showed.** An outside CA was issued again with its key and a new name. `cert retire-authorities` succeeded at once, and every node that restarted was locked out.

**Cause.** Authorities were compared by their keys, but a certificate names its issuer. For the same reason, new certificates were issued under the first name that had the key.

**Fix.** An authority's id covers its name too, and the last certificate of a key issues.

**Cost.** Nodes of 0.2.0 report the former ids. Until they run 0.3.0, `cert list` shows them as behind, and they count as such for `retire-authorities`.

**Test.** `a_ca_with_the_same_key_and_a_new_name_is_another_authority`.
