# Watches of `etcd3aio` and Node's `etcd3` skipped their backlog (W1)

**How it showed.** In a rolling restart, about one in 200 watches with a start revision missed the events between that and the present, with no error. With no restart, none of 2,171 did.

**Who found it.** A tester of the clients.

**Cause.** As [with jetcd](jetcd-skipped-its-backlog.md), these libraries resume from the header of `created`, even if the call ends before the backlog has come. That fix covered only `grpc-java`.

**Fix.** They add one to the header. So for `grpc-python` and `grpc-node`, it has the revision before the watch's start (`etcd-api/src/watch/library.rs`). That also holds for a start in the future, which would otherwise be resumed too early.

**Test.** `TestAWatchThatIsResumedOnePastCreatedSkipsNothing`.

**Cost.** Such a program cannot learn the present revision from `created` of a watch that has a start revision. A library in another language that resumes like this has the gap that it has with etcd.
