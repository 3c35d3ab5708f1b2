# OP8: an empty keeper demanded a site key that had been destroyed

**How it showed.** After `site-key remove` or `site-key change`, the old key was destroyed as the command said. A keeper then lost its disk, and would not
start: "the site key ... is missing ... no share can be read without it". A keeper that kept its folder, and was down during `site-key remove`, did the same.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The check at the start believed the keeper's own file and folder, which may be of any age.

**Fix.** A keeper that fails the check starts all the same, with a warning, and repeats it as news comes in: a directory from another keeper, or an opening from an
acceptor. It stops only if the check still fails 4 s after it has any committed configuration to go by. An empty keeper that hears no other keeper waits.
Nothing unsafe can happen meanwhile, since a keeper never leads without the keys that the latest opening names.

**Tests.** `TestAKeeperStartsEmptyOnceTheFormerSiteKeyIsDestroyed`; `TestAKeeperStopsOnlyForASiteKeyThatIsStillInUse`, which also has the old folder, a
start while nothing else runs, and a key that really is missing; and `TestBothSitesAreReplacedWithOnlyTheLatestSiteKey`. All three failed before the fix.

**Cost.** A keeper that really lacks its key takes 4 s to stop, and follows meanwhile. If all keepers lack it at a cluster's first start, they warn and wait.
A keeper whose old folder names a retired key, and which reaches no node for 4 s, still stops, and says to start it again. The systemd unit does that by itself.
