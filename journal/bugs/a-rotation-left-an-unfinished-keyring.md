# `disk-key rotate` could leave a keyring under the former key

**Found by** a reading of the code, in an independent check of storage.

**How it showed.** It was not seen by itself. The command says that only the new key opens the folder.

**Cause.** A process that is killed while it writes a keyring leaves a temporary file, which nothing removed.

**Fix.** Each new keyring removes such files along with the former keyrings.

**Tests.** The test of disk keys in `verify/scenarios/disk_key_test.go` plants one.

**Cost.** None.
