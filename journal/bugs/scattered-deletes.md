# Scattered deletes freed nothing on a full disk (ST6)

**How it showed.** An eighth of all records were deleted, evenly over the files. A minute later puts were still refused.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** No file of values was rewritten unless about 16% of it was dead. Part of that margin kept a file from being rewritten for ever for its own padding.

**Fix.** Each file counts the bytes that have died in it. While the disk is low, it is rewritten once those are a sixty-fourth of what lives. A new file has none, so this ends.

**Test.** `TestScatteredDeletesMakeRoom`.

**Cost.** On a low disk, up to 64 bytes are copied for each that is freed.
