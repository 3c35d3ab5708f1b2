# TV2: `bench` called a frozen keeper's silence a wrong answer

**Who found it.** An independent check of the tools.

**How it showed.** With one standby frozen, `bench --watchers` reported that watchers never heard of some revisions, and exited with 1. No answer was wrong.

**Cause.** The pool moved its requests away from the silent endpoint. The watches stayed there, and only a watch that had failed was excused.

**Fix.** A watch whose endpoint was ever taken for dead, and that still lacks events at the end, counts as broken. It goes on listening meanwhile, and a gap before its last event is still a wrong answer.

**Test.** `the_watches_of_a_frozen_endpoint_count_as_broken`, in `bench`.

**Cost.** If an endpoint was once silent for `--keepalive`, the loss of a watch's last events there shows as a broken watch, and not as a wrong answer.
