# A jetcd watch skipped events when its keeper was stopped (W1)

**How it showed.** Twelve threads loaded records and watched from the next revision, as the Java example does, during a rolling restart. In each run, 5 to 11 of some 1,500 watches missed an acknowledged put and went on with later ones. etcd 3.4 did the same.

**Who found it.** A tester of the clients.

**Cause.** On `created`, jetcd moves the revision from which it will resume up to the one in the header. That was the present one. If the call ended before the backlog came, the backlog was skipped.

**Fix.** If the call's user agent has `grpc-java`, that header has the start revision when it is the earlier (`etcd-api/src/watch/library.rs`). Other clients get etcd's answer, since a program may take that header for the present revision.

**Test.** `TestAJavaWatchThatIsResumedAfterCreatedSkipsNothing`. The tester's run with jetcd 0.8.5 now skips nothing.

**Cost.** A Java program cannot learn the present revision from `created` of a watch that has a backlog. A proxy that replaces the user agent brings the gap back.
