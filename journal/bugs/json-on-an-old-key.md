# HTTP/1 over TLS 1.2 was cut after 2^24 records

**Who found it.** An independent review, by reading. It was not run: that takes 16 million answers on one connection.

**Cause.** TLS 1.2 cannot change its keys. Only HTTP/2 connections counted their records, and moved their clients on in time.

**Fix.** The gateway counts too. From half the limit on, an answer has `Connection: close`.

**Test.** `a_connection_is_closed_before_its_key_has_sealed_too_many_answers`.

**What it does not change.** One stream of over eight million lines can still end with its connection, since HTTP/1 cannot tell it sooner. It is resumed as after any other break.
