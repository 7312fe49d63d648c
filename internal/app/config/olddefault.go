package config

import (
	"regexp"

	"harborlane.example/spliced/internal/money/risk"
)

// oldDelta is the default of forwarding.expiry_delta_blocks before 0.4.0.
const oldDelta = 80

// untouchedOldDelta is that setting as those releases' `init` wrote it, or as 0.4.0's `cluster add` copied it, with a second line of comment.
// Later releases word that line otherwise.
var untouchedOldDelta = regexp.MustCompile(`claim a forwarded payment on chain\.\r?\n(# It asks for 144 more .*\n)?expiry_delta_blocks = 80\r?\n`)

// dropOldDefault keeps a number that nobody chose from holding an upgraded hub to less time than its limits assume.
func (c *Config) dropOldDefault(file []byte) {
	if text, err := plainText(file); err == nil && untouchedOldDelta.Match(text) {
		c.Forwarding.ExpiryDeltaBlocks, c.formerDelta = risk.DefaultExpiryDelta, oldDelta
	}
}

// FormerDelta is the expiry delta with which an earlier release ran on these settings, or zero if it is the present one.
func (c *Config) FormerDelta() uint16 { return c.formerDelta }
