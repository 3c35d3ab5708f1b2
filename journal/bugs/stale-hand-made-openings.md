# The tests' forged openings lacked a new field

**How it showed.** `TestHostileFloodsTakeLittleOfAKeepersTime` failed, because the keepers logged `malformed message`. It looked like chance, but happened on every run.

**Who found it.** A run of the scenarios.

**Cause.** The tests write openings byte by byte, and an opening now names the life of its log. So the flood of long chains no longer decoded. Three other tests still passed, but their openings were refused before the large part was read.

**Fix.** One more byte in each. No limit changed, and the keepers were not at fault.

**Test.** The same one, which checks that its floods stay well formed.

**Cost.** None.
