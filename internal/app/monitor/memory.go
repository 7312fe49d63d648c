package monitor

import (
	"context"
	"log/slog"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// nearLimitPercent leaves time to act, since a hub's heap swings with its checkpoints and its load.
	nearLimitPercent = 80
	measureEvery     = time.Second
	warnEvery        = time.Minute
)

// memory is in bytes. What the system does not say is zero.
type memory struct {
	resident uint64
	// limit is where the kernel kills the process: its cgroup's limit, or else the host's memory.
	limit uint64
}

func measureMemory() (m memory) {
	m.limit, _ = memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		m.limit = min(m.limit, limit)
	}
	if self, err := procfs.Self(); err == nil {
		stat, _ := self.Stat()
		m.resident = uint64(stat.ResidentMemory())
	}
	return m
}

func (m memory) nearLimit() bool { return m.limit > 0 && m.resident >= m.limit/100*nearLimitPercent }

func collectMemory(to gauges) {
	m := measureMemory()
	to.set("spliced_memory_limit_bytes", "The memory at which the process would be killed: its cgroup's limit, or the host's memory.", nil, float64(m.limit))
	to.set("spliced_memory_near_limit", "1 while the process holds 80% of that or more.", nil, float64(count(m.nearLimit())))
}

// WarnOfMemory logs while the process is near its memory limit, until ctx ends. The kernel's kill leaves nothing in the log,
// and may come between two scrapes.
func WarnOfMemory(ctx context.Context, log *slog.Logger) { warnOfMemory(ctx, log, measureMemory) }

func warnOfMemory(ctx context.Context, log *slog.Logger, measure func() memory) {
	for {
		wait := measureEvery
		if m := measure(); m.nearLimit() {
			log.Warn("this machine is near its memory limit, and may be killed", "resident_bytes", m.resident, "limit_bytes", m.limit)
			wait = warnEvery
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}
