package backup

import (
	"testing"

	"blindlog/verify/cluster"
)

func TestAPrefixThatEndsWithinANameIsRefusedWhateverRecordsExist(t *testing.T) {
	t.Parallel()
	const hint = `Did you mean "patient/7/"?`
	s, v := startSite(t, cluster.Options{}), newVault(t)
	s.run("erase", "--prefix=patient/7", "--yes", "--no-wait").fails(hint)
	s.do(put("patient/7/allergy", 10))
	v.backUp(s).succeeds(upToDate)
	s.do(put("patient/70/allergy", 10))
	before := s.records("")
	v.restore(s, "--prefix=patient/7", "--yes").fails(hint)
	requireSame(t, s.records(""), before, true)

	v.restore(s, "--prefix=patient/7", "--yes", "--open-ended").succeeds("1 deleted")
	s.run("erase", "--prefix=patient/7", "--yes", "--no-wait", "--open-ended").succeeds("Erased 1 record")
}
