# Node could not use a bundle of an issuing CA (TO1)

**Who found it.** An independent check of the operator's tools. 0.2.0 has it too.

**How it showed.** With an issuing CA, as the manual advises, Node's `etcd3` and Python's `ssl` failed with `unable to get issuer certificate`. Go, curl and grpcio worked.

**Cause.** OpenSSL follows a chain to a root that signed itself, and `ca.pem` has only the issuing CA.

**Fix.** Such a bundle also has `ca-openssl.crt`, in which each authority is marked as trusted. Those clients must be given that file.

**Test.** `openssl_believes_an_issuing_ca_and_not_its_root_until_it_is_retired`. The script that showed it passes once it names the new file.

**What was not done.**

- The root in `ca.pem`. Clients would believe all that it signs, and so also an issuing CA that was retired because its key leaked.
- The marked form in `ca.pem` itself. Java's `CertificateFactory` then refuses the whole file.

**Afterwards (TS4).** An independent check of this fix saw that `cert new-authority` and `retire-authorities` said to copy `ca.pem` alone, which would leave the new file stale. They now name the bundle, as the manual does. Only its script tests that.
