# A blindlog with an erasure in its history could not be imported (UP5)

**Who found it.** An independent check of the operator's tools.

**How it showed.** Every run ended with `the source sent revision 10 where 9 was due`.

**Cause.** An erasure empties revisions, and only a backup's watch is told of those.

**Fix.** `import` watches a blindlog as a backup does.

**Test.** `TestErasuresBeforeBetweenAndDuringRunsAreCarriedOver`. **Cost.** The certificate needs `admin`.
