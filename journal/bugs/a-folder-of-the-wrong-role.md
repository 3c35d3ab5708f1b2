# OP7: a keeper on an acceptor's folder denied every client

**How it showed.** The wrong backup was restored to a keeper. It joined as a standby and answered `permission denied` to everyone, and `fetch` from it
wrote a `cluster.toml` without any rights.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The stamp named no role. The keeper loaded the acceptor's directory, whose configuration lacks the rights, and an equal version never replaces it.

**Fix.** The stamp names the role, and a node refuses the other's folder before it opens anything. A folder without a stamp is judged by its files. The
directory's checksum covers the role too, for the case that only that file is copied. `recover` leaves a keeper's folder out, and says why.

**Tests.** `TestAKeeperOnAnAcceptorsFolderDeniesNobody`; `formats::a_folder_of_the_other_role_is_refused_and_left_as_it_is`.

**Cost.** The stamp's name and a keeper's directory file change, within a change of format that was due anyway.

## An independent attempt to break it

Reading found no way past both the stamp and the names of the files. Against the build from before the fix, the Rust test does not pass: it waits for a refusal that never comes.
