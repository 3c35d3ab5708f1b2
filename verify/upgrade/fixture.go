// A fixture is a stopped site and its ledger, in one archive.

package upgrade

import (
	"encoding/json"
	"errors"
	"os"
	"time"
)

// Fixture is the archive's fixture.json.
type Fixture struct {
	Made time.Time
	Ledger
}

// Pack needs all nodes stopped.
func (s *Site) Pack(archive string, ledger Ledger) error {
	text, err := json.Marshal(Fixture{s.Now(), ledger})
	return errors.Join(err, os.WriteFile(s.Dir+"/fixture.json", text, 0o644), Shell(
		`XZ_OPT=-9 tar --create --xz --sparse --format=posix --exclude=lost+found --file "$2" -C "$1" fixture.json admin machines`, s.Dir, archive))
}

// Unpack makes a site whose clocks say that ten minutes have passed. It starts nothing.
func (h *Host) Unpack(archive, program string) (*Site, *Ledger, error) {
	s, err := h.NewSite(program, time.Now())
	if err != nil {
		return nil, nil, err
	}
	if err := Shell(`tar --extract --no-same-owner --same-permissions --file "$2" -C "$1"`, s.Dir, archive); err != nil {
		return nil, nil, err
	}
	var fixture Fixture
	text, err := os.ReadFile(s.Dir + "/fixture.json")
	err = errors.Join(err, json.Unmarshal(text, &fixture))
	s.clockShift = time.Until(fixture.Made.Add(10 * time.Minute)).Truncate(time.Second)
	return s, &fixture.Ledger, err
}
