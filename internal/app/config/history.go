package config

import (
	"cmp"
	"time"
)

// History bounds what each machine of a hub keeps of its forwards.
type History struct {
	// KeepDays is 0 to keep nothing.
	KeepDays int64 `toml:"keep_days"`
	MaxMiB   int64 `toml:"max_mib"`
}

var defaultHistory = History{KeepDays: 30, MaxMiB: 16 << 10}

// KeepFor is KeepDays as a length of time.
func (h History) KeepFor() time.Duration { return time.Duration(h.KeepDays) * 24 * time.Hour }

func (h History) check() error {
	return cmp.Or(within("history.keep_days", h.KeepDays, 0, 3650), within("history.max_mib", h.MaxMiB, 1, 1<<20))
}

// Forwards holds this machine's history of forwards. It may be deleted while the machine is stopped.
func (d Dir) Forwards() string { return d.Path("forwards") }
