# Cancelling an old Python watch ended a new one in silence (W1)

**How it showed.** Two threads each followed a patient with `etcd3`, and watched again after an error. A refusal ended their call. One thread made its new watch, and the other then cancelled its old one.
The new watch got no more events, and no error. etcd does the same after a broken connection, but ends fewer calls.

**Who found it.** A tester of the clients.

**Cause.** Each call numbered its watches from 0, while the package keeps one table of ids for all its calls.

**Fix.** A `grpc-python` call numbers its watches from a random start below 2^52 (`etcd-api/src/watch/library.rs`). The package then finds nothing to cancel.

**Test.** `TestPythonWatchesOfSeparateCallsHaveSeparateIds`.

**Cost.** None that is known. Other clients keep etcd's numbers.
