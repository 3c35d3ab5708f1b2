# A prefix without its slash took other patients (LD5, DF3)

**Found by** independent checks of the manual's runbooks and of its defaults.

**How it showed.** On the runbook's new, empty cluster `erase --prefix patient/7` was accepted, and the restore then left out patients 70 to 79. `restore --prefix patient/7` deleted patient 70's newer records.

**Cause.** The guard of `erase` counted present records, so it saw none in the history or in a backup. `restore` had no guard.

**Fix.** One guard, `admin/prefix.rs`, reads only the text: a prefix must end in ASCII punctuation, unless `--open-ended` is given. Asking for "no letter or digit" would have let a combining accent or a pasted carriage return through.

**Tests.** `TestAPrefixThatEndsWithinANameIsRefusedWhateverRecordsExist`, and the guard's own.

**Cost.** A script that names one whole key, or part of a name, needs the flag.
