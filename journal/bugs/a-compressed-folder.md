# `recover` refused an honest folder on a file system that compresses

**How it showed.** By reading. `recover` refused a folder whose files took 4 GiB less than their lengths, as "mostly holes". Each sync is padded with zeros to a block,
so a large honest folder on ZFS or btrfs would save that much.

**Who found it.** An independent search for bugs in 0acf3d4 suspected it.

**Cause.** The bound was meant for sparse files, with which a provider could make its reader work for nothing. It did not grow with the folder.

**Fix.** A folder may be 64 times as long as what it stores, plus the 4 GiB. Shares do not compress, and a padded block holds at least one.

**Test.** `a_folder_may_be_compressed_but_not_hollow`, with sparse files in the place of compressed ones. With such files in five real folders, the earlier build refused them all and this one salvaged. No file system that compresses was tried.

**Cost.** A provider can make `recover` read 64 times the bytes that it hands over, where it was once. No file may be larger than before.
