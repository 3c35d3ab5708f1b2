# A descending range was refused for records that it would not return (L9)

**How it showed.** A range for the last ten keys, whose records fitted in its budget, was refused as too large if the keys before them had large values. The same held for any order but that of the keys.

**Who found it.** It was suspected by reading, and then shown by the test below.

**Cause.** Keys are visited in ascending order. The range gave up as soon as the best records so far were too large, though later ones would have displaced them.

**Fix.** It keeps the best records up to and including the first that does not fit, and goes on. It is refused only if that one is still within the limit at the end.
It gives up early only where nothing can be displaced, or where that many records could not fit however short they were.

**Test.** `a_descending_range_is_not_refused_for_records_that_it_drops` failed before the fix.

**Cost.** Such a range that is too large for one budget now visits all its keys, as far as that budget's work allows, before it is tried with the next.
