// Large values. The campaign's `values` rounds have many more such cases, which take longer.

package scenarios

import (
	"maps"
	"testing"

	"blindlog/verify/separated"
	"blindlog/verify/trial"
)

func withValues(t *testing.T, sharing string, tuning map[string]any, script func(*trial.Trial)) {
	t.Parallel()
	options := trial.Options{Sharing: sharing, Tuning: maps.Clone(separated.Tuning), Load: separated.Load}
	maps.Copy(options.Tuning, tuning)
	report, err := trial.Run(options, script)
	t.Logf("%+v", report)
	if err != nil {
		t.Error(err)
	}
}

func TestLostValuesAreRebuiltAndThenRepairAcceptors(t *testing.T) {
	withValues(t, "shamir", nil, func(t *trial.Trial) {
		separated.Age(t, 400)
		separated.DamageEverywhere(t, separated.LoseSome)
	})
}

func TestANeededAcceptorFullOfDeadValuesComesBack(t *testing.T) {
	withValues(t, "ssms", separated.Small, separated.FullOfDeadValues)
}

// K165.
func TestAStandbyKeepsToASmallQuotaAndRecoversAfterDeletes(t *testing.T) {
	withValues(t, "ssms", separated.Small, separated.StandbyWithASmallQuota)
}

// Open bug K165. The test above is its control: there the records have separate values.
func TestAStandbyKeepsToASmallQuotaWithRecordsInTheHeaders(t *testing.T) {
	tuning := maps.Clone(separated.Small)
	tuning["separate_value_bytes"] = "1MiB"
	withValues(t, "ssms", tuning, func(t *trial.Trial) {
		separated.OverfillStandby(t)
		t.Abandon()
	})
}

func TestAStandbyFullOfDeadValuesKeepsToItsQuota(t *testing.T) {
	withValues(t, "ssms", separated.Small, separated.StandbyFullOfDeadValues)
}

func TestSparseValuesAreRepairedManyAtATime(t *testing.T) {
	withValues(t, "ssms", nil, separated.SparseRepair)
}

func TestAnIdleWatchKeepsNoDeletedValues(t *testing.T) {
	withValues(t, "ssms", separated.Small, func(t *trial.Trial) { separated.OneDeleteMakesRoom(t, t.Keepers()) })
}
