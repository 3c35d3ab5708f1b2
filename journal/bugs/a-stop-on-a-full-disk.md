# SIGTERM on full disks dropped reads from the audit trail (TX1, UB1, UC1)

**Who found it.** An independent check of the operator's tools.

**How it showed.** Something else had filled the disks. A keeper served reads, was stopped, and came back with room. The trail lacked all reads since the disks had filled.

**Cause.** The keeper gave up [its file of unstored calls](reads-that-a-crash-dropped.md) once the disk refused it, also at its stop. A start on a full disk even deleted the file that the last run had left.

**Fix.** A stop writes the file into room from the ballast, and takes one of its spare inodes, which a second check found missing (UB1). A file that cannot be brought up to date was kept until the log took a page. At first it stayed longer, and an independent check showed that a crash then listed stored reads twice (UC1). Since [UE1](a-crash-on-a-full-disk.md) it stays until the log has all its calls.

**Tests.** `TestAKeeperThatIsStoppedOnAFullDiskKeepsItsReads`, `TestAKeeperThatIsStoppedWithoutInodesKeepsItsReads`, `the_last_runs_calls_stay_while_the_disk_refuses_a_new_file`.

**Cost.** The next run has up to half less ballast with which to serve reads on that disk. Calls that need more, which is over 2 MiB or some 35,000, are still dropped, marked and alerted, as in K109c.
