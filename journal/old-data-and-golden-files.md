# Keeping old data readable, and formats still

**The problem.** Each release up to a8e91248 refused the data of the one before. 0.2.0 changes how values, rows and syncs are stored, all at once.
No test had ever opened a folder that another build wrote, and postcard writes neither names nor types, so a moved field is silently another format.

## Fixtures

[verify/upgrade](../verify/upgrade/README.md) has six clusters that a8e91248 wrote, 5.3 MB in all, and runs today's processes on them.

A stored cluster is tied to its addresses, which are committed in its log, and to its date: certificates last two years, and history seven days.

| option | why not, or why |
|---|---|
| Build a8e91248 in every check, and write fresh folders | Minutes of compiling, and it needs that commit's toolchain and crates for ever. `promise-check -earlier` does this when given the program. |
| Rewrite addresses and reissue certificates before the start | That commits a configuration with the new program first, so the first start would not be of the old folders. |
| A network namespace for each cluster | Needs root or user namespaces, and does nothing about the date. |
| **A preloaded library that shifts ports and the clock** | Chosen. It is 80 lines of C, needs no rights, and can also kill a process at its nth change to the disk. |

- **What is expected** comes from the old program: it was asked for every revision of every partition. Writes in flight at the crash are kept with their outcome, if they had one.
  An acknowledged one must be there at its revision, an unanswered one may be, and nothing else.
- **Right answers prove little by themselves.** A keeper that cannot read its folder empties it and refills from the others, so every test would pass with no old file read.
  The tests search the logs for that, and one damages two folders to show that the search still matches.
- **Shares do not compress,** and `shamir` stores seven copies. The first set took 7.8 MB. Half as many keys and less history brought five clusters to 5.0 MB.
- The tests passed first on a8e91248 itself. They take 75 s on four cores.

## Golden files

| option | why not, or why |
|---|---|
| A sample of each message, written by hand | Most stored types are private, and every changed constructor would break the test's build. It misses a variant that nobody added. |
| `serde-reflection` | Not tried. It needs public types, and each nested enum named by hand. |
| **The definitions, read from the source with `syn`** | Chosen. It finds private types and new ones by itself. A renamed field shows as a change though the bytes are the same, which costs one command. |
| **The bytes of the fuzz targets' seeds** | Chosen too, for the formats that are laid out by hand. The seeds were already repeatable, and are kept working anyway. |

Not pinned: tuples that are encoded in place and appear in no seed, and the index's tables, whose format is a library's. The fixtures cover the stored ones as of v8.
