package config

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/cluster/store"
)

// justMade is less than it takes to put a snapshot back.
const justMade = time.Minute

// made is what init notes for the first start, which may be that of a copy from before the real one.
type made struct {
	At time.Time `toml:"at"`
	// Imprint is the identity file's.
	Imprint string `toml:"imprint"`
	// RestoreHeight is kept here too, since the operator may put back the settings of the node that was lost.
	RestoreHeight int64 `toml:"restore_height,omitempty"`
}

func (d Dir) madePath() string { return filepath.Join(d.Data(), "made.toml") }

func (d Dir) imprint() string { return fmt.Sprintf("%x", store.Imprint(d.identityPath())) }

func (d Dir) writeMade(c *Config) error {
	text := fmt.Appendf(nil, "at = %s\nimprint = %q\n", time.Now().UTC().Format(time.RFC3339), d.imprint())
	if height := c.Wallet.RestoreHeight; height != 0 {
		text = fmt.Appendf(text, "restore_height = %d\n", height)
	}
	return writeFile(d.madePath(), text)
}

// readMade returns the zero value if there is no note to read.
func (d Dir) readMade() (m made) {
	if text, err := os.ReadFile(d.madePath()); err != nil || decodeTOML(text, &m) != nil {
		return made{}
	}
	return m
}

// checkRestoreHeight keeps a node that was restored from its seed from beginning as a new one, which would find no money and repeat addresses.
func (d Dir) checkRestoreHeight(c *Config) error {
	if height := d.readMade().RestoreHeight; height != 0 && c.Wallet.RestoreHeight == 0 && store.Unstarted(vfs.Default, d.records()) {
		return fmt.Errorf("this node was restored from its seed, and %s no longer says so; set wallet.restore_height = %d", d.Path(configFile), height)
	}
	return nil
}

// Made returns a time from before the node had any money. fresh says that these very files were made a moment ago.
func (d Dir) Made() (at time.Time, fresh bool) {
	if m := d.readMade(); !m.At.IsZero() {
		return m.At, m.Imprint == d.imprint() && time.Since(m.At).Abs() < justMade
	}
	// Formats 4 and 5 have no such note, and a copy need not have kept their files' dates.
	return time.Unix(0, 0), false
}
