package config

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
)

// justMade is less than it takes to put a snapshot back.
const justMade = time.Minute

// made is what init notes for the first start, which may be that of a copy from before the real one.
type made struct {
	At time.Time `toml:"at"`
	// Imprint is the identity file's.
	Imprint string `toml:"imprint"`
}

func (d Dir) madePath() string { return filepath.Join(d.Data(), "made.toml") }

func (d Dir) imprint() string { return fmt.Sprintf("%x", store.Imprint(d.identityPath())) }

func (d Dir) writeMade() error {
	return writeFile(d.madePath(), fmt.Appendf(nil, "at = %s\nimprint = %q\n", time.Now().UTC().Format(time.RFC3339), d.imprint()))
}

// Made returns a time from before the node had any money. fresh says that these very files were made a moment ago.
func (d Dir) Made() (at time.Time, fresh bool) {
	var m made
	if text, err := os.ReadFile(d.madePath()); err == nil && decodeTOML(text, &m) == nil && !m.At.IsZero() {
		return m.At, m.Imprint == d.imprint() && time.Since(m.At).Abs() < justMade
	}
	// Formats 4 and 5 have no such note, and a copy need not have kept their files' dates.
	return time.Unix(0, 0), false
}
