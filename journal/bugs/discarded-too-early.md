# `Discarded` named too early a time (TO8)

**Who found it.** An independent check of the audit trail.

**How it showed.** A keeper was paused, and stored a page 20 s late. Once the trail was full, saved writes were gone from after the time that the mark named.

**Cause.** The mark had the time of the last page that was emptied, and pages are not in the order of their times.

**Fix.** It has the latest time of any page up to that one, which the page's head knows.

**Test.** `the_mark_of_discarded_calls_covers_those_before_a_page_that_came_late`. **Cost.** The mark can be later than it need be, by as much as a keeper's clock was ever ahead.
