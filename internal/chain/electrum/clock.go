package electrum

import (
	"encoding/json"
	"os"
	"time"
)

// clockLead tells a fast clock from a stalled server, across runs that are too short to see a block arrive. Under a fast clock the
// tip stays as old as it was, while the chain goes on. Under a stall it ages.
type clockLead struct {
	// Since is when a tip was First old, and Least is the least age that one has had from then on.
	Since        int64
	First, Least time.Duration
}

// see takes the tip that all servers have shown, and returns how far ahead our clock is known to be. The age may vary by maxAge,
// and both the clock and the chain must have gone on for longer than that.
func (l *clockLead) see(now, dated time.Time, maxAge time.Duration) time.Duration {
	age := now.Sub(dated).Truncate(time.Minute)
	if l.Since == 0 || (age-l.First).Abs() > maxAge {
		*l = clockLead{Since: now.Unix(), First: age, Least: age}
	}
	since := time.Unix(l.Since, 0)
	if l.Least = min(l.Least, age); l.Least < maxAge/2 || min(now.Sub(since), dated.Sub(since)+l.First) <= maxAge {
		return 0
	}
	return l.Least
}

// clockFile keeps a clockLead for the next start.
type clockFile struct {
	path  string
	saved clockLead
}

func (f *clockFile) load() clockLead {
	if data, err := os.ReadFile(f.path); err != nil || json.Unmarshal(data, &f.saved) != nil {
		f.saved = clockLead{}
	}
	return f.saved
}

func (f *clockFile) save(l clockLead) error {
	if l == f.saved {
		return nil
	}
	f.saved = l
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return os.WriteFile(f.path, data, 0o600)
}

// judgeClock returns how far ahead our clock is known to be.
func (c *Client) judgeClock(now time.Time) (ahead time.Duration) {
	maxAge := c.lookout.MaxTipAge
	if maxAge <= 0 || c.best == nil {
		return 0
	}
	lead, dated := c.lead, c.best.Time()
	if ahead = lead.see(now, dated, maxAge); c.sighted && !c.awaitsServer(now) {
		c.lead = lead
	}
	return ahead
}

func (c *Client) clockLead() clockLead {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lead
}
