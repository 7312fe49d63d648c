package config

import (
	"cmp"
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
	// Unchecked says that no chain server has yet been able to tell whether that is too high. LoweredTo is then the result of the first start's check.
	Unchecked bool  `toml:"unchecked,omitempty"`
	LoweredTo int64 `toml:"lowered_to,omitempty"`
	// MayBeUsed says that an app has supplied the seed, and that no start has yet looked for signs of an earlier node.
	MayBeUsed bool `toml:"may_be_used,omitempty"`
	// Unvouched is the Secrets'. UnreadBelow is the height from which a node reads that could not check such a seed.
	Unvouched   bool  `toml:"unvouched,omitempty"`
	UnreadBelow int64 `toml:"unread_below,omitempty"`
	// Pruned says that the chain server lacked the first blocks since the seed's birthday.
	Pruned bool `toml:"pruned,omitempty"`
	// Dismissed says that the user expects no money in the blocks before the restore height.
	Dismissed bool `toml:"dismissed,omitempty"`
}

func (d Dir) madePath() string { return filepath.Join(d.Data(), "made.toml") }

func (d Dir) imprint() string { return fmt.Sprintf("%x", store.Imprint(d.identityPath())) }

func (d Dir) writeMade(c *Config, secrets Secrets) error {
	return writeFile(d.madePath(), made{
		At: time.Now(), Imprint: d.imprint(), RestoreHeight: c.Wallet.RestoreHeight, Unchecked: c.heightUnchecked,
		MayBeUsed: secrets.KeptElsewhere && secrets.Backup == nil && c.Wallet.RestoreHeight == 0, Unvouched: secrets.Unvouched,
	}.text())
}

func (m made) text() []byte {
	text := fmt.Appendf(nil, "at = %s\nimprint = %q\n", m.At.UTC().Format(time.RFC3339), m.Imprint)
	if m.RestoreHeight != 0 {
		text = fmt.Appendf(text, "restore_height = %d\n", m.RestoreHeight)
	}
	if m.Unchecked || m.LoweredTo != 0 {
		text = fmt.Appendf(text, "unchecked = %t\nlowered_to = %d\n", m.Unchecked, m.LoweredTo)
	}
	if m.MayBeUsed || m.Pruned || m.Dismissed {
		text = fmt.Appendf(text, "may_be_used = %t\npruned = %t\ndismissed = %t\n", m.MayBeUsed, m.Pruned, m.Dismissed)
	}
	if m.Unvouched {
		text = fmt.Appendf(text, "unvouched = true\nunread_below = %d\n", m.UnreadBelow)
	}
	return text
}

// SetRestoreHeight is for a directory that is about to be made.
func (c *Config) SetRestoreHeight(height int64, unchecked bool) {
	c.Wallet.RestoreHeight, c.heightUnchecked = height, unchecked
}

// RestoreHeight returns the settings' height, or what the first start has lowered that same height to. unchecked says that it has yet to.
func (d Dir) RestoreHeight(c *Config) (height int64, unchecked bool) {
	m, height := d.readMade(), c.Wallet.RestoreHeight
	if height == m.RestoreHeight {
		height = cmp.Or(m.LoweredTo, height)
	}
	return height, m.Unchecked && height > 1
}

// SeedMayBeUsed reports whether the first start must look for signs that the seed has had a node before.
func (d Dir) SeedMayBeUsed() bool { return d.readMade().MayBeUsed }

// SeedIsUnvouched reports whether only such a look could show that the seed is new.
func (d Dir) SeedIsUnvouched() bool { return d.readMade().Unvouched }

// BeganUnchecked notes that no look was possible, and that the node begins as a new one at that height.
func (d Dir) BeganUnchecked(height int64) error {
	m := d.readMade()
	m.UnreadBelow, m.MayBeUsed = height, false
	return replaceFile(d.madePath(), m.text())
}

// CheckedRestoreHeight notes the result of either check. pruned says that it is past the seed's birthday, for want of older blocks.
func (d Dir) CheckedRestoreHeight(given, lowered int64, pruned bool) error {
	m := d.readMade()
	m.RestoreHeight, m.LoweredTo, m.Pruned, m.Unchecked, m.MayBeUsed = given, lowered, pruned, false, false
	return replaceFile(d.madePath(), m.text())
}

// UnreadBelow returns the height before which the node has read no block though it may own money there, or zero.
// It takes the restore height, if there is one. dated says that the seed has a birthday.
func (d Dir) UnreadBelow(height int64, dated bool) int64 {
	m := d.readMade()
	sinceBirthday := dated && !m.Pruned && height <= cmp.Or(m.LoweredTo, m.RestoreHeight)
	if height = cmp.Or(height, m.UnreadBelow); height <= 1 || sinceBirthday || m.Dismissed {
		return 0
	}
	return height
}

// DismissUnread makes UnreadBelow zero.
func (d Dir) DismissUnread() error {
	m := d.readMade()
	if m.At.IsZero() {
		return fmt.Errorf("cannot read %s", d.madePath())
	}
	m.Dismissed = true
	return replaceFile(d.madePath(), m.text())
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
