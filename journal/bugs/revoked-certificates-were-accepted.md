# `cert accept` took certificates that were revoked (TJ7)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** Another folder ran `cert revoke --earlier` while requests were out. The signed certificates were accepted and handed out, and no keeper could start again.

**Cause.** `cert accept` went by its own file alone.

**Fix.** For renewals it asks the keepers what is revoked, as `cert issue` does.

**Test.** `an_existing_ca_signs_requests_and_later_hands_over_a_key`.
