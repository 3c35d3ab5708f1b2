# A rotation that was killed left a disk key behind

**Who found it.** An independent check of storage, by reading.

**How it showed.** A kill between writing the key file and renaming it leaves a `.tmp` file beside it, with the key. No later rotation removed it, so the key that opens old images of the disk stayed on the machine.

**Cause.** Only the data folder was searched for unfinished files. The key's folder may be shared, and the names were random.

**Fix.** An unfinished file is named after its target, and the next write of that target removes it.

**Test.** The rotation in `verify/scenarios/disk_key_test.go` plants one.
