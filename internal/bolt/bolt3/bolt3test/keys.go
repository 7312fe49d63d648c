// Package bolt3test lets one suite of tests run with each scheme of commitment keys.
package bolt3test

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"testing"
)

// Mode says which scheme the channels of a test have, where the test itself does not choose.
type Mode string

// The values of the environment variable SPLICED_TEST_KEYS.
const (
	// Fixed is the default, as between two nodes of this release.
	Fixed Mode = "fixed"
	// Derived keeps BOLT 3's keys.
	Derived Mode = "derived"
	// Moved opens each channel with BOLT 3's keys, and moves it to fixed ones later.
	Moved Mode = "moved"
)

// Keys returns the Mode of this run.
var Keys = sync.OnceValue(func() Mode {
	mode := cmp.Or(Mode(os.Getenv("SPLICED_TEST_KEYS")), Fixed)
	if mode != Fixed && mode != Derived && mode != Moved {
		panic(fmt.Sprintf("SPLICED_TEST_KEYS is %q, and must be fixed, derived or moved", mode))
	}
	return mode
})

// NeedsFixed skips a test of the feature itself in a run that hides it.
func NeedsFixed(t testing.TB) {
	if Keys() != Fixed {
		t.Skip("SPLICED_TEST_KEYS hides the feature")
	}
}
